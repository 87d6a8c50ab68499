"""Models in forms that run without padsum."""
