"""A simulated QKD network: one key generator per link, served over ETSI GS QKD 014."""
