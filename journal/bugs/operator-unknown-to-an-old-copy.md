# An old copy of the authority could not revoke an operator of 0.3.0

**Found** by the model that fixed [forked rosters](forked-rosters.md), as the remainder of that fix.

**Cause.** A roster revokes the digest of a key. Releases up to 0.3.0 recorded an operator's key only in the authority's own
directory. An older copy therefore did not know an added operator. Worse, for one whose key had been replaced, it knew only the revoked
key, changed nothing, and reported the removal.

**Fix.** `revoked_keys` can also hold the digest of an operator's name, which revokes every key of that name at the coordinators and
in the hospitals' check of a job. A removal adds it with `--by-name`, when all known keys are revoked without a recorded removal, and
when a merge cannot tell which key is in use. A coordinator also refuses any key but the recorded one, which covers `replace-key`.

The first version missed an offline removal whose roster equalled the other copy's replacement byte for byte, so that nothing was
merged. A removal now also adds a digest that revokes nothing.

An unknown name needs the option, because a typing error would otherwise look like a successful revocation. The separately signed
record of removals was not used: a lying coordinator can strip it from a roster.

**Cost.** Such a name cannot be used again. Releases up to 0.3.0 ignore the digest. After `replace-key` by an old copy, lying
coordinators could still pass on a job that the unrecorded key has signed; `remove --by-name` prevents that.

**Tests.** The two tests of an earlier release in `tests/operations/test_authority_copies.py`, and
`test_key_that_the_roster_does_not_record_can_only_deliver_a_roster`.
