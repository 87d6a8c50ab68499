# Holding against a coordinator that lies

**Problem.** The rank test shows that two participant lists in one round, or two plans, reveal parts of an update even
though each response is well formed.

**What is built.** Contributors sign manifests over the plan hash. Holders sign one list per plan, and respond only to a
list with more than (holder_count + T) / 2 signatures. Any two such sets share an honest holder.

**A hole found in review.** The first design put a boot nonce in the plan for holders only. A contributor that is not a
holder could restart, train again and upload a second time under the same plan. Showing manifest A to some holders and B
to the others leaks combinations of the difference of the two updates. There were two fixes:

| Option | Cost |
|---|---|
| Sign each listed manifest's digest with the list | 32 bytes per participant in the log, and a second identity for every upload |
| A boot nonce for every member of the plan | 16 bytes per member |

We chose the nonces. A process acts once per plan and only one process has the nonce, so an honest hospital has at most
one manifest per plan hash, and a list of IDs identifies the manifests. A colluder may sign two; it is already counted in T.

**What cannot be closed by signatures.** A hospital accepts an update's base if it is an ancestor of the plan's model. A
leader can lead one hospital through a crafted version and the others past it by a snapshot, or make everyone else
retrain by abandoning rounds. That is no stronger than one crafted model for all, and only the noise protects against it.
A hospital does drop its pending update on any snapshot, since it then cannot see the ancestry itself.

**Hospitals do not verify the coordinators' signatures on entries.** Any coordinator can sign anything, so the check
would cost time and stop no liar. The signatures exist for the other direction: replicas verify what hospitals present.

**A broken hospital.** Pads that most holders cannot fetch blame their sender, and pads that one holder cannot fetch blame
that holder; only the rest blames links. Without that order one hospital with invented key IDs would quarantine 39
healthy links. A well-formed upload of wrong symbols shows only in the checksum of the sum, so the leader bisects: it leaves
out half of the suspects in each following round, and needs about log2(n) lost rounds to name the hospital. Two mistakes
showed up in the tests. The round that named the culprit also cleared its penalty, because its pads had verified. And the
leader sent the list to a holder that it had already cut off from the manifests; that holder's correct refusal then
counted as its own failure, which would have suspended honest hospitals on flaky connections.

The tests run 14 real hospital processes against 36 combinations of lie and scheme, and pass everything obtained to the
rank test.
