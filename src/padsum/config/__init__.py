"""Settings and their validation: the federation file and node configurations."""
