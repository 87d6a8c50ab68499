"""What operators do: provisioning, certificates, membership, backups, diagnosis and calls to the coordinators."""
