"""The seeded parts of a scenario's workload: link rates, bandwidths, training times and random updates."""

import numpy as np
from numpy.typing import NDArray

from padsum.bench.scenario import Scenario
from padsum.bench.seeding import Stream, create_generator
from padsum.learning.trainer import Examples, FloatArray, PredictionUnsupportedError


def draw_link_rates(scenario: Scenario) -> NDArray[np.float64]:
    """Return a matrix whose element [lower ID, higher ID] is the rate of that link in bytes/s."""
    hospital_count = scenario.federation.hospitals
    generator = create_generator(scenario.seed, Stream.LINK_RATES)
    factors = generator.lognormal(0.0, scenario.key.rate_sigma, (hospital_count, hospital_count))
    return scenario.key.rate_bytes_per_s * np.triu(factors, 1)


def draw_bandwidths(scenario: Scenario, hospital_id: int) -> tuple[float | None, float | None]:
    """Return the hospital's uplink and downlink in bytes/s. None is unlimited."""
    network = scenario.network
    factor = create_generator(scenario.seed, Stream.BANDWIDTHS, hospital_id).lognormal(0.0, network.bandwidth_sigma)
    uplink, downlink = network.uplink_bytes_per_s, network.downlink_bytes_per_s
    return uplink and uplink * factor, downlink and downlink * factor


def draw_training_factor(scenario: Scenario, hospital_id: int) -> float:
    """Return the factor by which the hospital's training takes longer than a job's `training_s`."""
    generator = create_generator(scenario.seed, Stream.TRAINING_DURATIONS, hospital_id)
    return generator.lognormal(0.0, scenario.training.duration_sigma)


class RandomTrainer:
    """Moves the parameters in a fresh random direction, by a distance of about 1, the default clipping norm.

    `boot_index` counts the hospital's earlier processes, so that a restart repeats no update.
    """

    def __init__(self, seed: int, parameter_count: int, hospital_id: int, boot_index: int, job_index: int) -> None:
        self._parameter_count = parameter_count
        self._generator = create_generator(seed, Stream.UPDATES, hospital_id, boot_index, job_index)

    def get_initial_parameters(self) -> FloatArray:
        return np.zeros(self._parameter_count, np.float32)

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        result = self._generator.random(len(parameters), np.float32)
        result -= 0.5
        result *= (12 / len(parameters)) ** 0.5  # A uniform value in [-0.5, 0.5) has variance 1/12.
        result += parameters
        return result

    def predict(self, parameters: FloatArray, features: FloatArray) -> FloatArray:
        raise PredictionUnsupportedError("random updates train no classifier")
