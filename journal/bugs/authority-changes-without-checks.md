# Four changes of the authority left members or jobs stranded

**Found** by an independent test of the servers' tools, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A rotation from a machine whose clock was two days ahead stopped all rounds | The certificates were valid only from the next day. Each coordinator ended its etcd member, and could start no other | Each command that issues a certificate compares its clock with the coordinators' first. After `--offline`, etcd keeps the installed certificates until the new ones are valid |
| The operator beside the authority kept its former certificate until that expired | Its bundle got the roster directly, and a command installed certificates only from a later one | Each command installs what the bundle's own roster has, which also repairs bundles that 0.5.0 left so |
| A rotation from an old copy certified the former hosts of moved servers | Only `certificate renew` compared the hosts with the roster | A rotation does too. A replacement had the same fault: it now counts such a certificate as unknown |
| After a replacement, hospitals refused the job of an operator on another machine for good | The operators of the federation file did not count as members, so nothing asked for that certificate, and `job update` refused the old signature | They count. `job update` shows and signs a job whose signer a new authority has not inherited, like an unsigned one |

My first plan for the clock was only the comparison. That left `--offline`, and there a renewal with the right clock did not help either, because the new authority's own certificate
was not valid yet. So an authority's certificate is now valid from 20 years before. Its start protects nothing.

An independent test, by a model, then ran that renewal as a command, which exited with 2: it first installed the rotation's future certificates in the bundles beside the authority.
It now leaves such a bundle to the next roster. One that has installed them under the wrong clock gets the renewal at once, since its operator cannot connect without it.

The same test set the clock back by 400 days, and `member publish` stopped all rounds: etcd trusted only the new authority, whose certificates had expired and were not installed.
A node with a valid certificate now treats those like future ones. A clock that is 20 years behind also makes the authority's own certificate expire, which no renewal corrects; that was not tried.

**Test.** `tests/operations/test_succession_checks.py`.
