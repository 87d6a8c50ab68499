"""The federation file, node configurations, certificates and provisioning."""
