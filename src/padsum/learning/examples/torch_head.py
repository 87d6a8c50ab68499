"""A plain PyTorch head. Use it as `torch:padsum.learning.examples.torch_head:create_model`."""

from torch import nn

from padsum.learning.trainer import TrainerContext


def create_model(context: TrainerContext) -> nn.Module:
    """Return a two-layer perceptron, or a linear head if the option `hidden_size` is 0."""
    hidden_size, label_count = int(context.options.get("hidden_size", 64)), len(context.label_names)
    if not hidden_size:
        return nn.Linear(context.feature_count, label_count)
    return nn.Sequential(nn.Linear(context.feature_count, hidden_size), nn.ReLU(), nn.Linear(hidden_size, label_count))
