"""TCP connections between simulated processes, below the product's framing. TLS is reduced to the peer's name."""

import asyncio
import math
from collections import deque
from types import SimpleNamespace

import msgspec

RETRANSMISSION_INTERVAL_S = 0.3
SLOW_PACKET_INTERVAL_S = 0.25


class Endpoint:
    """One end of a connection, as an asyncio transport. A packet of None is the end of the stream."""

    def __init__(self, network, process):
        self.network, self.process = network, process
        self.peer = self.protocol = None
        self.is_closed = self._has_carried_upload = False
        self._in_flight = deque()
        self._last_arrival_time = 0.0

    def get_extra_info(self, name):
        return {"subject": ((("commonName", self.peer.process.machine.certificate_name),),)}

    def is_closing(self):
        return self.is_closed

    def get_write_buffer_size(self):
        return 0

    def set_write_buffer_limits(self, high):
        pass

    def pause_reading(self):
        pass

    resume_reading = pause_reading

    def writelines(self, parts):
        if self.process.is_alive:
            network = self.network
            network.observe_frame(self.process, self.peer.process, parts[1])
            record = parts[0] + network.corrupt_frame(self.process.machine, parts[1])
            is_upload = b"Upload" in parts[1][:24]
            self._has_carried_upload |= is_upload
            if is_upload and self.process.machine.transfer_s:
                self._transmit_slowly(record, self.process.machine.transfer_s)
            else:
                self.transmit(record)
            if network.disorder_probability and network.generator.random() < network.disorder_probability:
                self._disorder_packets()

    def close(self):
        if not self.is_closed and self.process.is_alive:
            self.transmit(None)
            self.process.call_soon(self.receive, None)
            self.is_closed = True

    abort = close

    def transmit(self, packet):
        network = self.network
        arrival_time = self.process.get_local_time() + network.draw_latency(self.process, self.peer.process)
        self._last_arrival_time = max(arrival_time, self._last_arrival_time)
        self._in_flight.append(packet)
        network.timeline.schedule(self._last_arrival_time, None, self._deliver_packet)

    def receive(self, packet):
        if packet is None:
            protocol, self.protocol, self.is_closed = self.protocol, None, True
            self.network.endpoints.pop(self, None)
            if protocol is not None:
                protocol.connection_lost(None)
        elif not self.is_closed:
            self.protocol.data_received(packet)

    def _transmit_slowly(self, record, duration_s):
        """Later packets queue behind `record`."""
        self._last_arrival_time = max(self._last_arrival_time, self.process.get_local_time())
        count = math.ceil(min(duration_s / SLOW_PACKET_INTERVAL_S, len(record)))
        for index in range(count):
            self._last_arrival_time += duration_s / count
            self.transmit(record[index * len(record) // count : (index + 1) * len(record) // count])

    def _deliver_packet(self):
        timeline, target = self.network.timeline, self.peer.process
        is_stalled = self._has_carried_upload and self.process.machine.drops_large_packets
        if is_stalled or not self.network.is_reachable(self.process.machine, target.machine):
            timeline.schedule(timeline.now + RETRANSMISSION_INTERVAL_S, None, self._deliver_packet)
            return
        packet = self._in_flight.popleft()
        if target.is_alive:
            timeline.schedule(timeline.now, target, self.peer.receive, packet)
        elif packet is not None and target.machine.is_powered:
            timeline.schedule(timeline.now + 0.001, self.process, self.receive, None)

    def _disorder_packets(self):
        """Swap the last two frames, or repeat the last one now or much later. TLS permits neither."""
        network, packets = self.network, self._in_flight
        network.disordered_endpoints[self] = None
        if len(packets) > 1 and network.generator.random() < 0.7:
            packets[-1], packets[-2] = packets[-2], packets[-1]
        else:
            delay_s = network.generator.choice((0, 0.02, 0.5, 2))
            network.timeline.schedule(network.timeline.now + delay_s, None, self.transmit, packets[-1])


class Network:
    """A partition delays packets until it heals. `observe_frame(sender, recipient, frame)` sees all traffic."""

    def __init__(self, timeline, observe_frame):
        self.timeline, self.generator, self.observe_frame = timeline, timeline.generator, observe_frame
        self.machines = {}
        # The hospitals that have sent a wrong payload.
        self.faulty_ids = set()
        self.endpoints, self.disordered_endpoints = {}, {}
        self.disorder_probability = 0.0
        # Each partition is a set of (sender name, recipient name).
        self.partitions = []
        self._listeners = {}

    def add_partition(self, inside, outside, directions=(1, -1)):
        """Direction 1 is from `inside` to `outside`. Return the new item of `partitions`."""
        cut = {(first.name, second.name)[::step] for first in inside for second in outside for step in directions}
        self.partitions.append(cut)
        return cut

    def is_reachable(self, sender, recipient):
        return not self.partitions or not any((sender.name, recipient.name) in cut for cut in self.partitions)

    def is_connected(self, first, second):
        return self.is_reachable(first, second) and self.is_reachable(second, first)

    def draw_latency(self, sender, recipient):
        return (sender.machine.latency_s + recipient.machine.latency_s) * (0.5 - math.log(1 - self.generator.random()))

    def corrupt_frame(self, machine, frame):
        """Decrement a byte in the payload of an upload or a response. Packed symbols then stay inside the field."""
        if not machine.corruption_probability or self.generator.random() >= machine.corruption_probability:
            return frame
        payload = msgspec.msgpack.decode(frame).get("payload", b"")
        if not any(payload):
            return frame
        self.faulty_ids.add(machine.node_id)
        index = frame.index(payload) + self.generator.choice([index for index, byte in enumerate(payload) if byte])
        return frame[:index] + bytes([frame[index] - 1]) + frame[index + 1 :]

    def listen(self, process, create_protocol):
        self._listeners[process] = create_protocol
        return SimpleNamespace(close=lambda: self._listeners.pop(process))

    async def connect(self, process, create_protocol, host):
        machine = self.machines[host]
        await asyncio.sleep(4 * (process.machine.latency_s + machine.latency_s))
        while not (
            machine.is_powered
            and self.is_connected(process.machine, machine)
            and (not machine.process.is_alive or self.timeline.now >= machine.process.paused_until)
        ):
            await asyncio.sleep(RETRANSMISSION_INTERVAL_S)
        server = machine.process
        if not (server.is_alive and server in self._listeners):
            raise ConnectionRefusedError("connection refused")
        local, remote = Endpoint(self, process), Endpoint(self, server)
        local.peer, remote.peer = remote, local
        self.endpoints |= {local: None, remote: None}
        self.timeline.schedule(self.timeline.now, server, _open_endpoint, remote, self._listeners[server])
        _open_endpoint(local, create_protocol)
        return local, local.protocol

    def close_endpoints(self, process, is_power_loss):
        """After a power loss the peers learn nothing until they send to the restarted machine."""
        for endpoint in [endpoint for endpoint in self.endpoints if endpoint.process is process]:
            del self.endpoints[endpoint]
            if not is_power_loss:
                endpoint.transmit(None)

    def reset_connection(self, endpoint):
        for end in (endpoint, endpoint.peer):
            self.timeline.schedule(self.timeline.now + self.generator.uniform(0, 0.05), end.process, end.receive, None)

    def end_disorder(self):
        """Reset each affected connection, as TLS does at the first repeated or reordered record."""
        self.disorder_probability = 0.0
        for endpoint in self.disordered_endpoints:
            self.reset_connection(endpoint)
        self.disordered_endpoints.clear()


def _open_endpoint(endpoint, create_protocol):
    endpoint.protocol = create_protocol()
    endpoint.protocol.connection_made(endpoint)
