# Evidence for an auditor

In 0.4.0, `verify` could not read a backup. An auditor had to collect unsigned directories from every site. Ten deleted rounds were reported as a violation of P1.
With key devices, P2 was always incomplete, and the limit of 2 GiB ended a site's record after 15 days, whatever `audit_retention_days` said.

| Question | Option | Verdict |
|---|---|---|
| Unit of the chain | A file | An edit could not be located, and the open file would be uncovered |
| | A line | Chosen. An event with 39 key IDs takes 8.5 µs of CPU instead of 6.9 (three alternating runs) |
| What stops a site from recomputing its chain | Report the head to the leader | It adds a field to the log for every site, and the coordinators are not trusted anyway |
| | The auditor's earlier exports, and the other sites' records | Chosen |
| Signing key | The TLS key | A backup has no root certificate to check it |
| | The roster key | Chosen. The backup lists it, and shows its replacement. Key servers have none, and export nothing |
| Expiry without a key server's log | Leave P2 incomplete | Every production audit would have the same gap |
| | Each use records its pads' expiry | Chosen, with a line that says whose word that is |
| Size of the record | One digest per pad | It would miss a device that repeats one key of many |
| | Delete old files when the disk fills | The setting would again not mean what it says |
| | No size limit with a retention, and an estimate in `doctor` | Chosen |

A break in the chain makes the scanner forget the process's state, so the missing events count as missing evidence and no longer as a violation.
A power loss could break the chain by itself, if a new file outlived the end of the previous one. So a file is synced before the next one starts, and before it is signed.

## Figures

One synthetic day of a site with 39 devices and 256-bit keys: 480 rounds, 140 MB. The machine was shared.

| Compression | Size | Speed |
|---|---|---|
| deflate, level 1 | 77% | 32 MB/s |
| deflate, level 6 | 76% | 29 MB/s |
| xz, preset 1 | 41% | 3.4 MB/s |

xz finds the second copy of each key ID, but would take four hours for a year. With deflate, the day's export takes 5.5 s, and reading it with all digests and the chain 1.6 s.
`verify` reads the members in place, so it needs no space for their extraction.
