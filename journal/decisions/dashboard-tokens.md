# Dashboard tokens that end with an operator's key

A [removed operator kept its access](../bugs/removed-operator-kept-the-dashboard.md). In a federation of 0.5.0, it knows the coordinators' only secret, so a fix must end
that secret and give the other operators a new token, although they are on other machines.

| Option | Result |
|---|---|
| Random tokens per operator, with digests in the roster | Needs a new field, and a way to deliver a secret to each existing operator |
| A MAC of the operator's name under the coordinators' token | Short tokens, but every operator of 0.5.0 has that key |
| Each coordinator refuses the shared token once the revocations have grown since it first saw it | A coordinator with an empty disk would accept it again |
| A mark in the roster that ends all shared tokens | Breaks 0.5.0's documented procedure of changing the token by hand |
| The digest of the shared token among `revoked_keys`, and an operator's signature as its token | Chosen |

`revoked_keys` is signed, only grows, merges between copies of the authority, and reaches restored coordinators, so the revocation needs no new mechanism.
The digest is published only once the token is worthless, so a weak token needs no slow hash. A personal token holds the certificate, since the roster lacks
the keys of provisioned operators. That makes it about 800 characters long, so bundles begin with the short shared one, which the addresses of `demo` and `up` contain.
A personal token is never revoked by its digest: ECDSA signatures and base64 are both malleable.

The revocation waits for cluster version 2, because a coordinator of 0.5.0 would refuse the personal tokens. A shrinking to three coordinators revokes no token: it suspects nobody.
