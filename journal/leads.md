# Leads that nobody has followed

From independent tests of 0.4.0, by models. Each was reasoned from the code or seen once, without a control, so none is a known
issue yet. Remove a lead when it has been tried.

**Membership and sites**

- Under 0.2.0, a site's `job list` fails while it holds a model of a later format.
- A 0.1.0 job whose abandoned evaluations have spent the validation budget may not be convertible by `job update`.

**Key**

- A job of 32 million parameters briefly showed that key expires, before its first training round.

**Import and models**

- A plug-in that is edited during a job.
- Modules with a bare `squeeze()` or a GRU fail with an error, and so does the ONNX export of an `orthogonal` layer.

**Not covered by any recorded history:** key devices, prunes and restores, exhausted inodes, and 100 hospitals or more.
