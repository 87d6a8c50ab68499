import asyncio
import contextlib
import select
import socket
import threading

import pytest
import uvloop

from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.launcher import event_loop
from padsum.launcher.event_loop import DaemonLoop
from padsum.operations.provision import provision_federation
from padsum.transport.tls import create_client_context, create_server_context


def test_threads_return_results_and_errors_and_end_with_the_loop():
    async def call_threads():
        with pytest.raises(ZeroDivisionError):
            await asyncio.to_thread(divmod, 1, 0)
        with pytest.raises(RuntimeError, match="StopIteration"):
            await asyncio.to_thread(next, iter(()))
        return {await asyncio.to_thread(threading.current_thread) for _ in range(20)}

    [thread] = uvloop.run(call_threads(), loop_factory=DaemonLoop)
    thread.join(60)
    assert not thread.is_alive()


def test_blocked_call_delays_no_other():
    async def call_threads():
        barrier = threading.Barrier(3, timeout=60)
        return await asyncio.gather(*(asyncio.to_thread(barrier.wait) for _ in range(3)))

    assert sorted(uvloop.run(call_threads(), loop_factory=DaemonLoop)) == [0, 1, 2]


def test_call_that_is_cancelled_in_the_queue_does_not_run(monkeypatch):
    monkeypatch.setattr(event_loop, "MAX_WORKER_COUNT", 1)
    calls, is_released = [], threading.Event()

    async def call_threads():
        loop = asyncio.get_running_loop()
        loop.run_in_executor(None, is_released.wait, 60)
        loop.run_in_executor(None, calls.append, "cancelled").cancel()
        is_released.set()
        await loop.run_in_executor(None, calls.append, "later")

    uvloop.run(call_threads(), loop_factory=DaemonLoop)
    assert calls == ["later"]


def test_connection_that_is_cancelled_as_its_handshake_ends_reports_no_error(tmp_path):
    provision_federation(Federation(hospital_count=11), tmp_path)
    credentials = load_coordinator_config(tmp_path / "coordinator-0").credentials
    (client_socket, server_socket), messages, transports = socket.socketpair(), [], []

    def accept_handshake():
        with contextlib.suppress(OSError):
            create_server_context(credentials).wrap_socket(server_socket, server_side=True).close()

    def cancel_after_reply(task):
        assert select.select([client_socket], [], [], 60)[0]
        task.cancel()

    class Client(asyncio.Protocol):
        connection_made = transports.append

    async def cancel_connection():
        loop, context = asyncio.get_running_loop(), create_client_context(credentials)
        loop.set_exception_handler(lambda _, details: messages.append(details["message"]))
        task = asyncio.create_task(
            loop.create_connection(Client, sock=client_socket, ssl=context, server_hostname="127.0.0.1")
        )
        await asyncio.sleep(0)
        # This runs in the iteration that sends the first message, before the task resumes.
        loop.call_soon(cancel_after_reply, task)
        await asyncio.wait([task])
        assert task.cancelled() and transports
        loop.call_exception_handler({"message": "other", "exception": RuntimeError()})

    (thread := threading.Thread(target=accept_handshake)).start()
    uvloop.run(cancel_connection(), loop_factory=DaemonLoop)
    thread.join(60)
    assert messages == ["other"]
