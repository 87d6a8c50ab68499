# Connection attempts behind a proxy blocked a hospital's disk writes

**Found by** an independent test of the connectors, by a model, on real processes.

**How it showed.** Hospitals with 2 CPUs used an HTTP proxy. After one data centre had lost power, the proxy left the CONNECT requests for its servers open, and no round was saved, although the other servers sufficed.

**Cause.** `http.client` opened each tunnel in a thread of the default executor, for up to 10 s, and a caller's timeout did not end it. The key servers' probes filled all six threads. The ledger and the record of sent data waited in the same queue.

**Fix.** The tunnel is opened on the event loop, and a timeout or cancellation closes its socket. The proxy's name goes through the same resolver and parallel dials as any other. A second executor would have kept the disk free, but the dials to
silent servers would then have delayed those to healthy ones.

**Cost.** None known.

**Tests.** `tests/transport/test_silent_proxy.py` and `test_proxy.py`.
