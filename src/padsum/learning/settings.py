"""The learning settings that each hospital controls."""

from pathlib import Path

import msgspec

from padsum.datasets.devices import CPU, check_device_name
from padsum.errors import ConfigError, check_range
from padsum.learning.job import BUILTIN_TRAINER, MAX_EPSILON, PrivacySettings


class LearningSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A hospital refuses a job that names another `trainer` or promises less than `privacy`.

    `data` is an imported data set. `lifetime_epsilon` limits all jobs together, so that a coordinator cannot renew the
    budget by starting new jobs; the default covers eight jobs at epsilon 8. What `former_hospital_ids` have spent
    counts too, because a site that was removed rejoins under a new ID.

    With privacy, no update is reported ready before `min_training_s`, so all faster hospitals look equally large.
    `padsum init` derives it from `rounds.interval_s`. It is no setting of the leader, who could then lower it.
    """

    data: Path | None = None
    trainer: str = BUILTIN_TRAINER
    trainer_timeout_s: float = 900.0
    min_training_s: float | None = None
    privacy: PrivacySettings = PrivacySettings()
    lifetime_epsilon: float = 32.0
    former_hospital_ids: tuple[int, ...] = ()
    # A GPU makes modules on pixels faster. It is not the default because a site may use its GPU for other work, and
    # privacy then also trusts its kernels; set "cuda" for such modules (journal/decisions/gpu.md).
    device: str = CPU

    def __post_init__(self) -> None:
        check_device_name("learning.device", self.device)
        check_range("learning.trainer_timeout_s", self.trainer_timeout_s, 0.1, 86_400)
        check_range("learning.min_training_s", self.min_training_s or 0, 0, 86_400)
        check_range("learning.lifetime_epsilon", self.lifetime_epsilon, 0.01, MAX_EPSILON)
        if self.privacy.enabled and self.lifetime_epsilon < self.privacy.epsilon:
            raise ConfigError(
                f"learning.lifetime_epsilon={self.lifetime_epsilon} is below privacy.epsilon={self.privacy.epsilon}"
            )
