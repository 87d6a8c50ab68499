"""Scores of an exported model, with the built-in head or a plug-in."""

from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.errors import ConfigError
from padsum.learning.head import BuiltinHead
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.settings import LearningSettings
from padsum.learning.trainer import FloatArray, TrainerContext
from padsum.learning.weights import Weights

Predictor: TypeAlias = Callable[[FloatArray], NDArray[np.floating]]


@contextmanager
def open_predictor(weights: Weights, trainer_path: str | None) -> Iterator[Predictor]:
    """Yield a function from features to probabilities. A model file never decides which code runs."""
    job = weights.job
    if job.has_builtin_head:
        if trainer_path not in (None, job.trainer):
            raise ConfigError(f"--trainer={trainer_path!r} does not apply: the model has the built-in head")
        yield partial(BuiltinHead(job).predict, weights.parameters)
        return
    if trainer_path is None:
        raise ConfigError(
            f"the model was trained with the plug-in {job.trainer!r}; if you trust that code, name it with --trainer"
        )
    context = TrainerContext(job.feature_count, job.labels, job.trainer_options)
    with closing(IsolatedTrainer(trainer_path, context, LearningSettings().trainer_timeout_s)) as trainer:
        yield partial(trainer.predict, weights.parameters)
