import pytest

from padsum.learning.trainer import TrainerContext, TrainerError

torch = pytest.importorskip("torch")

from padsum.learning.pytorch.trainer import ModuleTrainer  # noqa: E402


class GatedHead(torch.nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function, self.gate, self.linear = function, torch.nn.Parameter(torch.zeros(1)), torch.nn.Linear(24, 1)

    def forward(self, rows):
        return self.linear(rows + self.gate * self.function(rows))


@pytest.mark.parametrize(
    ("function", "message"),
    [(lambda rows: rows - rows.mean(0), "mixes the records"), (torch.nn.functional.dropout, "random in evaluation")],
)
def test_defect_behind_a_gate_of_zero_is_refused(function, message):
    with pytest.raises(TrainerError, match=message):
        ModuleTrainer(lambda _: GatedHead(function), TrainerContext(24, ("mass",)))


def test_checks_leave_the_parameters_and_modes_unchanged():
    head = GatedHead(torch.nn.Dropout())
    ModuleTrainer(lambda _: head, TrainerContext(24, ("mass",)))
    assert head.gate.item() == 0 and head.function.training
