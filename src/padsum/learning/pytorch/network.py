"""A user's modules as one network, and the scale of each trained tensor in the job's flat parameters."""

import math
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from typing import Final
from unittest import mock

import torch
from torch import Tensor, nn
from torch.nn import functional

from padsum.learning.job import TensorLayout
from padsum.learning.pytorch.spectral_norm import remove_spectral_state
from padsum.learning.trainer import TrainerError

CENTER_NAME: Final = "center"
# All flat parameters share one learning rate and one noise deviation. These factors make both fit each tensor.
_VECTOR_SCALE: Final = 0.3
_LATER_LAYER_SCALE: Final = 0.3
_FIRST_LAYER_GAIN: Final = 0.8
_ENCODER_SCALE: Final = 0.3
_MIN_GAIN: Final = 0.05
_LINEAR_HEAD_SHRINKAGE: Final = 0.15
_GAIN_ROW_COUNT: Final = 256


@dataclass(frozen=True)
class TorchModel:
    """`head` maps centered features (batch, feature_count) of variance 1 to logits (batch, label_count).

    `loss(logits, targets)` gets one image at a time, and its result is summed. A missing label has no gradient.
    With `encoder`, the features are its output for images (batch, 1, image_size, image_size) in [0, 1].
    Parameters with `requires_grad` are trained; all other tensors must be equal at every site.
    """

    head: nn.Module
    loss: Callable[[Tensor, Tensor], Tensor] = nn.BCEWithLogitsLoss(reduction="none")  # noqa: RUF009
    encoder: nn.Module | None = None
    image_size: int | None = None

    def __post_init__(self) -> None:
        if not isinstance(self.head, nn.Module):
            raise TrainerError(f"expected a torch.nn.Module or a TorchModel, but got a {type(self.head).__name__}")
        if (self.encoder is None) != (self.image_size is None):
            raise TrainerError("TorchModel needs both encoder and image_size, or neither")


class Network(nn.Module):  # type: ignore[misc, unused-ignore]
    """Maps the output of `stem` to logits. `stem` holds the leading frozen layers of an nn.Sequential encoder."""

    center: Tensor

    def __init__(self, model: TorchModel, feature_count: int) -> None:
        super().__init__()
        self.encoder = nn.Sequential() if model.encoder is None else model.encoder
        self.head = model.head
        layers = list(self.encoder) if type(self.encoder) is nn.Sequential else [self.encoder]
        stem_length = next((index for index, layer in enumerate(layers) if not _is_frozen(layer)), len(layers))
        self.run_stem = partial(_apply_layers, layers[:stem_length])
        self.has_stem = stem_length > 0
        self._run_trained_layers = partial(_apply_layers, layers[stem_length:])
        self._has_encoder = model.encoder is not None
        self.register_buffer(CENTER_NAME, torch.zeros(feature_count))
        remove_spectral_state(self)

    def compute_unit_features(self, inputs: Tensor) -> Tensor:
        if self._has_encoder:
            inputs = self._run_trained_layers(inputs).flatten(1)
            inputs = inputs - inputs.mean(dim=1, keepdim=True)
        return functional.normalize(inputs)

    def forward(self, inputs: Tensor) -> Tensor:
        features = functional.normalize(self.compute_unit_features(inputs) - self.center)
        logits: Tensor = self.head(features * math.sqrt(self.center.numel()))
        return logits.unsqueeze(1) if logits.ndim == 1 else logits

    @contextmanager
    def use_evaluation_mode(self) -> Iterator[None]:
        """Afterwards each layer has its own mode again, which may differ from its parent's."""
        modes = {layer: layer.training for layer in self.modules()}
        self.eval()
        try:
            yield
        finally:
            for layer, is_training in modes.items():
                layer.training = is_training

    def shrink_linear_head(self, default_weights: Collection[Tensor]) -> None:
        """Scale down a linear head that has PyTorch's default weights: a private job is too short to unlearn them."""
        head = self.head
        if type(head) is not nn.Linear or not head.weight.requires_grad:
            return
        if any(torch.equal(head.weight, item.to(head.weight)) for item in default_weights):
            head.weight.data *= _LINEAR_HEAD_SHRINKAGE

    def build_layouts(self, label_count: int) -> tuple[TensorLayout, ...]:
        """Return the center and the trained tensors, in the order of the flat parameters."""
        tensors = {name: tensor for name, tensor in self.named_parameters() if tensor.requires_grad}
        if not tensors:
            raise TrainerError("the model has no parameter with requires_grad=True")
        first_name = next((name for name, item in tensors.items() if name.startswith("head.") and item.ndim > 1), None)
        vector_scale = _VECTOR_SCALE * math.cbrt(label_count)
        layouts = [TensorLayout(CENTER_NAME, tuple(self.center.shape))]
        for name, tensor in tensors.items():
            scale = vector_scale if tensor.ndim < 2 else _LATER_LAYER_SCALE / math.sqrt(tensor[0].numel())
            if name == first_name:
                scale = _FIRST_LAYER_GAIN / max(self._measure_gain(tensor), _MIN_GAIN * math.sqrt(tensor[0].numel()))
            elif name.startswith("encoder."):
                scale *= _ENCODER_SCALE
            layouts.append(TensorLayout(name, tuple(tensor.shape), scale))
        return tuple(layouts)

    def _measure_gain(self, tensor: Tensor) -> float:
        """Return the typical norm of one logit's gradient by `tensor`, on random features."""
        generator = torch.Generator().manual_seed(0)
        logits = self.head(torch.randn(_GAIN_ROW_COUNT, len(self.center), generator=generator))
        signs = torch.randn(logits.shape, generator=generator).sign()
        (gradient,) = torch.autograd.grad(logits, tensor, signs, materialize_grads=True)
        return float(gradient.norm()) / math.sqrt(logits.numel())


@contextmanager
def record_default_weights(label_count: int) -> Iterator[list[Tensor]]:
    """Copy the random weights of each new linear layer that could be a head. Trained ones can have the same range."""
    weights: list[Tensor] = []
    reset_parameters = nn.Linear.reset_parameters

    def reset_and_record(layer: nn.Linear) -> None:
        reset_parameters(layer)
        if layer.out_features == label_count and layer.weight.is_cpu:
            weights.append(layer.weight.detach().clone())

    with mock.patch.object(nn.Linear, "reset_parameters", reset_and_record):
        yield weights


def _is_frozen(layer: nn.Module) -> bool:
    """A layer in training mode may be random, so its output cannot be cached."""
    return not any(item.requires_grad for item in layer.parameters()) and not any(
        item.training for item in layer.modules()
    )


def _apply_layers(layers: list[nn.Module], inputs: Tensor) -> Tensor:
    for layer in layers:
        inputs = layer(inputs)
    return inputs
