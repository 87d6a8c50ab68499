# A lack of memory in the encoder crashed the process

**Found by** an independent test of the jobs' error boundaries, by a model.

**How it showed.** With 250 MB of spare memory, the leader ended with a segmentation fault and no log line at the start of a job of 10 million parameters.

**Cause.** `msgspec.msgpack.encode` (0.23.0) crashes if its result cannot grow, as a script of five lines shows. No boundary can catch that, and the tests had only planted a MemoryError.
The crashed leader left no stack, so this is the likely cause of that crash, which the same run no longer showed after the fix.

**Fix.** Messages that can be large are encoded with `encode_into`, which raises MemoryError. A request that cannot be encoded fails like one to an unreachable peer.

**Cost.** A hospital copies each upload and response once more. This was not timed.

**Test.** `tests/test_encoding.py`, under a real memory limit.
