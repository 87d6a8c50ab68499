# Keeping the release's data, and installing on every Python

## Fixtures of commit `8813761`

Nearly every stored format was about to change, and hashes and signatures cover re-encoded structures, so one new field
can invalidate a whole log. The fixtures were recorded before any format changed.

| Option | Result |
|---|---|
| Commit a whole federation | It holds private keys. Rejected. |
| Commit it without keys | 270 KB. It shows that files open, but cannot run, because the log is signed with those keys. |
| Run the release from `git archive` in the test | A real upgrade, but it needs the history and the release's libraries. |

Both of the last two are used, from one recording function (`tests/released/recording.py`). The first recording also
exported the best model. That failed on the second try: with five validation images no evaluation has a defined AUC.

## Installation

dp-accounting was used for one call, `get_sigma_gaussian`, beside our own inverse of the same privacy profile. It now only
checks that code in a test. `requirements.lock` is one universal resolution for Python 3.11 to 3.14 and all extras, used as
pip constraints, so it holds no index address. `uv.lock` would. CI's demo on the newest Python installs from wheels
without the lock file, because that is what `pip install .` gives a user.

## What the history check had to learn

- **No evidence is a failure.** With one update file emptied, 5 of 35 sums were checked and `bench` passed. A recorded
  history must now show every promise in full. A deployment's logs cannot (no updates, no log from real devices), so they
  need only one closed round unless `--require-complete` is given.
- **Pad size.** The check compared a pad with the aggregate's range. A narrow field corrects values beyond its range, so the
  bound is now the aggregate's empirical entropy.
- **Held pads.** Raising the limit from two plans to four for overlapping rounds made two of the checker's own tests pass
  a bad history. The limit is therefore still two once the hospital has seen the round saved.
- **`min_participants` may fall** between rounds, since each plan raises it. It is compared with the configuration instead.
- **Buffered key** can outlive a round by mistake. A destroyed key now takes the place of its one use in the ledger.

## Bandwidth in scenarios

A hospital's connections share one line per direction and alternate in segments of 20 ms. Pacing at arrival would queue a
heartbeat to one coordinator behind megabytes for another. Back pressure does not work on loopback, where the kernel's send
buffer alone holds seconds of a slow line, so the proxy reads eagerly and drops all but 64 KB when the sender closes.
