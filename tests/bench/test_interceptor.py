import pytest

from padsum.bench import interceptor as interceptor_module
from padsum.bench.interceptor import Interceptor
from padsum.bench.scenario import Dropout, Scenario
from padsum.masking.id_sets import pack_ids
from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.protocol import messages, round_messages
from padsum.protocol.assignments import MemberAssignment
from padsum.protocol.log import Entry, RoundClosed
from padsum.protocol.plan import RoundPlan
from padsum.transport.connection import ConnectionClosedError
from padsum.transport.tls import Address, Identity
from tests.support.waiting import wait_until_async

HOSPITAL_ID = 0
STEP_NAMES = [
    "open",
    "upload",
    "other manifest",
    "own manifest",
    "acknowledge",
    "close",
    "confirm",
    "unmask",
    "response",
]


def build_round(round_id, holder_ids=(0, 1)):
    """Return the messages of a round as (name, whether the hospital sends it, message)."""
    layout = Layout("striped", (0, 1), holder_ids)
    plan = RoundPlan(round_id, 1, 1, b"", Task("task", 1, 1), Policy(1, 11), layout, b"", 25.0)
    own, other = (round_messages.Manifests(round_id, (sender_id,), ((),), (b"",), b"", b"") for sender_id in (0, 1))
    entry = Entry(1, b"", 1, 0, 0.0, RoundClosed(round_id, b"", (0, 1), b""))
    steps = [
        (False, round_messages.Open(plan, MemberAssignment(b""))),
        (True, round_messages.Upload(round_id, own, b"")),
        (False, other),
        (False, own),
        (True, round_messages.Acknowledge(round_id, pack_ids([1]), (), ())),
        (False, round_messages.Close(round_id, entry)),
        (True, round_messages.Confirm(round_id, b"", True)),
        (False, round_messages.Unmask(round_id, {})),
        (True, round_messages.Response(round_id, b"")),
    ]
    return [(name, *step) for name, step in zip(STEP_NAMES, steps, strict=True)]


class FakeChannel:
    is_aborted = False

    def abort(self):
        self.is_aborted = True


class Hospital:
    def __init__(self, dropped_round_id=None, count=2, **rule):
        self.dropouts = []
        self.ready_count = 0
        self.channel = FakeChannel()
        scenario = Scenario(dropouts=(Dropout(count=count, **rule),))
        self.interceptor = Interceptor(
            scenario, HOSPITAL_ID, self._connect, self._count_ready, self.dropouts.append, dropped_round_id
        )

    async def _connect(self, *_):
        return self.channel

    def _count_ready(self):
        self.ready_count += 1

    async def connect(self):
        return await self.interceptor.connect(Address("127.0.0.1", 1), None, Identity("coordinator", "0"))

    def run_steps(self, steps):
        """Return the names of the steps that passed, and the name of the step at which the dropout applied."""
        passed_names, dropout_name = [], None
        for name, is_outgoing, message in steps:
            apply_filter = self.interceptor.filter_outgoing if is_outgoing else self.interceptor.filter_incoming
            if apply_filter(messages.encode_message(message)):
                passed_names.append(name)
            dropout_name = dropout_name or (name if self.dropouts else None)
        return passed_names, dropout_name


@pytest.mark.parametrize(
    ("phase", "first_withheld_name"),
    [
        ("before_key_fetch", "open"),
        ("after_key_fetch", "upload"),
        ("after_upload", "own manifest"),
        ("during_unmask", "confirm"),
        ("after_confirm", "response"),
    ],
)
async def test_dropout_is_exact_and_final_for_its_round(phase, first_withheld_name):
    hospital = Hospital(phase=phase, action="pause")
    expected_names = STEP_NAMES[: STEP_NAMES.index(first_withheld_name)]
    assert hospital.run_steps(build_round(7)) == (expected_names, first_withheld_name)
    assert hospital.run_steps(build_round(7))[0] == []
    assert [(dropout.round_id, dropout.phase) for dropout in hospital.dropouts] == [(7, phase)]
    assert hospital.interceptor.filter_incoming(messages.encode_message(round_messages.Abandon(7, "0")))


async def test_restarted_hospital_stays_out_of_its_dropped_round_only():
    hospital = Hospital(dropped_round_id=7, count=0)
    assert hospital.run_steps(build_round(7)) == ([], None)
    assert hospital.run_steps(build_round(8)) == (STEP_NAMES, None)


async def test_hospital_without_pads_drops_out_too(monkeypatch):
    monkeypatch.setattr(interceptor_module, "UPLOAD_DELIVERY_S", 0.0)
    steps = [step for step in build_round(7, holder_ids=(1,)) if step[0] in ("open", "upload", "close")]
    assert Hospital(phase="during_unmask").run_steps(steps) == (["open", "upload"], "close")
    hospital = Hospital(phase="after_upload")
    assert hospital.run_steps(steps[:2]) == (["open", "upload"], None)
    await wait_until_async(lambda: hospital.dropouts)
    assert len(hospital.dropouts) == 1


async def test_disconnect_resets_and_refuses_connections():
    hospital = Hospital(phase="before_key_fetch", duration_s=3600)
    channel = await hospital.connect()
    hospital.run_steps(build_round(7))
    assert hospital.channel.is_aborted
    with pytest.raises(ConnectionClosedError):
        await channel.receive()
    with pytest.raises(ConnectionClosedError, match="refused"):
        await hospital.connect()


async def test_readiness_is_reported_once():
    hospital = Hospital()
    for is_ready, expected_count in ((False, 0), (True, 1), (True, 1)):
        assert hospital.interceptor.filter_outgoing(messages.encode_message(messages.Status("0", 0, b"", is_ready)))
        assert hospital.ready_count == expected_count


async def test_dropout_applies_although_a_later_round_has_opened():
    hospital = Hospital(phase="during_unmask", action="pause")
    first_steps, second_steps = build_round(7), build_round(8)
    hospital.run_steps(first_steps[:5] + second_steps[:5] + first_steps[5:] + second_steps[5:])
    assert [dropout.round_id for dropout in hospital.dropouts] == [7, 8]
