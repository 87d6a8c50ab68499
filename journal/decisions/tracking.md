# MLflow and TensorBoard get a copy of the history

## Problem

Researchers compare jobs in a tracker, and `padsum history` gave only text, JSON and an SVG.

## Decision

The operator's command writes a snapshot. No daemon talks to a tracker, so none gains a dependency or a connection, and a tracker sees only published figures.

| Question | Chosen | Rejected |
|---|---|---|
| MLflow's package | `mlflow-skinny` with SQLAlchemy and Alembic | `mlflow-skinny` alone: 3.19 refuses a `./mlruns` directory, so it could write only to a server. `mlflow` adds a server and its data science stack |
| TensorBoard's package | `tensorboardX`, which needs only NumPy and protobuf | `torch.utils.tensorboard` needs PyTorch. TensorBoard's own `EventAccumulator` read the scalars and the hyperparameters in one manual check |
| A repeated call | MLflow gets the points that its run lacks; the event file is replaced | Appending duplicates every point |
| `job update` | A run per revision | MLflow refuses a changed parameter, and keeping the old value would mislabel the run |
| AUPRC and Brier score | Omitted | They hold at an assumed prevalence, which a scalar cannot state |

MLflow cannot delete a point, so after a recovery that lost evaluations, its run keeps them beside the repeated ones.

On a loaded machine, a job of 103 rounds took 5 CPU seconds for TensorBoard, and 11 for a new SQLite database, with the imports and MLflow's migrations.
The command lowers MLflow's retries to 2, and reported a refused connection after 9 s.
