"""A page in the Chromium on PATH."""

import contextlib
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

TIMEOUT_MS = 120_000
FLAGS = "--disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update"


@contextlib.contextmanager
def open_page(url, **page_options):
    """Yield a Playwright page, and fail if a script on it raises an error. The block cannot call `asyncio.run`."""
    if (executable_path := shutil.which("chromium")) is None:
        pytest.skip("needs Chromium")
    expect.set_options(timeout=TIMEOUT_MS)
    errors = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable_path, args=[*FLAGS.split(), "--disable-sync"])
        with contextlib.closing(browser):
            page = browser.new_page(**page_options)
            page.set_default_timeout(TIMEOUT_MS)
            page.on("pageerror", lambda error: errors.append(error.stack))
            page.goto(url)
            try:
                yield page
            finally:
                assert not errors, errors[0]
