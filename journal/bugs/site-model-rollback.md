# After a crash, a site went back to an older model than it had shown

Two independent tests by models, of the hospital as a client and of the clients' history, killed a hospital during a job. Its status had
shown round 17, and afterwards showed and exported round 0. The model was stored once a minute, but shown at once.

The status and the metrics now show the round of the stored model. A request for them first stores the latest version, and waits up to
2 s for that. A new version is also stored at once if the last write is 10 s old, so with paced rounds every version is. Writing every
version of unpaced rounds was rejected for its cost, without a measurement; a crash can lose up to 10 s of those, none of which a command has
shown. The cost is up to six times as many writes of the model. Test: `test_status_shows_only_a_version_that_is_on_disk`.
