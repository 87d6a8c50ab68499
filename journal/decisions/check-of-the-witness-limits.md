# Check of the witness limits

An independent check by a model of the proofs in ddf0f7c1.

**Old or empty disks at the hospitals are a limit.** The coordinators must resume after a restart of all, and see the same in both histories.

**Participants that are cut off after their upload are [a known issue](../bugs/save-awaits-too-few-witnesses.md).** Any `min_participants` members that have stored the close would stop the second history, whether listed or not.
