"""Spectral normalization as a function of the weight alone.

PyTorch's versions keep singular vectors between calls. Those would differ between sites, and no job carries them.
"""

from functools import partial
from typing import Final

import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.nn.utils.spectral_norm import SpectralNorm

_ITERATION_COUNT: Final = 30


def remove_spectral_state(network: nn.Module) -> None:
    """Make each spectral normalization in `network` start its power iteration from its initial vector in every call.

    As in PyTorch, a layer in evaluation mode has no iteration, and uses its stored vectors.
    """
    for layer in network.modules():
        count = _ITERATION_COUNT if layer.training else 0
        if isinstance(layer, _SpectralNorm) and hasattr(layer, "_u"):
            layer.forward = partial(_normalize_weight, layer._u, layer._v, count, layer.dim, layer.eps)  # type: ignore[method-assign, unused-ignore]
        for key, hook in layer._forward_pre_hooks.items():
            if isinstance(hook, SpectralNorm):
                layer._forward_pre_hooks[key] = partial(_set_normalized_weight, hook, count)


def _set_normalized_weight(hook: SpectralNorm, iteration_count: int, layer: nn.Module, _: object) -> None:
    left, right, weight = (getattr(layer, f"{hook.name}_{suffix}") for suffix in ("u", "v", "orig"))
    setattr(layer, hook.name, _normalize_weight(left, right, iteration_count, hook.dim, hook.eps, weight))


def _normalize_weight(
    left: Tensor, right: Tensor, iteration_count: int, dim: int, eps: float, weight: Tensor
) -> Tensor:
    matrix = weight.movedim(dim, 0).flatten(1)
    constant = matrix.detach()
    for _ in range(iteration_count):
        right = functional.normalize(left @ constant, dim=0, eps=eps)
        left = functional.normalize(constant @ right, dim=0, eps=eps)
    return weight / torch.sum(left * (matrix @ right))
