"""Record-level differential privacy: accounting, secret noise and the durable budget of a hospital."""
