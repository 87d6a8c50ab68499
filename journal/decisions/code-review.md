# Reading the finished code

**Question.** The scenarios, the simulation and 1,324 tests passed. Is a full reading still worth its cost?

The first review had read the leader's core and the output of a clone detector, and concluded that little was left. That was
wrong. In the second, models read nearly all of the source, package by package, and ran the documented commands as a new user
would. They found one stall, three ways to lose a user's files, and several silent misreadings of labels. Almost none lay on
the path of a round, which the fault tests cover well. They lay in commands that a test had only run with the expected input.

| Area | Found and fixed |
|---|---|
| Key | Reuse after a lost disk, with a device that repeats deliveries, was prevented only by an instruction in the manual ([standard-only-devices](standard-only-devices.md)). A device with keys below 256 bits spent key on pads that every holder refuses. |
| Scheduler | One hospital without key could stop a small federation. The independent check found it while testing the previous fix ([striped-scheduling](striped-scheduling.md)). |
| Users' files | `demo --output` replaced imported data sets. An import replaced another program's `dataset.json`. `backup` deleted temporary files in a directory that it then refused. |
| Labels | `--label` in another order swapped an archive's columns, and could name the wrong one of two classes. A placeholder patient ID disabled `--patient-pattern`. Five more misreadings of tables, and one of archives. |
| Commands | `job start` dropped `--set` keys without a word. A damaged backup could never be repaired. One invalid bundle stopped all of `padsum up`. `member add` misread a relative path. A trainer option named like an address broke provisioning. |
| History checker | It missed a pad destroyed many rounds late, and, with standard-only devices, a key used in two rounds. No recorded run that we checked again had either. |
| Monitoring | For some milliseconds after every round the status named all hospitals as absent. A Prometheus counter could fall. |
| Written twice | Distrust of the stock after a lost round; the entry of an abandoned round; the count of left-out hospitals; the client set-up of operator commands; the head's parameter count. |

The clone detector reported none of the duplicates: each was the same rule in different words, or under six lines. A search
for unused names found only `OperatorClient.get_rounds`, which stays because its request is part of the operator protocol.

## Seen, and left as they are

- The leader has three timeouts for silence: without a byte (stop waiting in this phase), without a message (plan no round with
  it), and a long one (close the connection). They looked like one rule, but a slow upload must count for the first and not for the second.
- `member add` does not check that both ends of a link have a device, because the other sites may have changed their own
  bundles. A mismatch fails the pad's MAC or its delivery, and the link is quarantined and named.
- A backup during the round in which a prune is committed may fail with missing files, and must be repeated. This is from reading only.
- `move-coordinator` does not lock the authority's directory against a concurrent `member add`.
- `padsum restart` against a benchmark's cluster counts as a crash of each coordinator, because the harness starts them its own way.
