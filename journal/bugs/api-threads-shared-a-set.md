# API calls in several threads ended in a RuntimeError

**Found by** an independent test of the clients, by a model. `api.evaluate_model` raised "Set changed size during iteration" in one of five runs under load. With a short switch interval, eight threads showed it within seconds.

**Cause.** Each call applies its roster to the process's open TLS sessions, while another thread's handshake adds one.

**Fix.** A lock covers both.

**Cost.** One uncontended lock per handshake.

**Test.** `tests/transport/test_sessions.py`.
