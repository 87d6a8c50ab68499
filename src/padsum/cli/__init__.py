"""The `padsum` command. Modules import heavy libraries inside their commands, so that `--help` stays fast."""
