"""A job's history in experiment trackers. See journal/decisions/tracking.md."""
