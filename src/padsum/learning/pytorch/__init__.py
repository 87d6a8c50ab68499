"""Users' PyTorch modules, trained with per-patient clipping. See journal/decisions/torch-modules.md."""

from padsum.learning.pytorch.network import TorchModel

__all__ = ["TorchModel"]
