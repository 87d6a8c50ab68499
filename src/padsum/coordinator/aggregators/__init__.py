"""Child processes of a coordinator that hold hospitals' connections, add their uploads and fan out messages."""
