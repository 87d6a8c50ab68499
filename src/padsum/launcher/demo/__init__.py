"""`padsum demo`: a whole local cluster that trains its jobs and ends."""
