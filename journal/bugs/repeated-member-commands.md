# Repeating an interrupted `member` command failed or applied twice

**Found by** two independent tests by models, of the hospitals' side and of durability. After Ctrl-C between the
signature and the publication, a second `replace-key --request` refused its own request and left the old key valid, and
a second `member add` added another hospital.

**Cause.** Neither command could tell its own unpublished roster from a finished change.

**Fix.** The transaction also writes `authority/unfinished-addition.json`, with a digest of the command's arguments and
of the request's keys. The same command finds it, changes nothing and publishes. The file is deleted when the command or
`member publish` succeeds.

**A first attempt** had no file, and took a request with the key in use for a repetition. It would also have reported
success for an old request, sent by mistake to replace a stolen key.

**Concurrent additions.** A second `member add` without a name took the first one's file for an interrupted command, and returned
the same hospital. This was a lead of a model's test, and reproduced in a unit test. An addition now locks the authority's directory
until it has finished, so the second one is refused. Revocations do not take that lock.

**Test.** `tests/cli/test_member.py`.
