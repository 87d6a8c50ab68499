"""A dashboard that other machines can reach is served over HTTPS."""

import socket

from playwright.sync_api import expect

from padsum.dashboard.server import get_dashboard_url
from tests.support.browser import open_page
from tests.support.cluster import start_cluster

# Resolvers read this short form as loopback, while padsum treats it like any other host name.
HOST_NAME = "127.1"


def test_page_works_over_https(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
    overrides = {"coordinator": [{"dashboard_address": f"{HOST_NAME}:{port}"}, {}, {}]}
    with start_cluster(tmp_path, overrides) as cluster:
        url = get_dashboard_url(cluster.load_operator_config())
        assert url.startswith(f"https://{HOST_NAME}:{port}/#token=")
        # The certificate comes from the federation's authority, which this browser does not know.
        with open_page(url, ignore_https_errors=True) as page:
            expect(page.locator("#figures")).to_contain_text("12 of 12")
            expect(page.locator("#jobs")).to_contain_text("running")
            assert page.evaluate("isSecureContext && location.protocol") == "https:"
