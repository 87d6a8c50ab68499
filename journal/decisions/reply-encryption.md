# A key server's replies are encrypted inside TLS

**Problem.** [Two runs of a key server share TLS nonces](../bugs/resumed-key-server-reuses-tls-nonces.md). An observer then has the XOR of their records, and the authentication key of that direction.
If the hospital is resumed too, the same holds for the requests. They hold no key bytes.

| Design | Result |
|---|---|
| Refuse a replayed request | The refusal, or an alert, is known text under the same nonce |
| A connection per call | Leaves a snapshot during a call, and costs a handshake per call |
| Close all connections when the hypervisor reports a restore | Leaves a reply that is sent before the report is read |
| AES-CTR on the keys, under the request's nonce and a salt | Built first. The header could be forged, such as the order of its peers |
| An AEAD under a secret in each request | A resumed hospital's request can share its TLS nonce with a stock request, whose text is known. That reveals the secret |
| AES-256-SIV under a secret per socket | Needs no salt, but takes 223 µs per 167 KB at each end, against 13 µs for AES-GCM, on the server's event loop |
| **AES-256-GCM, with a key per reply from HKDF of the socket's secret and a salt** | Chosen. The whole frame is covered, errors and the trailer too |

**The secret** is chosen before the connection opens, and sent in its first request, so two runs send equal bytes under that nonce. A secret from the server would not do: its second run could answer with known text there.

**The salt** comes from the kernel after the plaintext is fixed. Runs from a later snapshot encrypt equal plaintexts, and runs from an earlier one have different keys. SIV would also survive a kernel that repeats its bytes,
but that kernel repeats the pads themselves. OpenSSL's own generator [did repeat](../bugs/resumed-node-repeated-a-handshake.md), and is not used here.

**Order.** The cipher does not number the replies. A replayed draw or fetch fails the check of its `request_digest`. A replayed stock reply can only misinform the planner.

**Left open.** With both ends resumed, an active attacker can forge a request of the hospital: a standard call on an open HTTP connection, or the secret itself if the server's snapshot is from the socket's handshake. Neither was run.
