"""Checks P3 after every step: the disks hold each saved aggregate that no prune has released."""


def get_blob_name(digest):
    return f"data/replica/blobs/{digest.hex()[:2]}/{digest.hex()}"


class DurabilityChecker:
    """A disk that a fault has emptied or rolled back is excused until it votes, and a damaged file until its repair.

    Each excused disk uses up one of the faults that the replicas tolerate. The others must make up the majority.
    """

    def __init__(self, simulation):
        self._simulation = simulation
        # Set by each write to a replica's disk and each change of its state. Nothing else can change the verdict.
        self.is_due = False

    def check_aggregates(self):
        if not self.is_due:
            return
        self.is_due = False
        simulation, checker = self._simulation, self._simulation.checker
        replica_counts = simulation.get_replica_counts()
        commit_indexes = {
            machine: machine.coordinator.replica.state.index
            for machine in simulation.coordinators
            if machine.is_serving and machine.replica_state in ("leader", "follower")
        }
        for round_id, aggregate in checker.aggregates.items():
            if round_id < checker.first_kept_round_id:
                continue
            name = get_blob_name(digest := checker.saved_rounds[round_id]["aggregate_digest"])
            lacking = [
                machine
                for machine in simulation.coordinators
                if machine.disk.files.get(name) != aggregate
                and not machine.disk.has_lost_writes
                and (machine.disk, digest) not in simulation.retention.damage_times
            ]
            for count in replica_counts if lacking else ():
                lacking_ids = [machine.node_id for machine in lacking if machine.node_id < count]
                detail = f"{round_id=} is on no majority of {count} disks: {lacking_ids=}"
                checker.require(2 * len(lacking_ids) < count, "P3", detail)
            for machine in lacking:
                is_behind = commit_indexes.get(machine, 0) < checker.saved_indexes[round_id]
                checker.require(is_behind, "P3", f"{machine.name} votes without the aggregate of {round_id=}")
