# Deployment and upgrade check

A model that did not write the code made this check. It deployed from `docs/operations.md`, `hospital.md`,
`monitoring.md`, `configuration.md` and `--help`, and read source only once nodes were running. It then wrote the
fixes below, which nobody else has checked.

## Deployment

Three network namespaces on one shared 32-core machine: 3 coordinators and a key server on port 443, tinyproxy with
CONNECT to port 443 only, and 12 hospitals. Without `HTTPS_PROXY`, a hospital's `doctor` reported "Network is
unreachable". All 16 nodes joined by request, and the output of `init` held none of their private keys. The job saved
512 rounds at `interval_s = 0.5`.

| Tried | Result |
|---|---|
| `join` with another site's directory, a wrong fingerprint, no directory, a SOCKS URL | Refused, with the cause |
| Site status, metrics, `sent`, `history`, `job list`, export of an earlier job | Work |
| Approve, wrong code, refuse, pause, leave, rejoin; a second job | Each decision appears in the operators' status; the second job waits for approval again |
| Chromium and `/health`, while the key server and then each coordinator got SIGKILL | Critical and 503 with the right cause at the next look, 7 to 10 s later; finally "Out of date" |
| Key replacement for a hospital, a coordinator and the key server | The old key is refused within 4 s; healthy after `join` and a restart |
| Read-only operator | Reads and backs up; cannot sign or pause; refused after revocation |
| Revoking the job's signer | Hospitals stop until another operator signs |
| Two replicas' disks (tmpfs) full | The status names both. `prune` commits, but these small aggregates free less than the 96 MiB reserve; rounds resume when the filler is deleted |
| SIGKILL to all coordinators at the first deletion of a retention run | All three finish the deletion after their restart (126 files each); a pruned model from the backup equals its earlier export |

Not tried: `--service` and the container (no systemd or container runtime was used), the dashboard at the default
cadence, a successful `export --best` at a site, and response times after 100,000 rounds or with 1,000 hospitals.

## Faults, all fixed

1. **The documented deployment never started its job.** `join` did not copy `job.json` to a coordinator, so all hospitals
   refused the job as unsigned.
2. **The results of a job from 0.1.0 claimed too much.** Its stored job lacks `hospital_level`, and so read as the new
   default, `"label"`. Even the export of a round of 0.1.0 carried that value, and the report's privacy statement promised
   patient-level protection for all sums. The report now names the limit, and such a model says `"off"`. Both derive it
   from the job statement's empty `parameter_digest`; a new stored field would have changed the model digests.
3. A coordinator of 0.1.0 appeared only as "unreachable", beside a hint at `padsum recover`, which can lose rounds.
   Only logs and `doctor` named the protocol version. The status now shows the last heartbeat's error.
4. `member remove` revoked the last operator, and then had no certificate to publish that roster with. `add-operator` and
   `publish` recovered. It now refuses first.
5. `init` printed no fingerprint for coordinators and key servers, although the guide says to compare them, and did not
   count read-only operators.
6. The guide passed `request.pem` to `replace-key`, but the new request is `pending/request.pem`. The error said to
   repeat `certificate request`, which changes nothing.
7. The guides used *bundle*, *authority*, *roster*, *share*, *holder* and *term* undefined, and did not say that a remote
   `dashboard_address` binds all interfaces.

Left as they are: a hospital whose key was replaced sees only "closed by the peer"; a site's `job list` shows its first
round ID as `?`; a revoked key server is reported with the `repr` of an `SSLError`.

## Upgrade

`tests/released/test_upgrade.py` follows steps 1 to 3 and 5 of the changelog, after about 23 of 150 rounds. Every
round's parameters, aggregate and participants equal the release's exports: from the old backup, the upgraded cluster
and the extended backup. No ledger entry falls or exceeds the budget, and `padsum verify` passes.
A wrong guess: the first version compared whole model files, but format 2 adds named tensors beside `parameters`.

AUC on 200 new synthetic images. All 12 hospitals hold the same 1,000 images, and the privacy noise is not seeded.

| Model | AUC |
|---|---|
| Before the upgrade (one run) | 0.930 |
| Upgraded and finished (four runs) | 0.899, 0.940, 0.941, 0.949 |
| All 150 rounds with 0.2.0 (one run) | 0.920 |
| All 150 rounds with 0.1.0 (one run) | 0.953 |

The model is already good at the upgrade, so the test's limit shows only that later rounds do not destroy it.

## File variants

Each sample was rewritten as editors and spreadsheets save it. Link tables went through `padsum plan`, and the TOML
files through the loaders that the commands call.

| File | Variants | Expected result | Refused with an error | Other |
|---|---|---|---|---|
| Federation | 27 | 17 | 6 | 4 |
| Job | 29 | 15 | 8 | 6 |
| Scenario | 29 | 17 | 7 | 5 |
| `node.toml` | 28 | 18 | 10 | 0 |
| Link table | 63 | 33 | 19 | 11 |

No number or setting was misread. The others are deliberate changes, names kept as typed (no-break space, decomposed
accents) or escaped in an ASCII locale, and two crashes of the check's own `print`. An empty scenario file means the
default scenario. Renaming a hospital in a link table moved the first differing figure of `plan` by up to 0.6%.
