# Servers follow the roster

## Problem

An operator's trial of release 0.4.0 moved a coordinator and omitted the printed steps for the two others. They kept dialing the old address, the replacement stored nothing, and a later loss
of those two cost four saved rounds. Moving a key server meant an edit and a restart at all 11 hospitals, and none could be added.

## Coordinators

| Option | Outcome |
|---|---|
| Peers switch to the new address with the roster, and the old process exits | Simplest. But the redundancy is gone from the command until the start, which can be days if a site must receive files. Two commands in a row lose the majority |
| Peers dial the new address and fall back to former ones, as operators do | Both machines can then answer under one ID. A commit on the new disk and one other, and an election by the old disk and the third, lose a round. A powered-off former machine also turns each refused connection into a timeout |
| The old process probes its new address, and exits when something answers | A move to a DNS name of the same machine finds itself |
| **Each process states its own location, with a count of moves, and heartbeats carry the highest known for every replica** | Chosen |

The count is in `node.toml`, not only in the bundle's roster, because the documented repair of a stale node copies `roster.json` into the bundle. The old machine would then pass as the new one.

Gossip matters for safety. If only the peers that hear the new machine refused the old one, the leader could admit the new one with the confirmation of a third replica that still hears only the old one.
The confirmation echoes a report of the leader, and that report carries the location.

The first plan put etcd's peer address into the roster. With locations, each member announces its own URL, so nothing has to agree, and a move that is taken back needs no restart although it has chosen new ports.

A moved coordinator reports a `route` fault, which is true, since hospitals no longer dial it. The existing handover then moves the leadership without a lost round.

## Key servers

The roster lists each with its first hospital ID, and both ends of a link derive its server from that. Hospitals switch with the roster's commit, when no round is open.

A fallback to the old server until the new one answers was rejected without a trial. The two ends of a link would switch at different times, and after an addition two servers would simulate the same link.
`--offline`, a start and `member publish` give the same result in a defined order.

An addition divides all links anew instead of splitting one range. More links lose their stock, but balance is the reason to add a server.
Capacity groups still need a single server: a site's limit covers links in every range, so each draw would be a distributed transaction, for a component that only simulates hardware.

## Operators

An operator's bundle had a fixed roster, so it would not find a leader that had moved twice or been added. Statuses now carry the roster's version. The client fetches a later one, and stores it if it changes an address.
`tests/cluster/test_moved_servers.py` moves all three coordinators under an operator whose bundle keeps roster version 1.
