"""The files of a run directory. Each machine writes files of its own, so directories merge by copying."""

from dataclasses import dataclass
from pathlib import Path

from padsum.bench.scenario import Scenario
from padsum.config.nodes import CLUSTER_DIRECTORY_NAME
from padsum.config.toml import build_table, convert_table, encode_table, read_table
from padsum.errors import ConfigError, check_format_version

RUN_FORMAT_VERSION = 1


def format_node_name(role: str, node_id: int) -> str:
    """`role` is spelled as in a scenario: "key_server" gives "key-server-0"."""
    return f"{role.replace('_', '-')}-{node_id}"


def parse_role(node_name: str) -> str:
    return node_name.rpartition("-")[0].replace("-", "_")


@dataclass(frozen=True)
class RunLayout:
    directory: Path

    @property
    def run_path(self) -> Path:
        """The scenario as it ran, with the command line's overrides."""
        return self.directory / "run.toml"

    @property
    def report_path(self) -> Path:
        return self.directory / "report.json"

    @property
    def cluster_directory(self) -> Path:
        """The nodes' bundles, with their data directories and logs."""
        return self.directory / CLUSTER_DIRECTORY_NAME

    @property
    def history_directory(self) -> Path:
        """Each node's events and updates, and each machine's faults. No fault touches it."""
        return self.directory / "history"

    @property
    def samples_directory(self) -> Path:
        return self.directory / "samples"

    @property
    def model_path(self) -> Path:
        """With real data: the model at the end of the measured interval."""
        return self.samples_directory / "model.bin"

    @property
    def control_directory(self) -> Path:
        return self.directory / "control"

    @property
    def dataset_directory(self) -> Path:
        """With real data: the whole embedded data set. Each hospital's part is in its bundle."""
        return self.directory / "dataset"

    def get_control_path(self, node_name: str) -> Path:
        return self.control_directory / f"{node_name}.json"

    def get_snapshot_directory(self, harness_name: str) -> Path:
        return self.control_directory / f"{harness_name}-snapshots"

    def get_data_directory(self, node_name: str) -> Path:
        return self.cluster_directory / node_name / "data"

    def write_scenario(self, scenario: Scenario) -> None:
        table = {"format_version": RUN_FORMAT_VERSION, "scenario": build_table(scenario)}
        self.run_path.write_bytes(encode_table(table))

    def read_scenario(self) -> Scenario:
        table = read_table(self.run_path)
        check_format_version(self.run_path, table.get("format_version"), RUN_FORMAT_VERSION, ConfigError)
        return convert_table(table.get("scenario", {}), Scenario, self.run_path)
