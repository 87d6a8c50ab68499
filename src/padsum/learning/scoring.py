"""The exact AUC of a model on centralized examples, such as a test split."""

import statistics
from collections.abc import Iterable

from padsum.datasets.dataset import Examples
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.head import BuiltinHead
from padsum.learning.model import GlobalModel


def compute_label_aucs(model: GlobalModel, examples: Examples) -> list[float | None]:
    """Return the built-in head's AUC per label, or None for a label that lacks a class."""
    if not len(examples):
        return [None] * len(model.job.labels)
    logits = BuiltinHead(model.job).compute_logits(model.parameters, examples.features)
    return compute_exact_auc(logits, examples.labels)


def compute_mean_auc(aucs: Iterable[float | None]) -> float | None:
    defined_aucs = [auc for auc in aucs if auc is not None]
    return statistics.fmean(defined_aucs) if defined_aucs else None
