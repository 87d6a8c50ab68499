# One link's short key lifetime limited all links

**Found** by an independent test of the rounds, by a model. One link's device left its key 20 s. The verdict was critical, with a key shortage, while rounds were saved.

**Cause.** The leader knew one lifetime, the shortest of any source at any site. It bounded every link's capacity with it, here to 0, and every plan's timeout, which could lose all rounds with slow uploads.

**Fix.** A Hello states the lifetime of the site's median link and of its worst. A link's capacity follows its own two ends. A timeout that the uploads need follows the lifetime that
`min_participants` sites have. Using that lifetime for every timeout was rejected: the interval would then raise the timeout until a site with shorter-lived key is in no round.

**Cost.** One field in the Hello. If most uploads need a long timeout, a site whose key cannot outlive it is left out.

**Test.** `test_one_sites_short_key_lifetime_limits_no_other_link_and_no_needed_timeout`.
