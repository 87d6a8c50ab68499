"""The hospital daemon and its local state."""
