# A Flower app's server runs up to its first message

## Problem

Flower's templates (read in 1.24) use `@app.train`, and 0.4.0 refused them. Unlike a `NumPyClient`, such an app cannot say what its model is: the `ServerApp` creates the initial arrays and
the message's configuration, such as `lr`, and `pyproject.toml` holds `run_config`.

## Options

| Option | Result |
|---|---|
| Require an `.npz` at every site, and repeat the configuration in the job | The app does not run as written. It remains available as `initial-parameters` |
| Look for a model class in the client's module | A guess, as those that [were removed](opaque-plugins.md) |
| Record the arguments of `Strategy.start` | Misses what `configure_train` adds, and servers without a strategy |
| **Run the `ServerApp` on a grid that stops it at its first message** | Covers both. `evaluate_fn` is dropped, since it precedes that message and reads the server's data |
| Sign the whole message | Hospitals would not run the server's code, but the job would have to carry the local arrays and arbitrary records |

At first, only the first round's configuration was known; [a later fix](../bugs/flower-round-number-stayed-one.md) asks the strategy for each round's, and [another](flower-schedules.md) follows the rest of the server. The server's first lines run before each call, with their side effects.
Two names outside of Flower's public interface are used: `TaskIdentity`, without which 1.47 creates no instruction, and `_registered_funcs`, so that `job start` can refuse an app without a train function.
CI runs the tests on 1.20 too, except the one with `FedAvg`, which that version lacks in this form.

The app is wrapped as a `NumPyClient`, so forks, state and roles are shared. Its tensors are signed as `arrays.NAME`, which detects a site whose arrays have equal shapes in another order.

## What privacy costs

`benchmarks/flower_privacy_cost.py`: exact test AUC for seeds 0, 1 and 2. The app takes five steps of gradient descent at a rate of 30, and gets the pooled mean for free. `clip_norm` has its default.

| Labels | Privacy | App | Module |
|---|---|---|---|
| 1 | none | 0.806, 0.851, 0.843 | 0.853, 0.883, 0.874 |
| 1 | default | 0.637, 0.688, 0.734 | 0.627, 0.649, 0.658 |
| 1 | `"off"` | 0.614, 0.676, 0.727 | 0.839, 0.867, 0.864 |
| 14 | none | 0.785, 0.781, 0.784 | 0.828, 0.831, 0.830 |
| 14 | default | 0.584, 0.575, 0.566 | 0.645, 0.651, 0.616 |
| 14 | `"off"` | 0.564, 0.566, 0.559 | 0.828, 0.828, 0.828 |

The expectation was that a module always costs far less. That holds only under `"off"`: with the default and one label, the app was better in all three seeds.
The first runs had rates of 0.1 and 1, which gave a private app 0.52 and 0.51 and would have confirmed the expectation. A rate of 10 was up to 0.04 below 30, and once 0.02 above; none higher was tried.
