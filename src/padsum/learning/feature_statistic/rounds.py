"""How a feature statistic enters a model."""

from collections.abc import Mapping

from padsum.learning.feature_statistic.estimate import STATISTIC_NAME, FeatureStatistic
from padsum.learning.trainer import FloatArray


def adopt_statistic(arrays: Mapping[str, FloatArray], statistic: FeatureStatistic) -> dict[str, FloatArray]:
    """Return the arrays that change. A warm start keeps the center for which its weights were trained."""
    parameters = arrays["parameters"].copy()
    if not (center := parameters[: len(statistic.center)]).any():
        center[:] = statistic.center
    return {"parameters": parameters, STATISTIC_NAME: statistic.pack_values()}
