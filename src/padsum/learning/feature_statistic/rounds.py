"""How a feature statistic enters a model."""

from collections.abc import Mapping

from padsum.learning.feature_statistic.estimate import STATISTIC_NAME, FeatureStatistic
from padsum.learning.trainer import FloatArray


def adopt_statistic(
    arrays: Mapping[str, FloatArray], statistic: FeatureStatistic, is_warm_start: bool
) -> dict[str, FloatArray]:
    """Return the arrays that change. A warm start keeps the center for which its weights were trained."""
    parameters = arrays["parameters"].copy()
    if not is_warm_start:
        parameters[: len(statistic.center)] = statistic.center
    return {"parameters": parameters, STATISTIC_NAME: statistic.pack_values()}
