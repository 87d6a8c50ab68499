"""The center and the covariance of a data set's features, which a federation releases once and every job reuses."""
