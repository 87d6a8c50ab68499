# Key pools that several links share

## Problem

Deployed networks give a site one device, and relay many pairs over one trunk. On a mock with such pools, about half of all `enc_keys` calls were refused, the status blamed
working fibres, `doctor` was 22 to 70 times too optimistic, and padsum drew 408 of 411 KB from a trunk that no round used.

## The simulator

A group is a pool with a link's expiry. One that cannot supply all links of a draw supplies none, since an upload needs every pad.

| Several key servers | Verdict |
|---|---|
| Divide a group's rate by each server's links | Capacity would not go to the links in use, which is what the planner exploits |
| Servers lease key from each other | A protocol and its failures, only for a simulator |
| One key server | Chosen. It takes up to a third of a core in `shared_capacity` with standard calls |

The totals of generated and expired key remain those of the links.

## Buffers

| Question | Decision | Rejected on paper |
|---|---|---|
| All links of a site read one stock, and request it at once | They take turns, the emptiest buffer first; a turn ends after 1 s | Subtracting the requests in flight: local draws would starve the trunk's links |
| Is a refusal an error? | Not if the next status lacks the requested key | Status 503 as "empty": the standard gives it for any server error |
| Which rate does a link report? | Its lowest group rate, and 0 after five empty statuses in a row | The growth of its stock, which equals the link's own use and would fix the first plan for good |
| How does a site cap its peers' draws? | It grants each direction that needs key an equal share of the cap | Delaying `dec_keys`, after the key is already spent. A flag that stops all peers, which allows a burst of one buffer per link |
| How does a daemon see an undeclared pool? | Key that a status showed is gone at the draw, repeatedly and on several links, and no offer of the peer explains it | Equal stocks, which independent links also have |

## Measurements

`shared_capacity` with `key.standard_only = true`, 490 s, on a shared 32-core machine:

| Run | Weighted updates/h | Intervals of `all-sites` on time | Rounds abandoned |
|---|---|---|---|
| 1 | 17,251 | 7 of 8; it missed the first | 1 |
| 2 | 16,156 | 6 of 8 | 1 |

The paced job was late in both. The likely cause, which was not traced, is that a shared pool serves the buffers in the order of their requests, whatever their jobs' priority.

For one unpaced job on 14 hospitals, with 200 KB/s per site and a trunk of 150 KB/s, `doctor` named the trunk and predicted 14,537 updates/h. The run gave 16,036.
