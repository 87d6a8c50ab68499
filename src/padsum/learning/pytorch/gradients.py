"""Sums of clipped per-image gradients. `vmap` shows the network one image at a time, so none can affect another.

The gradient of an nn.Linear weight for one row is an outer product. Such a layer is *factored*: only the two vectors
are computed per image, which gives the norm, and the clipped sum is one matrix product.
"""

import math
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from functools import partial
from typing import TypeAlias

import torch
from torch import Tensor, nn
from torch.func import functional_call, grad, vmap

from padsum.learning.pytorch.centering import compute_mean_product, get_centered_sensitivity
from padsum.learning.pytorch.network import Network
from padsum.learning.trainer import MISSING_LABEL, TrainerError

Tensors: TypeAlias = dict[str, Tensor]

SUMMED_WEIGHT_NAME = "/weight"  # The entry of `sum_rows` with the weight of the rows that have not failed.


class GradientClipper:
    """`scales` has, by name, the derivative of each trained tensor by its flat parameters."""

    def __init__(
        self, network: Network, loss: Callable[[Tensor, Tensor], Tensor], scales: Mapping[str, float], probe: Tensor
    ) -> None:
        self.network, self._loss, self._scales = network, loss, scales
        self._factored_layers: dict[str, nn.Linear] = {}
        # The tensor's name for each attribute. `functional_call`'s own ties corrupt a layer that has two names.
        names = {tensor: name for name, tensor in network.named_parameters()}
        self._tensor_names = {
            attribute: names[tensor]
            for path, layer in network.named_modules()
            for attribute, tensor in layer.named_parameters(path, recurse=False, remove_duplicate=False)
        }
        self._check_gradients(probe)
        self._choose_factored_layers(probe)

    @property
    def values_per_image(self) -> int:
        """The length of an image's rows in the result of `compute_gradients`."""
        names = self._scales.keys() - self._factored_layers.keys()
        factor_count = sum(layer.in_features + layer.out_features for layer in self._factored_layers.values())
        return factor_count + sum(self.network.get_parameter(name).numel() for name in names)

    def move_to_device(self, device: torch.device) -> None:
        self.network.to(device)
        if isinstance(self._loss, nn.Module):
            self._loss.to(device)

    def sum_rows(self, gradients: Tensors, layer_inputs: Tensors, weights: Tensor, clip_norm: float) -> Tensors:
        """Return the weighted sum of the negative gradients, each clipped to `clip_norm` and divided by it.

        An image whose gradient is not finite adds nothing. Factored layers have two more entries, for `center_sums`.
        """
        input_norms = {name: rows.norm(dim=1) for name, rows in layer_inputs.items()}
        # The norm of a tiny gradient would underflow before a huge input multiplies it.
        gradients = gradients | {name: gradients[name] * norms[:, None] for name, norms in input_norms.items()}
        scales = self._scales
        norms = torch.stack([gradients[name].norm(dim=1) * scale for name, scale in scales.items()]).norm(dim=0)
        is_finite = norms.isfinite()
        rows = slice(None) if is_finite.all() else is_finite
        factors = -weights / norms.clamp(min=clip_norm)
        sums = {SUMMED_WEIGHT_NAME: weights[rows].sum(dtype=torch.float64)}
        for name, scale in scales.items():
            if name not in layer_inputs:
                sums[name] = (factors * scale)[rows] @ gradients[name][rows]
                continue
            errors = gradients[name][rows] * (factors * scale)[rows, None]
            unit_inputs = layer_inputs[name][rows] / input_norms[name][rows, None].clamp(min=1e-12)
            sums[name] = errors.T @ unit_inputs
            sums[f"{name}/errors"], sums[f"{name}/inputs"] = errors.sum(dim=0), weights[rows] @ unit_inputs
        return sums

    def center_sums(self, sums: Tensors, patient_count: float, label_count: int) -> None:
        """Remove the mean product from the head's first factored layer, in place, and restore a sensitivity of 1."""
        name = next((name for name in self._factored_layers if name.startswith("head.")), None)
        if name is None or label_count == 1:
            return
        input_sum, error_sum = sums[f"{name}/inputs"].numpy(), sums[f"{name}/errors"].numpy()
        sums[name] -= torch.tensor(compute_mean_product(input_sum, error_sum, patient_count, label_count).T)
        for name in self._scales:
            sums[name] /= get_centered_sensitivity(label_count)

    def compute_gradients(self, tensors: Tensors, inputs: Tensor, labels: Tensor) -> tuple[Tensors, Tensors]:
        """Return a row per image: each tensor's gradient, or for a factored layer that of its output; and its input."""

        def compute_loss(variables: Tensors, row: Tensor, row_labels: Tensor) -> tuple[Tensor, Tensors]:
            layer_inputs = {}

            def add_offset(name: str, _: nn.Module, arguments: tuple[Tensor, ...], output: Tensor) -> Tensor:
                layer_inputs[name] = arguments[0].flatten().clone()
                return output + variables[name]

            with ExitStack() as stack:
                for name, layer in self._factored_layers.items():
                    stack.enter_context(layer.register_forward_hook(partial(add_offset, name)))
                trained = {name: value for name, value in variables.items() if name not in self._factored_layers}
                values = tensors | trained
                values |= {attribute: values[name] for attribute, name in self._tensor_names.items() if name in values}
                logits = functional_call(self.network, values, row[None], tie_weights=False)
            logits = torch.where(row_labels == MISSING_LABEL, logits.detach(), logits)
            return self._loss(logits, row_labels.clamp(min=0)[None]).sum(), layer_inputs

        variables = {name: tensors[name] for name in self._scales}
        variables |= {
            name: torch.zeros(layer.out_features, device=inputs.device) for name, layer in self._factored_layers.items()
        }
        compute_rows = vmap(grad(compute_loss, has_aux=True), in_dims=(None, 0, 0), randomness="different")
        gradients, layer_inputs = compute_rows(variables, inputs, labels)
        return {name: rows.reshape(len(inputs), -1) for name, rows in gradients.items()}, layer_inputs

    def _perturb_tensors(self) -> Tensors:
        """A tensor that starts at zero would hide the gradients of the layers before it."""
        tensors = {name: self.network.get_parameter(name).detach() for name in self._scales}
        return {name: value + torch.randn_like(value) * self._scales[name] for name, value in tensors.items()}

    def _check_gradients(self, probe: Tensor) -> None:
        """Refuse a model that no row of `probe` would change, with either class of any label."""
        with torch.random.fork_rng():
            torch.manual_seed(0)
            tensors, zeros = self._perturb_tensors(), torch.zeros_like(self.network(probe[:1]))
            for row in torch.split(probe, 1):
                for labels in (zeros, zeros + 1, zeros + torch.eye(1, zeros.shape[1])):
                    gradients, _ = self.compute_gradients(tensors, row.clone(), labels)
                    if 0 < torch.stack([item.norm() for item in gradients.values()]).norm() < math.inf:
                        return
        raise TrainerError(
            "the loss has no finite, nonzero gradient by any trained parameter, so the model cannot learn; check for "
            "detach(), layers outside of an nn.ModuleList, or a softmax or CrossEntropyLoss over one label"
        )

    def _choose_factored_layers(self, probe: Tensor) -> None:
        """Factor each nn.Linear that gets one row per image, unless its weight is used elsewhere too."""
        layers = {
            f"{name}.weight": layer
            for name, layer in self.network.named_modules()
            if type(layer) is nn.Linear and f"{name}.weight" in self._scales
        }
        value_counts: Counter[nn.Module] = Counter()

        def count_values(layer: nn.Module, arguments: tuple[Tensor, ...]) -> None:
            value_counts[layer] += sum(argument.numel() for argument in arguments)

        with ExitStack() as stack:
            for layer in layers.values():
                stack.enter_context(layer.register_forward_pre_hook(count_values))
            labels = torch.ones_like(self.network(probe[:1]))
        with torch.random.fork_rng():
            tensors = self._perturb_tensors()
            torch.manual_seed(0)
            expected, _ = self.compute_gradients(tensors, probe[:1].clone(), labels)  # A layer may work in place.
            self._factored_layers = {
                key: item for key, item in layers.items() if value_counts[item] == item.in_features
            }
            torch.manual_seed(0)
            gradients, layer_inputs = self.compute_gradients(tensors, probe[:1].clone(), labels)
        for name, inputs in layer_inputs.items():
            if not ((gradients[name].T @ inputs).flatten() - expected[name]).norm() <= 1e-4 * expected[name].norm():
                del self._factored_layers[name]
