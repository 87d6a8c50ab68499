# Operator signatures, revocation and joining

## Who may sign a job

| Option | Verdict |
|---|---|
| A new Ed25519 key per operator, listed in the roster | Every existing federation needs new keys and a new roster first. |
| The operator's TLS key, with its certificate beside the signature | **Chosen.** Hospitals already hold the authority's certificate. |

The read-only mark is in the certificate, because a coordinator can withhold a roster. The validity period
[applies only to a job that a hospital has not accepted yet](../bugs/expired-operator-signature.md), since a job outlasts a certificate.

`job update` starts from settings that the leader reports, so a leader could have had its own settings signed. The command
therefore verifies the previous signature, and shows an unsigned job before it signs.

## Revocation

The roster lists digests of keys, not serial numbers, because renewal keeps the key and the first release kept no record
of superseded certificates. The list is checked in the `SSLObject` of every context. Checks at each call site were
rejected: there are three client libraries, and one forgotten site is a silent hole. A check on each read would cost a
Python call per TLS record, so a revocation instead writes end-of-file into the open sessions' input buffers.

Sending the roster to the leader alone fails when the leader is the one revoked. Every coordinator now stores the newest
roster that it has seen, and commits it when it leads. That also ends the stall after a restore to before a removal,
because hospitals offer their newer roster.

etcd accepts only a CRL of serial numbers. Its `checkCRL` reads the file at each accepted connection and verifies no
signature, so each coordinator builds the file from the roster, and [replaces its member](../bugs/revoked-coordinator-in-etcd.md). One gap remains:
certificates that the first release superseded. The authority's own keys cannot be rotated.

## A site's limits

The documented `cp -a RETURNED/. site/` installed whatever the authority had put into `node.toml`, such as
`privacy.enabled = false` or a trainer to import.

| Option | Verdict |
|---|---|
| A warning in `doctor` | Nobody has to run it. Kept as a second check, against the defaults. |
| Ignore the received `[learning]` | A federation could not propose values, and would meet unexplained refusals. |
| Record the limits at every daemon's first start | Sites whose keys the authority made could no longer just edit their own file. |
| `certificate request` records the limits; `join` and the daemon refuse weaker ones | **Chosen.** The old copy command is caught too. |

A key without a known direction counts as weaker when it changes, so a later setting is safe by default. The first test
showed one cost: a federation provisioned with 12 hospitals has T = 1, and the 20th site must accept that by name.

## Units

The exposure in `systemd-analyze security` fell from 8.6 to 1.9.
`PrivateUsers` is omitted because it voids the capability for port
443, `ProcSubset` because psutil reads `/proc/meminfo`, and `MemoryDenyWriteExecute` because trainers compile code.

No systemd or Docker engine was available. Instead, 12 hospitals trained as `nobody` on Python 3.11.2, with the servers on
port 443 through the ambient capability, across a rolling restart. `strace` saw 90 distinct system calls from a coordinator
with its etcd and 60 from a hospital, all inside the unit's filter. A plug-in trainer on a GPU was not tried.
