# What was taken from a branch that failed CI

After 0.3.0, a branch mixed bug fixes with speed work. It failed CI on two tests ([one](../bugs/simulation-process-state.md),
[two](../bugs/seeded-accuracy-tests.md)), and only its final tree survived. It was split by hunk. Commit hashes in the journal that
this repository lacks belong to that branch, and figures measured on them include its speed work.

| Taken | Why |
|---|---|
| [Class contrast](class-contrast.md), secret label weights and [its step rule](constant-rate.md) | Forged models revealed a hospital's case mix |
| [A probe before centering](centering-probe.md) | One faulty hospital spoiled a whole job |
| [Label policy](label-policy.md) | Labels with different meanings entered one job |
| [Readiness and plug-in timing](training-time.md) | A hospital's timing showed its size |
| [Overload](overload.md), and two races [in a handover](failover-timeline.md) | Busy cores moved the leadership |
| [Closed rounds that cannot finish](round-timeouts.md), [updates that expire together](recovery-property.md) | Stalls and lost rounds |
| [A leader's append to itself](simulation.md), [closed connections](soak.md), tasks during a hospital's shutdown | Two crashes and a memory leak |

| Left out | Why |
|---|---|
| Packed symbols, uploads in parts, admission of transfers, six active rounds, late invitations, fuller lists | Speed |
| A second HTTP client, batched health tests, faster pad sampling, pipelined catch-up | Speed |
| `plan --training`, `bench-machines pack --summarize`, the status of cut routes | Features |
| Its figures in the README and in `docs/performance.md` | They need the speed work |

**A fault that the split revealed.** The branch changed how a sum becomes the next model: the learning rate, the direction's
scale, the validation weights, the test round's share and one more array. It still called that format 3, which 0.3.0 had
released meanwhile, so no job of 0.3.0 would have loaded or replayed. It is now format 4, and format 3 keeps its arithmetic.
768 rounds of 32 simulated jobs (labels, protection, optimizer, blocks) that 0.3.0 had applied gave the same digests again.
`tests/released` has a federation of 0.3.0.

**Bugs that the branch's own checks saw and did not fix** are in the README's known issues.
