# What writing out the privacy argument found

The argument is in docs/protocol.md. Writing it against the code, and testing it by rank, raised three points.

## Nonces for holders alone are not enough

The starting design put a boot nonce of each *holder* in the plan, so that a restarted holder cannot sign two lists. With
holder subsets, a contributor that is no holder could restart and upload a second time under the same plan. The signed
list names hospitals, not manifests, so a leader could show the first manifest to R holders and the second to the rest.
The extra responses reveal linear functions of the difference of the two updates; the rank test has this as a control.

Options: sign the manifests' digests with the list, or put a nonce of every member in the plan. The plan has the nonces.
They cost 16 bytes per hospital, and they prevent the second upload instead of tolerating it.

## Accepting an ancestor model reopens the different-model attack

A hospital may upload an update that it computed on a recent ancestor of the plan's model, so that slow sites count. A
lying leader can publish a model on which gradients vanish, let all but one hospital train on it, move it to a useful
model with a forged aggregate, and hand that one to the target. All then upload under one plan, and the sum is the
target's update. This was reasoned out, not run.

Requiring equal base versions would exclude every slow site, and would not help: one crafted model for all can isolate a
hospital as well. A hash chain of versions does not help either, since the attack uses one chain. So the claim was
narrowed: against a leader that chooses models, only the noise protects, and it must not depend on the gradient.

## The rank test probes black boxes

The quick way to get the view's matrix is to feed one unit vector per *column* of a share, in a single call. That assumes
that the code treats columns independently, and would miss a pad symbol used in two columns. The tool makes one call per
input symbol instead, checks linearity on a random input, and has a control with exactly that bug. Eliminating only over
each pivot's nonzero entries keeps a 40-hospital case with six coalitions, about 2,700 unknowns, at 1.2 s.
