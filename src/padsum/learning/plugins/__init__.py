"""User-supplied trainers: loading, process isolation and the Flower adapter."""
