# A key device for an added hospital blocked changes of the servers

**Found** by an independent test of the operator's tools, by a model. With one device per link, `member add` needs the new ID in the peers' `peer_ids`.
Afterwards, `move-coordinator` and `member add --aggregator` exited with 2.

**Cause.** Both checked the devices against the federation file's hospitals, which omit added ones.

**Fix.** Only `init` checks the file's devices. Those two commands change no link, and `member add` checks its links against all members. It costs nothing.

**Test.** `test_servers_change_after_a_device_has_named_an_added_hospital`.
