# Servers' addresses in the roster

## Problem

A coordinator's new address needed an edit and a restart at every hospital, and a hospital with the old one looked as if
it were not running. Aggregator nodes come and go more often than coordinators, so they could not be listed in `node.toml` at all.

## Where the addresses live

| Option | Result |
|---|---|
| The leader announces them | Not built. TLS would still authenticate each server, but a coordinator could make 40 hospitals open connections to any host of their internal networks. |
| A second document that the authority signs | Not built. It needs its own version, delivery, storage and recovery after a restore, and the roster has all four. |
| A field of the roster | Chosen. An aggregator is a member exactly while it is listed, so removal and revocation are one change. |

Signatures cover the re-encoded roster, so the field is absent, not empty, in older ones, and they stay valid.

The first version stamped format 2 on every newly signed roster. Then any `member add` after an upgrade would have closed the way back,
because 0.2.0 refuses that format. Now only a roster that gains addresses changes its format.

## Which address wins

Sites put ports of their own firewalls into `node.toml`, so the roster cannot simply override it.

| Rule | Result |
|---|---|
| The roster always wins | It breaks such a site at its upgrade. |
| The roster wins where it differs from the bundle's first roster | The documented way to enforce a revocation copies the latest roster into the bundle, and would bring the old address back. |
| Dial both in turn | Half of the attempts wait for a timeout, and some bypass the site's chosen route. |
| The roster lists former addresses, and replaces only those | Chosen. It needs no state, and covers a move back. |

Coordinators still take each other's addresses from `node.toml`: a move changes etcd's peer addresses, which needs a restart anyway.

A removed aggregator keeps its table in the authority's file, so that IDs are never reused. The check for duplicate addresses
therefore counts only members; otherwise a replacement could not take its predecessor's address.
