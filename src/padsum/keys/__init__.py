"""The hospital's client for key servers and ETSI GS QKD 014 devices."""
