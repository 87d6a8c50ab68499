"""A key server whose record of draws hangs, fails or is lost."""

import asyncio
import errno
import os
import shutil
import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from padsum.key_server import draw_recorder, plan_draw_file
from padsum.key_server.plan_draw_file import PLAN_DRAWS_FILE_NAME, PlanDrawFile
from padsum.keys.wire import UNRECORDED_DRAWS_TEXT
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until_async


async def draw_pads(client, plan_hash, min_timeout_s=0.0):
    return await client.draw_pads(1, [1], 64, 25, 25, plan_hash, min_timeout_s)


async def has_stock(client):
    return bool((await client.get_stock([1], 25)).stock_bytes[0])


def has_problem(client):
    return any(item.detail == UNRECORDED_DRAWS_TEXT for item in client.list_problems())


async def wait_for_problem(client):
    async def is_reported():
        return not await has_stock(client) and has_problem(client)

    await wait_until_async(is_reported)


async def test_hung_write_delays_only_draws_and_is_reported(network, monkeypatch):
    def append_after_release(*arguments):
        assert threading.current_thread() is not threading.main_thread(), "the write blocks the event loop"
        started.set()
        released.wait(WAIT_TIMEOUT_S)
        append_record(*arguments)

    sender, holder = network.create_client(0), network.create_client(1)
    pad = (await draw_pads(sender, b"first"))[1]
    append_record, started, released = PlanDrawFile.append_record, threading.Event(), threading.Event()
    monkeypatch.setattr(PlanDrawFile, "append_record", append_after_release)
    draw = asyncio.create_task(draw_pads(sender, b"second", WAIT_TIMEOUT_S))
    try:
        await wait_until_async(lambda: started.is_set() or draw.done())
        with monkeypatch.context() as patch:
            patch.setattr(draw_recorder, "WRITE_TIMEOUT_S", 0.0)
            assert await holder.fetch_pads(1, {0: pad.reference}, 64)
            await wait_for_problem(sender)
            assert not await draw_pads(network.create_client(2), b"second")
            assert not draw.done()
    finally:
        released.set()
    assert await draw
    await wait_until_async(lambda: has_stock(sender))
    assert not has_problem(sender)


async def test_wait_after_a_damaged_record_is_reported(network):
    await network.stop_server(0)
    (network.load_config("key-server-0").data_directory / PLAN_DRAWS_FILE_NAME).write_bytes(b"")
    await network.start_server(0)
    await wait_for_problem(client := network.create_client(0))
    network.clock.now += 100
    await wait_until_async(lambda: has_stock(client))
    assert not has_problem(client)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a new or old disk looks like a complete record")
@pytest.mark.parametrize("is_old", [False, True])
async def test_key_server_with_another_disk_serves_no_plan_twice(network, tmp_path, is_old):
    data_directory = network.load_config("key-server-0").data_directory
    shutil.copytree(data_directory, tmp_path / "old-disk")
    assert await draw_pads(network.create_client(0), b"plan")
    await network.stop_server(0)
    shutil.rmtree(data_directory)
    if is_old:
        shutil.copytree(tmp_path / "old-disk", data_directory)
    await network.start_server(0)
    pads = await draw_pads(network.create_client(0), b"plan")
    with mark_known_issue():
        assert not pads


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a restart would take the file for a complete record")
async def test_key_server_whose_disk_fails_every_write_supplies_key(network, monkeypatch):
    def raise_disk_error(*arguments, **options):
        raise OSError(errno.EIO, "Input/output error")

    def open_file(path, mode="r", *arguments, **options):
        if "w" in mode and PLAN_DRAWS_FILE_NAME in path.name:
            raise_disk_error()
        return open_path(path, mode, *arguments, **options)

    client, open_path = network.create_client(0), Path.open
    assert await draw_pads(client, b"first", WAIT_TIMEOUT_S)
    monkeypatch.setattr(Path, "open", open_file)
    monkeypatch.setattr(plan_draw_file, "write_durably", raise_disk_error)
    monkeypatch.setattr(plan_draw_file, "os", SimpleNamespace(**vars(os) | {"open": raise_disk_error}))
    pads = await draw_pads(client, b"second", WAIT_TIMEOUT_S)
    with mark_known_issue():
        assert pads


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a draw is recorded before its reply")
async def test_key_server_whose_disk_hangs_supplies_key(network, monkeypatch):
    def append_after_release(*arguments):
        started.set()
        released.wait(WAIT_TIMEOUT_S)

    started, released = threading.Event(), threading.Event()
    monkeypatch.setattr(PlanDrawFile, "append_record", append_after_release)
    draw = asyncio.create_task(draw_pads(network.create_client(0), b"first", WAIT_TIMEOUT_S))
    try:
        await wait_until_async(lambda: started.is_set() or draw.done())
        monkeypatch.setattr(draw_recorder, "WRITE_TIMEOUT_S", 0.0)
        pads = await draw_pads(network.create_client(2), b"second", WAIT_TIMEOUT_S)
    finally:
        released.set()
        await draw
    with mark_known_issue():
        assert pads
