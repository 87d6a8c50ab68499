# One live format

## Problem

In 0.4.0, one struct was the memory, wire and disk format, and also the input of its hash. An entry's hash came from encoding it
again, so every new field had to be `UNSET` for ever. 37 lines of live learning code compared a format version, and five model
formats shared one `JobProgress`. No field could be removed, which blocked both the new head and the move of costs into the log.

## Log entries

| Option | Result |
|---|---|
| An entry is one opaque byte string with its signature | The review's proposal. Entries are embedded in segment headers, `version.msgpack` and set-aside logs, so each needs a migration, and the history checker a second reader. Not built |
| Each body keeps its old fields as `UNSET` | The rule of 0.4.0. It grows with every release |
| **The envelope is fixed, and the body is kept as its stored bytes** | Chosen. `msgspec.Raw` encodes as the bytes that it holds, so the files and all old hashes and signatures are unchanged. 20 lines |

A decoded `Raw` is a view of its input. Without a copy, the entry in a `Publish` message would keep the whole aggregate in memory.

## Models

| Option | Result |
|---|---|
| Keep converting a running job with `job update` | The new head has other parameters, so it would need the old training code at every hospital, and its leakage |
| Run the old release's wheel for replays | A backup could not be opened without network access |
| **Freeze formats 1 to 5 in `padsum.legacy.model`, which only replays** | Chosen. It is 1,785 lines, against the review's estimate of 500: a replay needs the schedule, the step, the norm check and the cost arithmetic, since all of them reach the digest |

The frozen package imports no live type. `load_model` wraps it in a `ReplayedModel`, whose `progress` is a view in the current format,
so exports, reports and the status have one code path. An unfinished job of an earlier release ends, and continues as a new job. That
is the mechanism of a forced recovery, so the upgrade adds no path of its own. It costs such a job a second budget.

The recorded federations replay only the default head. `tests/released/replays.py` adds 55 seeded replays by 0.4.0: eleven settings
in each of the five formats, with probes, rejected sums and gaps in round IDs. Recording them showed that 0.4.0 cannot serialize a
model of format 4 that has tensors; no release has written one.

## Downgrades

The writers of `consent.json`, `limits.toml` and `recorded-roster.json` are gone, and so is the consent that a job inherited from
before an upgrade. The first start converts the old files and deletes them.

- `consent.json` was also a spare copy. A site that loses `decisions.json` now pauses until its administrator decides again.
- A stale `consent.json` must never stand in for later decisions, also after a crash before its deletion. The marker file now has the
  format's number, and is written in the same transaction.
- The extra name that an operator's removal revokes looked like downgrade code, and stays. Without it, an offline removal by an old copy
  of the authority misses a key that 0.3.0 has replaced, which is stored data.
- Rosters came last. Format 3 signs stored bytes, with one signature instead of two, and refuses unknown fields. Only the offline authority
  could sign an old roster again, so `legacy/roster.py` wraps it in the new envelope at each of its three sources: `roster.json`, a log entry
  and a segment header. Its frozen structs then verify it. An optional old field in the live struct would have saved those three calls, but kept two
  shapes in every message. The cost is that `roster.json` is no longer readable as text.
