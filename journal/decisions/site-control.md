# A hospital's control of its own site

A site could not pass its proxy, see what it had sent, refuse a job or get the model. Figures are single runs on a shared
32-core machine at a load of 20 to 40. Rejected options were reasoned about, not built.

## Settings and decisions

`node.toml` comes from the authority, so the site's settings are in `site.toml` and its decisions in `consent.json`. `join`
copies neither, and both lie outside `data/`, which may return empty. The daemon checks both files every second and before it
masks an update. A control socket was rejected: a decision must also be possible while the daemon is stopped.

- An approval names a digest of the signed statement without its revision. A job that changes between `review` and `approve`
  is therefore not approved, and a new signature alone needs no approval.
- A damaged file pauses the site. Variants of `site.toml` showed that an empty file, which an editor leaves for a moment,
  turned `require_approval` off. It is now an error.
- A site that abstains stays a holder. That reveals nothing of its records, and a paused hub would otherwise cut off its sites.
- A site that has left keeps its session to say so. Departures are not in the log, so after a failover a stopped one shows as
  disconnected until the authority removes it.
- Open: the ledger distrusts its disk, so after a restart it charges rounds that the site skipped, even of a refused job.

## Limits without `limits.toml`

A bundle that has never run is held to the defaults. `up` accepts for its hospitals, since its user wrote the federation file.
For an upgraded site with weaker values, refusing to start would end a study that chose them, and recording them silently would
keep an unnoticed change for ever. So it finishes the job that started unsigned, and any other waits for its administrator.
A site that copies an authority's files over its own [keeps its limits](../bugs/limits-overwritten-by-copy.md).

## The record of sent data

JSON lines that repeat the totals, so `status` reads 10 KB. SQLite was rejected because root, reading it, can leave files that the
daemon cannot open. Each line is [synced before sending](../bugs/share-sent-before-its-record.md).
While the file cannot be written, the site does not train, so it spends no key on an update that it could not send.

| Measure | Value |
|---|---|
| Three lines and the digest of 150 KB, per round | 0.37 ms of CPU, 0.59 ms in all, 400 B |
| `status` after 24 rounds (running) and 100,000 rounds (stopped, 40 MB) | 0.72 s and 0.70 s |
| `site sent`, 300,000 lines | 5.0 s |
| Importing `aiohttp.web` at start | 29 ms; `prometheus_client` waits for the first scrape |
| Peak RSS of a hospital, `reference` for 30 s, not scraped | 105 MB |

The model is written in a thread, [before it is shown](../bugs/site-model-rollback.md), when the job changes or ends, and before an export. A status file rewritten every
second was rejected, because it goes stale exactly when the disk is full.

## Proxy

The first choice was python-socks. Its source (3.2.2) reads the proxy's reply with one `read`, so a reply in two segments would
reach TLS as garbage. `http.client` parses the whole reply and needs no dependency; it costs a thread while connecting. Key
requests use aiohttp's proxy support. Only a hospital's daemon and `doctor` use a proxy, so replication never does.
