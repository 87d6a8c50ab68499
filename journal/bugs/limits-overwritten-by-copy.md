# Copying an authority's files over a bundle accepted weaker limits

This journal had admitted it, and a model that read the journal listed it as a bug: an authority that sends a `limits.toml` with its
`node.toml` could switch privacy off at a site that copies both instead of running `join`.

Signing the file with the site's key was rejected, because the same copy can replace the key. Binding it to the machine would break the
promise that a bundle can be moved. The accepted limits are now in a file with a random name and a checksum, which `certificate request`,
`join`, `limits --accept` or the first start after an upgrade creates. A copy cannot overwrite a file whose name it does not know, and a second
file that disagrees stops the daemon until the administrator accepts the limits again. `limits.toml` is still written for earlier releases.

A site that has no files of its own, because it takes a whole bundle with its keys from the authority or deletes its own first, has nothing
to compare with; the daemon and `doctor` warn it of values below the defaults.
Tests: `test_files_copied_over_a_bundle_cannot_accept_weaker_limits` and
`test_limits_of_an_earlier_release_cannot_be_overwritten_after_the_first_start`.

The first version of this fix also rewrote `limits.toml` at the first start. An independent test of the way back, by a model, found that 0.2.0 then refused its
new keys, and no hospital started. The first start now leaves that file and `consent.json` as they are.
Test: `test_first_start_leaves_the_files_of_an_earlier_release_unchanged`.
