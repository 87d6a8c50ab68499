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
    """Make each spectral normalization in `network` start its power iteration from its initial vector in every call."""
    for layer in network.modules():
        if isinstance(layer, _SpectralNorm) and hasattr(layer, "_u"):
            layer.forward = partial(_normalize_weight, layer._u, layer.dim, layer.eps)  # type: ignore[method-assign, unused-ignore]
        for key, hook in layer._forward_pre_hooks.items():
            if isinstance(hook, SpectralNorm):
                layer._forward_pre_hooks[key] = partial(_set_normalized_weight, hook)


def _set_normalized_weight(hook: SpectralNorm, layer: nn.Module, _: object) -> None:
    start, weight = (getattr(layer, f"{hook.name}_{suffix}") for suffix in ("u", "orig"))
    setattr(layer, hook.name, _normalize_weight(start, hook.dim, hook.eps, weight))


def _normalize_weight(start: Tensor, dim: int, eps: float, weight: Tensor) -> Tensor:
    matrix, left = weight.transpose(0, dim).flatten(1), start
    constant = matrix.detach()
    for _ in range(_ITERATION_COUNT):
        right = functional.normalize(left @ constant, dim=0, eps=eps)
        left = functional.normalize(constant @ right, dim=0, eps=eps)
    return weight / torch.sum(left * (matrix @ right))
