"""A paced round spends the spare time of its interval on a full list."""

import numpy as np
import pytest

from padsum.protocol.hospital.effects import DrawPads, FetchPads
from padsum.protocol.log import RoundSaved
from padsum.protocol.round_messages import Acknowledge, Upload
from padsum.scheduling.stock import LinkStock
from tests.protocol.scripting import HOSPITAL_COUNT, Script

INTERVAL_S = 20.0
SLOW_IDS = [3, 7, 11]


def wait_for_first_save(script):
    script.run_until(lambda: script.get_bodies(RoundSaved))
    [body] = script.get_bodies(RoundSaved).values()
    script.check_saved_sums()
    return body


def test_first_round_awaits_the_uploads_of_responsive_hospitals():
    script = Script(interval_s=INTERVAL_S)
    script.delay_messages(Upload, SLOW_IDS)
    script.run_for(6)
    script.delay_messages()
    assert len(wait_for_first_save(script).participant_ids) == HOSPITAL_COUNT
    assert script.now < 7


@pytest.mark.parametrize(
    ("interval_s", "is_silent", "expected_time"), [(12.0, False, 7), (12.0, True, 4), (0.0, False, 1.5)]
)
def test_missing_uploads_take_at_most_half_of_the_interval(interval_s, is_silent, expected_time):
    script = Script(interval_s=interval_s)
    script.delay_messages(Upload, SLOW_IDS)
    script.run_until(lambda: script.leader.rounds)
    script.silent_since = dict.fromkeys(SLOW_IDS if is_silent else (), script.now)
    assert len(wait_for_first_save(script).participant_ids) == HOSPITAL_COUNT - len(SLOW_IDS)
    assert script.now == pytest.approx(expected_time, abs=1)


def test_upload_that_a_full_list_does_not_need_is_not_awaited():
    script = Script(interval_s=INTERVAL_S)
    script.delay_messages(Upload, [3])
    assert len(wait_for_first_save(script).participant_ids) == HOSPITAL_COUNT - 1
    assert script.now < 4


@pytest.mark.parametrize(("delay_s", "expected_count"), [(5, HOSPITAL_COUNT), (12, HOSPITAL_COUNT - 2)])
def test_late_acknowledgements_shorten_the_list_only_after_half_of_the_interval(delay_s, expected_count):
    script = Script(interval_s=INTERVAL_S)
    script.delay_messages(Upload, [0, 1])
    script.run_until(lambda: script.leader.rounds)
    [round_] = script.leader.rounds.values()
    script.run_for(1.2)
    # With these failures, one of the five late holders is needed for the last two uploads.
    for holder_id in range(2, round_.plan.layout.spare_count - 2):
        script.disconnect_hospital(holder_id)
    script.delay_messages(Acknowledge, range(HOSPITAL_COUNT - 5, HOSPITAL_COUNT))
    script.run_for(delay_s)
    script.delay_messages()
    assert len(wait_for_first_save(script).participant_ids) == expected_count


@pytest.mark.parametrize(("interval_s", "expected_timeout_s"), [(INTERVAL_S, 2.0), (0.0, 0.0)])
def test_key_servers_get_the_time_of_a_slow_hospital(interval_s, expected_timeout_s):
    class RecordingScript(Script):
        def _deliver_pads(self, hospital_id, request, key_ids):
            timeouts_s.add((type(request), request.min_timeout_s))
            super()._deliver_pads(hospital_id, request, key_ids)

    timeouts_s = set()
    wait_for_first_save(RecordingScript(interval_s=interval_s))
    assert timeouts_s == {(DrawPads, expected_timeout_s), (FetchPads, expected_timeout_s)}


class FailedLinksScript(Script):
    """The links of `failed_ids` report no key, as after a timeout of their key server."""

    failed_ids = frozenset()

    def read_stock(self, hospital_id, peer_ids):
        is_working = np.array([self.failed_ids.isdisjoint({hospital_id, key}) for key in peer_ids])
        return LinkStock(1e8 * is_working, 1e7 * is_working)


@pytest.mark.parametrize(("recovery_time", "expected_count"), [(121, HOSPITAL_COUNT), (999, HOSPITAL_COUNT - 2)])
def test_short_plan_awaits_failed_links_once(recovery_time, expected_count):
    script = FailedLinksScript(interval_s=60.0)
    script.run_for(110)
    script.failed_ids = frozenset({14, 15})
    script.run_for(min(recovery_time, 190) - script.now)
    script.failed_ids = frozenset()
    script.run_for(190 - script.now)
    _, _, delayed_entry, next_entry = (entry for entry in script.entries if isinstance(entry.body, RoundSaved))
    assert len(delayed_entry.body.participant_ids) == len(next_entry.body.participant_ids) == expected_count
    assert delayed_entry.wall_time < 128
    assert next_entry.wall_time < 182
