"""The report of a job or of one site, as one self-contained HTML page."""
