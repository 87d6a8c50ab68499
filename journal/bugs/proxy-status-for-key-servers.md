# A proxy that answered 204 left a site without key

**Found by** an independent test of the key delivery, by a model. The site received every model through its proxy, and
sent no update.

**Cause.** Only the connections to coordinators used padsum's own tunnel. Key requests and `member publish` gave the
proxy to aiohttp, which accepts only 200 of the 2xx codes that open a tunnel.

**Fix.** Both get their connector from `create_connector`, which opens the same tunnel as all other connections.

**Test.** `test_any_successful_status_opens_a_tunnel_to_the_key_server`.
