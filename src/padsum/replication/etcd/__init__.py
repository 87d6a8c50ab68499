"""The etcd member of one replica: its executable, its process, its client and its keys."""
