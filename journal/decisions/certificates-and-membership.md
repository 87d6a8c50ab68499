# Certificates and membership

A federation runs for weeks at 40 sites. In that time hospitals join and leave and certificates expire, and none of it
may stop the rounds. The coordinators are untrusted: if they could add hospitals, they could fill a round with their
own and subtract everything but one victim's update.

## Who is a member

| Option | Verdict |
|---|---|
| A valid certificate is membership, with CRLs for removal | Python's `ssl` checks a CRL only at the handshake, and connections last for weeks. Holders also need each other's signing keys, which a certificate does not give them. |
| The coordinators keep the list | They could add hospitals. |
| An offline authority signs a versioned roster; the round log commits it between rounds | **Chosen.** Every node verifies it, so anyone may carry it. |

`padsum member` posts the roster to the key servers itself, before it calls the leader. Through the hospitals alone, a
leader that withheld a removal would also keep the removed site's key flowing.

The roster is written before the new certificate is issued. In the other order, a crash between the two would later
give the same ID to a second site while the first holds a valid certificate for it. For the same reason `member` refuses
an authority directory whose roster is older than the cluster's, such as a restored backup. With the coordinators down
it cannot check that, and goes on, because a removal must not wait for them.

Key shards are ranges of the lower hospital ID, and the last range has no upper end. Rebalancing on a join would move
pools that exist only in memory and change every hospital's configuration. The cost is a slow drift from equal link counts.

The policy does not follow the hospital count after provisioning. Otherwise removals could lower T without any hospital
having agreed.

Revocation of the other roles came later ([revocation-and-joining.md](revocation-and-joining.md)).

## Renewal without a restart

A new key needs two files to change at once, and either a second request from every site or a private key in transit.
Renewal therefore recertifies the same public key from the authority's copy of the last certificate. One public file
travels, and a rename installs it. A compromised hospital key is handled by removal.

For the reload, SIGHUP and a polling task were considered, and the key client first had a polling wrapper of its own.
Both need every daemon to track all of its contexts. asyncio and uvloop call `SSLContext.wrap_bio` once per connection,
so a subclass checks the file there, for one `stat` per handshake. The files are tried in a scratch context first,
because a failed `load_cert_chain` can leave a context without a usable key. etcd rereads its files by itself.

## On a running cluster

40 hospitals, a round every 3 s, certificates that lasted 78 s, on one loaded 32-core machine:

| Step | Result |
|---|---|
| Renew 48 members before the expiry | 0.8 s |
| `member add` | Committed in 0.9 s, and the new hospital took part. For 41 int8 updates the prime is 11,579 instead of 10,321: 13.51 instead of 13.33 key bits per value |
| After the old certificates had expired, SIGKILL the leader and a key server | All nodes reconnected; 0 of 34 rounds abandoned |
| `member remove` | Committed in 1.2 s; all three coordinators and the key servers refused the hospital |

Two things went wrong. `padsum doctor` reported the coordinators as reachable for a removed hospital: it had taken any
first frame for a greeting, and a refusal is a frame too. And the removed hospital logged every refusal, about 30 lines a
second at first; a daemon now logs an identical warning once a minute.

## Fuzzing

Random bytes stop at the first type check. The fuzzer walks the message types instead, and fills each field with an
extreme value or with the current round ID, plan hash or sender; 30% of the frames are then damaged. It follows the
protocol far enough to be planned into a round. The first version used one hospital for eight rounds and timed out,
probably because the leader suspends a hospital that fails twice; now each identity gets one round. Twelve such
hospitals, 600 operator requests and 10,000 key server requests crashed no node. Its limit: the uploads carry no valid
signature, so the code behind that check is reached by the protocol's own tests only.
