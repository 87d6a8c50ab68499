"""The machines of a simulated federation. A machine keeps its disk while its processes come and go."""

import contextlib
from functools import partial
from types import SimpleNamespace

from padsum import events
from padsum.aggregator.daemon import AggregatorNode
from padsum.config.keys import KeySettings, KeyShard
from padsum.config.nodes import HospitalConfig
from padsum.coordinator.daemon import Coordinator, CoordinatorEnvironment
from padsum.errors import ConfigError
from padsum.hospital.daemon import run_hospital
from padsum.hospital.environment import HospitalEnvironment
from padsum.learning.job import JobSpec
from padsum.protocol.signing import Signer
from padsum.replication.errors import DiskReadError
from padsum.scheduling.capacity import INDEPENDENT_LINKS
from padsum.transport.tls import Address
from tests.simulation.devices import DeviceClient
from tests.simulation.disk import REPLICA_DISK, STORAGE_FUNCTIONS, Disk, DiskPath, write_durably
from tests.simulation.etcd import EtcdServer
from tests.simulation.key_faults import FaultyKeyClient
from tests.simulation.learning import create_learning_site
from tests.simulation.loop import Process

AUTHORITY_KEY = b"authority"
RESTART_DELAY_S = 2.0
UNLOGGED_EVENTS = (events.PadsReceived, events.PadsUsed, events.BlobWritten, events.BlobsReplicated)


class Machine:
    role = ""
    # One of aggregator_faults.SUM_FAULTS.
    sum_fault = None
    # Set at a machine that a later roster has added.
    bundled_roster = None

    def __init__(self, simulation, node_id, suffix=""):
        self.simulation, self.network, self.node_id = simulation, simulation.network, node_id
        self.certificate_name = f"{self.role}-{node_id}"
        self.name = self.certificate_name + suffix
        self.disk = Disk(simulation.generator)
        self.snapshots = []
        self.latency_s = simulation.generator.choice((0.001, 0.005, 0.02))
        self.is_powered = True
        self.corruption_probability = 0.0
        # The time that its line needs for an upload, beyond the latency.
        self.transfer_s = 0.0
        # While set, each connection stalls from its first upload on.
        self.drops_large_packets = False
        self.process = self._restart = None
        self.network.machines[self.name] = self

    def start(self):
        if self.process is None or not self.process.is_alive:
            self.is_powered = True
            process = self.process = Process(self.simulation.timeline, self)
            process.exit_callbacks.append(partial(self.network.close_endpoints, process))
            self.simulation.processes.append(process)
            observer = SimpleNamespace(record=partial(self._record_event, process), record_update=lambda *_: None)
            self._has_started = False
            process.start(self._supervise_daemon(process, observer))

    async def _supervise_daemon(self, process, observer):
        """A read error may end a start, which systemd then repeats. Every other exit is a violation."""
        try:
            await self.run_daemon(process, observer)
        except* (OSError, DiskReadError):
            if self._has_started or not process.is_alive:
                raise
            self.simulation.faults.counts["failed_starts"] += 1
            process.kill()
            timeline = self.simulation.timeline
            self._restart = timeline.schedule(timeline.now + RESTART_DELAY_S, None, self.start)

    def stop(self, *, is_power_loss=False):
        self.is_powered = self.is_powered and not is_power_loss
        self.process.kill(is_power_loss=is_power_loss)
        if self._restart is not None:
            self._restart.cancel()

    def build_config(self, process, **fields):
        simulation = self.simulation
        signed_roster = self.bundled_roster or simulation.signed_roster
        return SimpleNamespace(
            name=self.certificate_name,
            data_directory=DiskPath(process, "data"),
            credentials=None,
            signed_roster=signed_roster,
            roster=signed_roster.roster,
            authority_public_key=AUTHORITY_KEY,
            policy=simulation.policy,
            load_authority_certificate=lambda: None,
            load_signer=lambda: Signer(self.certificate_name.encode()),
            **fields,
        )

    def get_coordinator_addresses(self):
        members = (self.bundled_roster or self.simulation.signed_roster).roster.coordinators
        return {member.member_id: Address(member.name, 1) for member in members}

    def _record_event(self, process, event):
        if process.is_alive:
            self._has_started = self._has_started or not isinstance(event, events.NodeStarted)
            self.handle_event(process, event)
            if self.simulation.is_verbose and not isinstance(event, UNLOGGED_EVENTS):
                self.simulation.log(f"{self.name} {event!r:.300}")


class HospitalMachine(Machine):
    role = "hospital"
    # The call that its key source answers with an error, and whether it answers any.
    refused_call, has_hung_key_calls = None, False

    def draw_training_time(self):
        return self.simulation.generator.expovariate(1 / self.simulation.mean_training_time_s)

    async def run_daemon(self, process, observer):
        simulation = self.simulation
        lifetime_s, shard = (
            simulation.key_service.lifetime_s,
            KeyShard(key_server_id=0, first_hospital_id=0, address=Address("keys", 1)),
        )
        keys = KeySettings(shards=(shard,), lifetime_s=lifetime_s, max_key_age_s=0)
        create_key_client = lambda *_: FaultyKeyClient(simulation.key_service, simulation.checker, process)  # noqa: E731
        if simulation.devices is not None:
            keys, create_key_client = simulation.devices.build_settings(), DeviceClient
        config = self.build_config(
            process,
            hospital_id=self.node_id,
            max_staleness_s=5.0,
            coordinator_addresses=self.get_coordinator_addresses(),
            keys=keys,
            list_peer_ids=lambda roster: HospitalConfig.list_peer_ids(config, roster),
        )
        environment = HospitalEnvironment(
            create_key_client=create_key_client,
            random_bytes=simulation.generator.randbytes,
            start_thread=lambda target: process.call_later(self.draw_training_time(), target),
            create_tls_context=lambda _: None,
            load_model=simulation.load_model,
            create_learning_site=create_learning_site,
            create_contributor=lambda _: simulation.contributor_type(simulation.generator, simulation.checker, process),
            write_file=write_durably,
            append_file=STORAGE_FUNCTIONS["append_durably"],
            lock_directory=lambda _: contextlib.nullcontext(),
        )
        await run_hospital(config, observer=observer, environment=environment)

    def handle_event(self, process, event):
        if isinstance(event, events.VersionShown | events.VersionAdopted):
            is_shown = isinstance(event, events.VersionShown)
            self.simulation.checker.observe_version(
                process, event.job_id, event.round_id, event.model_digest, is_shown=is_shown
            )


class AggregatorMachine(Machine):
    role = "aggregator"
    node = term = None

    @property
    def session_count(self):
        return self.node.service.aggregator.session_count if self.process.is_alive and self.node else 0

    async def run_daemon(self, process, observer):
        addresses = self.get_coordinator_addresses()
        config = self.build_config(process, listen_address=Address(self.name, 1), coordinator_addresses=addresses)
        self.node = AggregatorNode(config)
        await self.node.run(None, None)


class CoordinatorMachine(Machine):
    role = "coordinator"
    is_retired = False
    replica_state = coordinator = etcd = None

    @property
    def is_serving(self):
        return self.process.is_alive and self.coordinator is not None

    @property
    def term(self):
        """The LeaderTerm, while this machine believes that it leads."""
        return self.coordinator.hospitals.term if self.is_serving else None

    @property
    def session_count(self):
        return self.coordinator.hospitals.service.aggregator.session_count if self.is_serving else 0

    @property
    def replica_machine(self):
        return self.coordinator.replica._machine

    def quiesce_rounds(self):
        """Let this term open no round until the returned function is called."""
        leadership = self.term._leadership
        leadership.is_handing_over = True
        return lambda: setattr(leadership, "is_handing_over", False)

    def is_committing(self, body_type):
        """Return whether the current etcd transaction commits an entry of `body_type`."""
        records = getattr(self.replica_machine.context.operations.get("etcd"), "records", ())
        return any(isinstance(record.entry.body, body_type) for record in records)

    def drops_etcd_reply(self):
        """A test replaces this. It is called when one of this machine's etcd requests has taken effect."""
        return False

    def start(self):
        if self.process is None or not self.process.is_alive:
            self.replica_state = self.coordinator = None
        if not self.is_retired:
            super().start()

    def retire(self):
        self.is_retired = True
        self.stop()

    async def run_daemon(self, process, observer):
        peers = [
            SimpleNamespace(coordinator_id=key, address=address, etcd_peer_address=address.host)
            for key, address in self.get_coordinator_addresses().items()
        ]
        config = self.build_config(
            process,
            coordinator_id=self.node_id,
            listen_address=Address(self.name, 1),
            peers=peers,
            coordinator_addresses=self.get_coordinator_addresses(),
            move_count=0,
            rounds=self.simulation.settings,
            job=JobSpec(name="tiny"),
            key_capacity=INDEPENDENT_LINKS,
        )
        simulation, generator = self.simulation, self.simulation.generator
        environment = CoordinatorEnvironment(
            create_model=lambda *_: simulation.model_type(),
            load_model=simulation.load_model,
            checkpoint_period=3,
            disk=REPLICA_DISK,
            create_etcd=lambda _: EtcdServer(simulation, process),
            create_client_context=lambda _: None,
            create_token=lambda: generator.randbytes(8).hex(),
            get_wall_time=simulation.get_wall_time,
            # The network has no bandwidth, so a link probe ends at once.
            get_traffic_bytes=lambda: (0, 0),
            probe_bytes=0,
            get_busy_time=lambda: 0.0,
            get_thread_time=lambda: 0.0,
            # Polling takes most of a seed's CPU time. All timeouts keep their values.
            **({} if simulation.is_long else {"tick_s": 0.4, "report_interval_s": 0.6}),
        )
        self.coordinator = Coordinator(config, observer, environment)
        try:
            await self.coordinator.run(context=None)
        except* ConfigError:
            if self.node_id < max(simulation.get_replica_counts()):
                raise
            self.retire()

    async def handle_operator_request(self, request):
        return await self.coordinator.operators.handle_request(request)

    def handle_event(self, process, event):
        if isinstance(event, events.LinkQuarantined):
            self.simulation.quarantine_end_time = process.get_local_time() + event.duration_s
        elif isinstance(event, events.RoundAbandonCommitted) and "does not fit" in event.reason:
            self.simulation.faults.counts["overflows"] += 1
        elif isinstance(event, events.ReplicaStateChanged):
            self.replica_state, self.simulation.durability.is_due = event.state, True
            if generation := self.replica_machine.view.own.generation:
                self.simulation.observe_generation(generation)
            self.disk.has_lost_writes &= event.state not in ("leader", "follower")
