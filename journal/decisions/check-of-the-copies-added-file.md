# Check of a data set's `.added` file, and of three messages

By a model that wrote none of df4c1590, adb027f8, 3483783c and 8b502ff5. It read the four changes, and ran unchanged programs as separate processes: 12 to 15 hospitals and 3 coordinators on four cores. It found no new bug.
No trial was run on the code before its change.

## The `.added` file

14 sites with 6 hubs, each with its own data set, ran a count without privacy under 0.5.0. A member was added, and the sites were upgraded, the coordinators not. Each fault hit one site that is no hub, before a second count.
The trial ran twice. Only the second run had read-only mounts: a directory's mode had not stopped root from writing.

| Fault | Result |
|---|---|
| The data set's `.added` file has a changed byte, or is empty | The daemon exits with "restore or delete it" and the path; `doctor`, run for the changed byte, says the same. After the deletion the site refused the count, and wrote the file again |
| A new import by 0.6.0 or by 0.5.0, and the bundle's `.added` files are lost | Refused |
| The bundle's `.added` files are lost, with a writable or a read-only data set | Refused, and both were written again |
| A read-only data set at the upgraded site's first start | The daemon ran. Once the data set was writable, it got the file, and the site refused |
| All three `.added` files are lost | **Not refused:** the [open bug](../bugs/restored-site-took-cohort-as-proven.md) |

**Only read.** A site reads the `.added` file of its own copy alone, so a new bundle with a former ID takes that ID's cohort as proven. It should still refuse a default cohort, which differs by its own ID.

## The messages

One run each.

| Change | Trial | Result |
|---|---|---|
| adb027f8 | `job list` as the operator, at sites inside and outside a cohort, and on an intact backup | No warning |
| | The backup's blobs are truncated, then deleted | One warning per job on stderr, with the blob's path. `--json`, run on the truncated ones, stays valid |
| 3483783c | A key server returns to 0.5.0 after the commit | The status named the cause after 14 s, and in five readings from 8 s later. After its upgrade, rounds went on and the status was healthy |
| 8b502ff5 | The disks of the 6 sites that are no hubs fill during unpaced rounds, twice | The status named five of them "and 1 more". Rounds went on once the disks had space, and `padsum verify` found no violation |

**Not tried:** `job list` with a pruned job, and a proxy that removes the header.
