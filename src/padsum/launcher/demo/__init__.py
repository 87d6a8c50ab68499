"""`padsum demo`: a whole local cluster that trains one job and ends."""
