"""Virtual time. Each simulated process is an asyncio event loop, and one Timeline orders all their callbacks."""

import asyncio
import heapq
import itertools
from collections import deque

MAX_CALLBACKS_PER_INSTANT = 100_000
HUNG_POLL_S = 0.5


class ViolationError(Exception):
    """`promise` is P1 to P7, `progress` or `crash`."""

    def __init__(self, promise, detail):
        super().__init__(f"{promise}: {detail}")
        self.promise = promise


class Handle:
    __slots__ = ("arguments", "callback")

    def __init__(self, callback, arguments):
        self.callback, self.arguments = callback, arguments

    def cancel(self):
        self.callback = self.arguments = None


class Task(asyncio.Task):
    """Hashes by creation order, so that the iteration order of a set of tasks does not depend on addresses."""

    def __init__(self, coroutine, loop):
        self.number = next(loop.timeline.sequence)
        super().__init__(coroutine, loop=loop, name="task")

    def __hash__(self):
        return self.number


class Timeline:
    def __init__(self, generator):
        self.generator = generator
        self.now = 0.0
        self.sequence = itertools.count()
        self.process = None
        self.violation = None
        self.check_step = lambda: None
        self._events = []

    def schedule(self, time, process, callback, *arguments):
        """Run `callback` at `time` inside `process`, or outside all processes if that is None."""
        handle = Handle(callback, arguments)
        heapq.heappush(self._events, (time, next(self.sequence), process, handle))
        return handle

    def report_violation(self, promise, detail):
        """Keep the first violation. `run_until` raises it after the current callback."""
        self.violation = self.violation or ViolationError(promise, f"{detail} (time={self.now:.3f})")

    def run_until(self, end_time):
        events = self._events
        while events and events[0][0] <= end_time:
            time, _, process, handle = heapq.heappop(events)
            if handle.callback is None:
                continue
            if time > self.now:
                self.now = time
            if process is None:
                handle.callback(*handle.arguments)
            elif process.is_alive:
                process.ready.append(handle)
                if self.now >= process.paused_until:
                    process.run_ready()
            self.check_step()
            if self.violation is not None:
                raise self.violation
        self.now = end_time


class Process(asyncio.AbstractEventLoop):
    """Callbacks that become due during a pause run as one batch at its end, as after SIGCONT."""

    def __init__(self, timeline, machine):
        self.timeline, self.machine = timeline, machine
        self.is_alive = True
        self.paused_until = 0.0
        self.ready = deque()
        self.clock_offset_s = timeline.generator.uniform(100, 100_000)
        self.exit_callbacks = []
        self._tasks = {}

    def get_local_time(self):
        """Return the timeline's time as this process experiences it. A pause can begin inside a callback."""
        now = self.timeline.now
        return now if now > self.paused_until else self.paused_until

    def start(self, coroutine, *, may_return=False):
        def report_exit(task):
            if self.is_alive and not (may_return and task.exception() is None):
                self.call_exception_handler({"message": "the daemon has exited", "exception": task.exception()})

        self.create_task(coroutine).add_done_callback(report_exit)
        self.wake()

    def wake(self):
        self.timeline.schedule(self.get_local_time(), self, lambda: None)

    def pause(self, duration_s):
        self.paused_until = max(self.paused_until, self.timeline.now + duration_s)
        self.wake()

    def kill(self, *, is_power_loss=False):
        """After this the process has no effect on its disk, the network or etcd. `unwind` frees its tasks."""
        if self.is_alive:
            self.is_alive = False
            for callback in self.exit_callbacks:
                callback(is_power_loss)

    def unwind(self):
        self.paused_until = 0.0
        while self._tasks:
            for task in list(self._tasks):
                task.cancel()
            self.run_ready()
        self.exit_callbacks.clear()

    def run_ready(self):
        timeline, ready = self.timeline, self.ready
        timeline.process = self
        asyncio._set_running_loop(self)
        try:
            for _ in range(MAX_CALLBACKS_PER_INSTANT):
                if not ready or timeline.now < self.paused_until:
                    return
                handle = ready.popleft()
                if handle.callback is not None:
                    handle.callback(*handle.arguments)
            timeline.report_violation("progress", f"{self.machine.name} is in a busy loop")
        finally:
            asyncio._set_running_loop(None)
            timeline.process = None

    def time(self):
        now = self.timeline.now
        return (now if now > self.paused_until else self.paused_until) + self.clock_offset_s

    def call_soon(self, callback, *arguments, context=None):
        self.ready.append(handle := Handle(callback, arguments))
        return handle

    call_soon_threadsafe = call_soon

    def call_later(self, delay, callback, *arguments, context=None):
        return self.timeline.schedule(self.get_local_time() + delay, self, callback, *arguments)

    def call_at(self, when, callback, *arguments, context=None):
        return self.timeline.schedule(when - self.clock_offset_s, self, callback, *arguments)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, *, name=None, context=None):
        task = Task(coroutine, self)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def run_in_executor(self, executor, function, *arguments):
        """Run `function` after the latency of the machine's disk."""
        future = Task(self._run_after_delay(self.machine.disk.draw_latency(), function, arguments), self)
        self._tasks[future] = None
        future.add_done_callback(self._tasks.pop)
        return future

    async def _run_after_delay(self, delay_s, function, arguments):
        await asyncio.sleep(delay_s)
        while self.machine.disk.is_hung:
            await asyncio.sleep(HUNG_POLL_S)
        resume_times = self.machine.disk.thread_resume_times = []
        try:
            return function(*arguments)
        finally:
            self.machine.disk.thread_resume_times = None
            if resume_times and self.is_alive:
                await asyncio.sleep(max(resume_times) - self.get_local_time())

    async def create_connection(self, create_protocol, host, port, **options):
        return await self.machine.network.connect(self, create_protocol, host)

    async def create_server(self, create_protocol, host, port, **options):
        return self.machine.network.listen(self, create_protocol)

    def get_debug(self):
        return False

    def call_exception_handler(self, context):
        # Reports of unretrieved exceptions come from the garbage collector, and end no real process either.
        if self.is_alive and "never retrieved" not in context["message"]:
            error = context.get("exception")
            while isinstance(error, BaseExceptionGroup):
                error = error.exceptions[0]
            self.timeline.report_violation("crash", f"{self.machine.name}: {context['message']}: {error!r}")
            self.timeline.violation.__cause__ = self.timeline.violation.__cause__ or error
