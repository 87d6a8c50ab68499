# A killed version check ended a coordinator for good

**Found** by an independent test of the operator's tools, by a model. It killed a starting coordinator's `etcd --version` child, as the kernel does
when memory is short. The coordinator exited with 2, after which its systemd unit does not restart it.

**Cause.** Every failure of that child counted as a configuration error.

**Fix.** Only a file that is missing or cannot be executed is one. Any other failure exits with 1.

**Cost.** A coordinator whose etcd always crashes is restarted again and again.

**Test.** `test_only_a_file_that_cannot_be_executed_is_a_configuration_error`.
