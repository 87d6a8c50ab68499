"""Refuses layers that mix the records of a batch. Under `vmap` they would see one record, and learn nothing."""

from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import Final

import torch
from torch import Tensor, nn

from padsum.learning.pytorch.network import Network
from padsum.learning.trainer import TrainerError

_PARAMETER_DEVIATION: Final = 0.05


def check_normalization_layers(network: nn.Module) -> None:
    for name, layer in network.named_modules():
        has_statistics = getattr(layer, "running_mean", None) is not None
        if layer.training if has_statistics else isinstance(layer, nn.modules.batchnorm._BatchNorm):
            raise TrainerError(
                f"the layer {name} ({type(layer).__name__}) mixes the records of a batch; "
                "use GroupNorm or LayerNorm, or call .eval() on it to keep its pretrained statistics"
            )


def explain_failure(network: Network, probe: Tensor) -> str | None:
    """Return a known cause of a failure under `vmap`, for which PyTorch's own error names only shapes."""

    def get_row_shape(rows: Tensor) -> tuple[int, ...] | None:
        with suppress(IndexError, RuntimeError, TypeError, ValueError), torch.no_grad():
            logits = network.head(network.compute_unit_features(network.run_stem(rows.clone())))
            return tuple(logits.shape[1:]) if len(logits) == len(rows) else None
        return None

    if (shape := get_row_shape(probe)) is None:
        return None
    if shape != get_row_shape(probe[:1]):
        return "it does not keep the batch axis of a single row; replace squeeze() with squeeze(dim) or flatten(1)"
    for name, layer in network.named_modules():
        if isinstance(layer, nn.RNNBase | nn.RNNCellBase):
            return f"vmap does not support the recurrent layer {name} ({type(layer).__name__}); build it from nn.Linear"
    return None


def check_network(network: Network, run_network: Callable[[Tensor], Tensor], probe: Tensor) -> None:
    """Check the initial parameters and others nearby, since a gate that starts at 0 hides the layers behind it."""
    _check_row_independence(network, run_network, probe)
    trained = [(item, item.detach().clone()) for item in network.parameters() if item.requires_grad]
    generator = torch.Generator().manual_seed(0)
    try:
        for parameter, _ in trained:
            parameter.data.add_(torch.randn(parameter.shape, generator=generator), alpha=_PARAMETER_DEVIATION)
        _check_row_independence(network, run_network, probe)
        with torch.no_grad(), network.use_evaluation_mode():
            first, second = (run_network(probe.clone()) for _ in range(2))
    finally:
        for parameter, value in trained:
            parameter.data.copy_(value)
    if not torch.allclose(first, second, 1e-4, 1e-5, equal_nan=True):
        raise TrainerError("the model is random in evaluation mode; pass training=self.training to functional dropout")


def _check_row_independence(network: nn.Module, run_network: Callable[[Tensor], Tensor], probe: Tensor) -> None:
    """Name the first layer whose output for the middle one of three rows changes with the other two."""
    outputs: list[tuple[str, Tensor]] = []

    def record_output(name: str, layer: nn.Module, _: object, output: object) -> None:
        if isinstance(output, Tensor) and output.shape[:1] == (3,):
            outputs.append((f"{name} ({type(layer).__name__})", output[1].clone()))

    with ExitStack() as stack, torch.no_grad(), torch.random.fork_rng():
        for name, layer in network.named_modules():
            stack.enter_context(layer.register_forward_hook(partial(record_output, name)))
        for rows in ([0, 1, 2], [3, 1, 4]):
            torch.manual_seed(0)
            run_network(probe[rows])
    pairs = zip(outputs, outputs[len(outputs) // 2 :], strict=False)
    results = [
        (name, torch.allclose(first, second, 1e-4, 1e-5, equal_nan=True)) for (name, first), (_, second) in pairs
    ]
    # The first axis of an inner layer need not be the batch, so only the logits decide.
    if not results[-1][1]:
        name = next(name for name, is_equal in results if not is_equal)
        raise TrainerError(f"the layer {name} mixes the records of a batch")
