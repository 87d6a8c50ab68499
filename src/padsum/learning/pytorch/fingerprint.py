"""Compares a module's frozen tensors, outputs and loss between machines, whose rounding can differ."""

import copy
import math
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Any, Final

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn import functional
from torch.utils import _pytree as pytree
from torch.utils._python_dispatch import TorchDispatchMode

from padsum.learning.job import TensorLayout
from padsum.learning.pytorch.network import CENTER_NAME, Network
from padsum.learning.trainer import TrainerError

_PROJECTION_COUNT: Final = 4
# About the smallest relative change of one tensor that is detected. Rounding changes a float32 value by 1e-7.
_TOLERANCE: Final = 1e-4
_ENCODER_TOLERANCE: Final = 0.01  # A tenth of the rounding in `get_statistic_key`.
_OUTPUT_TOLERANCE: Final = 1e-3  # Rounding errors grow with the number of layers.
# This relative change of the inputs moves the outputs at least as far as another instruction set's rounding does.
_INPUT_PERTURBATION: Final = 1e-6
_LOSS_ROW_COUNT: Final = 32
_MAX_LOSS_LOGIT: Final = 4.0
# The resolution and the range of values of each image for an encoder. Uniform noise would not tell encoders apart that
# differ in how they rescale an image, although their centers differ.
_IMAGE_STYLES: Final = ((2, 0.6, 0.9), (4, 0.0, 0.4), (8, 0.4, 1.0), (32, 0.1, 0.6), (128, 0.2, 1.0))
# Those images have no black pixel, unlike an X-ray's padding and background.
_BLACK_BORDER_SHARE: Final = 0.15


class _OperandRecorder(TorchDispatchMode):  # type: ignore[misc, unused-ignore]
    """Collects the operands that are neither among `known_tensors` nor the result of an earlier operator."""

    def __init__(self, known_tensors: Iterable[Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call, unused-ignore]
        self.external_tensors: list[Tensor] = []
        self.read_addresses: set[int] = set()
        # Holding the tensors keeps their addresses from being reused.
        self._known_tensors = {_get_address(tensor): tensor for tensor in known_tensors}

    def __torch_dispatch__(self, operator: Any, _: object, arguments: Any = (), options: Any = None) -> Any:
        self.read_addresses.update(_index_tensors((arguments, options)))
        operands = self._add_tensors((arguments, options))
        # PyTorch's own layers convert Python numbers, and may do so differently in another version.
        is_conversion = operator is torch.ops.aten.lift_fresh.default
        self.external_tensors += [item.clone() for item in operands if item.ndim or not is_conversion]
        result = operator(*arguments, **options or {})
        self._add_tensors(result)
        return result

    def _add_tensors(self, values: object) -> list[Tensor]:
        tensors = _index_tensors(values)
        new_tensors = {address: item for address, item in tensors.items() if address not in self._known_tensors}
        self._known_tensors |= new_tensors
        return list(new_tensors.values())


def list_tensors(*modules: nn.Module | None) -> dict[str, Tensor]:
    """Return the modules' tensors by name, also those in containers."""
    return dict(_iterate_tensors("", [item for item in modules if item is not None], set()))


def compute_fingerprint(network: Network, tensors: Mapping[str, Tensor], probe: Tensor) -> tuple[float, ...]:
    """Return projections of the frozen tensors on random signs, or () without any.

    They are the untrained ones of `tensors`, and any other that `network` reads for `probe`, such as a global variable.
    """
    recorder = _OperandRecorder([*tensors.values(), network.center, *(inputs := [probe.clone(), probe.clone()])])
    with torch.no_grad(), torch.random.fork_rng(), recorder:
        network(network.run_stem(inputs[0]))
        with network.use_evaluation_mode():
            network(network.run_stem(inputs[1]))
    # The hooks of `weight_norm` and `spectral_norm` keep a result or a view of trained tensors as an attribute.
    # They replace it in each call, so unlike a buffer that was computed once, it is never read.
    trained_addresses = {_get_address(item) for item in network.parameters() if item.requires_grad}
    frozen_tensors = {
        name: item
        for name, item in tensors.items()
        if (item.is_leaf or _get_address(item) in recorder.read_addresses)
        and _get_address(item) not in trained_addresses
    }
    frozen_tensors |= {f"external.{index}": item for index, item in enumerate(recorder.external_tensors)}
    projections = [_project_tensor(name, tensor) for name, tensor in frozen_tensors.items()]
    return tuple(np.round(np.sum(projections, axis=0), 7).tolist()) if projections else ()


def check_fingerprint(fingerprint: tuple[float, ...], expected: tuple[float, ...]) -> None:
    if not _is_close(fingerprint, expected, _TOLERANCE):
        raise TrainerError(
            "the model's frozen tensors differ from those with which the job was started; load the same checkpoint "
            "everywhere, and create random layers inside the factory, where padsum has seeded PyTorch"
        )


def compute_encoder_fingerprint(network: Network, probe: Tensor, *, is_padded: bool = False) -> tuple[float, ...]:
    """Return projections of the unit features of images made from `probe`, under the network's current tensors."""
    images = list(map(_pad_image, _create_images(probe))) if is_padded else _create_images(probe)
    with torch.no_grad(), torch.random.fork_rng(), network.use_evaluation_mode():
        torch.manual_seed(0)  # A layer may be random in evaluation mode too.
        rows = [network.compute_unit_features(network.run_stem(image)) for image in images]
    return _project_rows("features", rows)


def check_encoder_fingerprint(fingerprint: tuple[float, ...], expected: tuple[float, ...]) -> None:
    if not _is_close(fingerprint, expected, _ENCODER_TOLERANCE):
        raise TrainerError(f"the encoder's outputs have the fingerprint {fingerprint}, but the job names {expected}")


def compute_output_fingerprint(network: Network, layouts: Iterable[TensorLayout], probe: Tensor) -> tuple[float, ...]:
    """Return projections of the logits for `probe`, with fixed pseudorandom values in the tensors of `layouts`.

    The initial values would not do: a layer that starts at zero hides all code before it.
    """
    names, state = {layout.name for layout in layouts}, network.state_dict()
    saved_tensors = {name: tensor.clone() for name, tensor in state.items() if name in names}
    drawn_tensors = {}
    for name, tensor in saved_tensors.items():
        # Rows of about unit norm keep each layer's outputs at the scale of its inputs.
        input_count = tensor.numel() if name == CENTER_NAME else math.prod(tensor.shape[1:])
        drawn_tensors[name] = _draw_uniform(name, tensor.shape) * math.sqrt(3 / max(input_count, 1))
    inputs = _create_inputs(probe)
    network.load_state_dict(drawn_tensors, strict=False)
    try:
        fingerprint = _project_logits(network, inputs)
        perturbed_inputs = [row * (1 + _INPUT_PERTURBATION * _draw_uniform("inputs", row.shape)) for row in inputs]
        if not _is_close(_project_logits(network, perturbed_inputs), fingerprint, _OUTPUT_TOLERANCE / 100):
            # The layers amplify rounding errors. Some modules cannot be copied, or compute only in float32.
            with suppress(Exception):
                return _project_logits(copy.deepcopy(network).double(), _create_inputs(probe.double()))
        return fingerprint
    finally:
        network.load_state_dict(saved_tensors, strict=False)


def check_output_fingerprint(fingerprint: tuple[float, ...], expected: tuple[float, ...]) -> None:
    if not _is_close(fingerprint, expected, _OUTPUT_TOLERANCE):
        raise TrainerError(
            "the module computes other outputs from the same tensors than the one with which the job was started; "
            "install the same version of its code everywhere, and use the same trainer_options"
        )


def compute_loss_fingerprint(loss: Callable[[Tensor, Tensor], Tensor], label_count: int) -> tuple[float, ...]:
    """Return projections of the loss's gradients by fixed logits. That covers its tensors and its Python numbers."""
    shape = _LOSS_ROW_COUNT, 1, label_count
    all_logits, all_targets = _MAX_LOSS_LOGIT * _draw_uniform("logits", shape), _draw_uniform("targets", shape) > 0
    compute_gradient = torch.func.grad(lambda logits, targets: loss(logits, targets.float()).sum())

    def project_gradients(all_scores: Tensor) -> tuple[float, ...]:
        with torch.random.fork_rng():
            torch.manual_seed(0)
            return _project_rows("loss", list(map(compute_gradient, all_scores, all_targets)))

    try:
        return project_gradients(all_logits)
    except (RuntimeError, ValueError):  # A loss such as BCELoss takes only probabilities.
        return project_gradients(all_logits.sigmoid())


def check_loss_fingerprint(fingerprint: tuple[float, ...], expected: tuple[float, ...]) -> None:
    if not _is_close(fingerprint, expected, _TOLERANCE):
        raise TrainerError(
            "the model's loss differs from that with which this private job was started; it must be the same "
            "everywhere, so give a value such as pos_weight in trainer_options, not from the site's records"
        )


def _is_close(fingerprint: tuple[float, ...], expected: tuple[float, ...], tolerance: float) -> bool:
    return len(fingerprint) == len(expected) and np.allclose(fingerprint, expected, rtol=0, atol=tolerance)


def _project_logits(network: Network, inputs: list[Tensor]) -> tuple[float, ...]:
    with torch.no_grad(), torch.random.fork_rng(), network.use_evaluation_mode():
        torch.manual_seed(0)
        return _project_rows("logits", [network(network.run_stem(row)) for row in inputs])


def _create_inputs(probe: Tensor) -> list[Tensor]:
    return _create_images(probe) if probe.ndim > 2 else list(torch.split(2 * probe - 1, 1))


def _create_images(probe: Tensor) -> list[Tensor]:
    """Return a batch of one image for each row of `probe`."""
    return [
        low + (high - low) * functional.interpolate(noise[None, :, :size, :size], noise.shape[1:], mode="bilinear")
        for noise, (size, low, high) in zip(probe, _IMAGE_STYLES, strict=True)
    ]


def _pad_image(image: Tensor) -> Tensor:
    """Return `image` with its border set to black."""
    padded, width = torch.zeros_like(image), math.ceil(image.shape[-1] * _BLACK_BORDER_SHARE)
    padded[..., width:-width, width:-width] = image[..., width:-width, width:-width]
    return padded


def _draw_uniform(name: str, shape: tuple[int, ...]) -> Tensor:
    """Return values in [-1, 1) that depend only on the arguments, also in other versions of NumPy and PyTorch."""
    words = np.random.PCG64(zlib.crc32(name.encode())).random_raw(math.prod(shape))
    return torch.tensor((words >> np.uint64(40)) / 2**23 - 1, dtype=torch.float32).view(shape)


def _project_rows(name: str, rows: list[Tensor]) -> tuple[float, ...]:
    return tuple(np.round(_project_tensor(name, torch.cat(rows)), 7).tolist())


def _index_tensors(values: object) -> dict[int, Tensor]:
    return {_get_address(item): item for item in pytree.tree_leaves(values) if isinstance(item, Tensor)}


def _get_address(tensor: Tensor) -> int:
    """Views of one tensor have the same address."""
    return int(tensor.untyped_storage().data_ptr()) if tensor.layout == torch.strided else id(tensor)


def _iterate_tensors(name: str, value: object, visited_ids: set[int]) -> Iterator[tuple[str, Tensor]]:
    """A module's parameters, buffers and layers are in dictionaries among its attributes."""
    if not isinstance(value, Tensor | nn.Module | dict | list | tuple) or id(value) in visited_ids:
        return
    visited_ids.add(id(value))
    if isinstance(value, Tensor):
        yield name, value
        return
    members = vars(value) if isinstance(value, nn.Module) else value
    for key, member in members.items() if isinstance(members, dict) else enumerate(members):
        yield from _iterate_tensors(f"{name}.{key}", member, visited_ids)


def _project_tensor(name: str, tensor: Tensor) -> NDArray[np.float64]:
    """The logarithm of the norm keeps a large tensor from hiding a small one. An attention mask has infinite values."""
    values = np.nan_to_num(tensor.detach().to_dense().real.double().numpy().ravel(), posinf=1.0, neginf=-1.0)
    # NumPy guarantees the raw stream of a seeded PCG64 across its versions.
    bits = np.random.PCG64(zlib.crc32(name.encode())).random_raw(-(-len(values) // 8)).astype("<u8").view(np.uint8)
    signs = (1.0 - 2.0 * (bits[: len(values)] >> index & 1) for index in range(_PROJECTION_COUNT))
    norm = float(np.linalg.norm(values))
    scale = math.log1p(norm) / norm if norm else 0.0
    return np.array([values @ item * scale for item in signs])
