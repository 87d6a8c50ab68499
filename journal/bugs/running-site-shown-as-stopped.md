# A site that had started on a full disk was "stopped" in its own status

An independent test of the hospital as a client, by a model, found it, also while updates were being sent. The commands found the
daemon's port only in `status.json`, which it could not write.

The daemon now holds a read lock on the byte of its data directory whose offset is the port, and commands ask with `F_OFD_GETLK`. That
needs no disk space, ends with the process, and only the directory's owner can set it. Trying the directory's `flock` was rejected: it
would not give the port, and could make a starting daemon fail. A daemon that holds the lock but cannot be reached is now "not
responding". Test: `test_site_that_starts_on_a_full_disk_is_running_and_refuses_no_earlier_job`.
