# The roster lists the hubs

In 0.4.0 each node derived the hubs from its own `hub_count`, its own threshold and the members, so that 0.3.0 could still verify the roster
([the bug](../bugs/hub-cannot-be-replaced.md)). A key server has no threshold and had to guess, a site with a stricter threshold derived other hubs
than its peers, and no hospital knew that `graph` needs more hubs than `striped`. Downgrades have ended, so the authority now decides once, and signs the result.

| Question | Option | Verdict |
|---|---|---|
| When to replace a hub | At each removal | A site would get a hub's traffic while rounds still run |
| | Once at most `collusion_threshold` remain | Kept, so an old roster and its successor have the same hubs |
| Who replaces it | The operator's choice | The format allows it, but the planner's matrices have a column for every ID up to the last hub |
| | The next members, except those with a device | Chosen. It depends only on the members, so a merge of two rosters needs no rule of its own |
| `graph` with hubs | Replace hubs earlier, and tell the planner which are only absent | More code for a scheme that is only the baseline |
| | `init` refuses it | Chosen. The planner loses its fallback to a complete graph, which left out all but one other site during a hub's outage |
| A removal that leaves devices too few hubs | Refuse | A compromised hub must be removable |
| | A notice afterwards, as in 0.4.0 | Too late, since an ID is never valid again |
| | Say so, and ask | Chosen |

Two derivations remain at the nodes. A roster of an earlier release lists no hubs, and only the offline authority could sign it again, so
`legacy/roster.py` keeps the old rule. And a site with a device ignores the list: it would otherwise take a key server's key for a new link, which
lowers the protection that its administrator has chosen.
