"""The device on which PyTorch computes, if a site permits another than the CPU. See journal/decisions/gpu.md."""

import os
import re
from typing import TYPE_CHECKING, Final

from padsum.errors import ConfigError

if TYPE_CHECKING:
    import torch

CPU: Final = "cpu"


def check_device_name(key: str, name: str) -> None:
    if not re.fullmatch(r"cpu|cuda(:(0|[1-9][0-9]?))?", name):
        raise ConfigError(f"{key}={name!r} must be cpu, cuda or cuda:INDEX")


def open_device(name: str) -> "torch.device":
    """For a GPU, this process then uses only deterministic kernels, and no TF32, whose 10 bits would change results."""
    import torch

    device = torch.device(name)
    if name != CPU:
        os.environ.setdefault("CUBLAS_WORKSPACE_CONFIG", ":4096:8")
        if (device.index or 0) >= (gpu_count := torch.cuda.device_count()):
            raise ConfigError(f"device={name!r} is unavailable: PyTorch {torch.__version__} finds {gpu_count} GPUs")
        torch.backends.cuda.matmul.allow_tf32 = torch.backends.cudnn.allow_tf32 = False
        torch.backends.cudnn.benchmark = False
        torch.use_deterministic_algorithms(True)
    return device
