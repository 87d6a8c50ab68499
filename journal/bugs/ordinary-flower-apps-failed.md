# Ordinary Flower apps could not start

**Found** by an independent test of the connectors, by a model.

| App | Cause | Fix |
|---|---|---|
| A strategy with its own `start` ran `evaluate_fn`, which reads the server's data | Only the base class's `start` was patched | Each `start` gets a function that does nothing, also by position or in `**options`. None would fail in a `start` that does not check for it |
| A `ServerApp` that creates `outputs/DATE/TIME` failed at `job start` | It ran once per call, so twice there | Outside a hospital it runs once, and its calls are not forked |
| `grid.create_message` and `grid.run` were missing | The grid had only the methods that Flower's strategies call | It derives from Flower's abstract `Grid`, so a missing method fails the tests |
| `--set trainer_options.model.depth=5` was refused with "expected a table" | Nothing flattened the table, as Flower does | It is flattened before merging and validation. A quoted key is one part, and the error names the permitted types |

Running once at the start was not enough. A hospital must run the `ServerApp` in each forked call, and those of a rehearsal share a directory, so two runs fall into one second.
So the first fix made `os.mkdir` accept, while the `ServerApp` runs, an existing directory. A file that it creates exclusively still fails in a hospital's second call.

An independent test, by a model, showed that the permitted directories were too wide: an app that tries `run0`, `run1` and so on overwrote an earlier run's files, even in a dry run.
Now the app first runs with the real `mkdir`, and again with the permissive one only if it fails with `FileExistsError`.

A second test, by a model, showed that an app with a fixed directory then still overwrote an earlier run, which Flower's error would have protected. A new job now reuses only an empty directory.
The cost is Flower's own: such an app cannot start twice in one directory, and a dry run counts. Hospitals and later uses of a started job must run the app again, so they still reuse any.

**Tests.** `tests/learning/plugins/test_flower_server.py`, and `test_nested_trainer_option_overrides_a_nested_one`.
