import errno
from unittest.mock import Mock

import pytest

from padsum.key_server import plan_draw_file, plan_draws


def test_full_table_refuses_new_plans_until_one_expires(monkeypatch):
    monkeypatch.setattr(plan_draws, "MAX_PLANS_PER_SENDER", 1)
    draws = plan_draws.PlanDraws()
    assert draws.claim_links(0, b"first", [1], 25, now=0) == [1]
    draws.remove_expired(now=99)
    assert draws.claim_links(0, b"second", [1], 25, now=99) == []
    assert draws.claim_links(2, b"second", [1], 25, now=99) == [1]
    draws.remove_expired(now=100)
    assert draws.claim_links(0, b"second", [1], 25, now=100) == [1]


def start_process(directory, now=0):
    draws = plan_draws.PlanDraws()
    draws.open_file(directory, now)
    return draws


@pytest.fixture
def boot_id_path(tmp_path, monkeypatch):
    monkeypatch.setattr(plan_draw_file, "BOOT_ID_PATH", path := tmp_path / "boot_id")
    path.write_text("first boot")
    return path


@pytest.mark.parametrize("reboots", [False, True])
def test_draws_outlive_a_crash_and_an_orderly_reboot(tmp_path, boot_id_path, reboots):
    draws = start_process(tmp_path)
    assert draws.claim_links(0, b"plan", [1, 3000], 25, now=0) == [1, 3000]
    if reboots:
        draws.close_file(now=1)
        boot_id_path.write_text("second boot")
    start_process(tmp_path)
    assert start_process(tmp_path).claim_links(0, b"plan", [1, 2, 3000], 25, now=0) == [2]


@pytest.mark.parametrize("fault", ["power_loss", "damage", "full_disk"])
def test_start_with_an_incomplete_record_waits_until_earlier_plans_have_ended(
    tmp_path, boot_id_path, monkeypatch, fault
):
    start_process(tmp_path).close_file(now=0)
    draws, path = start_process(tmp_path), tmp_path / plan_draw_file.PLAN_DRAWS_FILE_NAME
    with monkeypatch.context() as patch:
        if fault == "full_disk":
            patch.setattr(plan_draw_file.os, "open", Mock(side_effect=OSError(errno.ENOSPC, "disk full")))
        assert draws.claim_links(0, b"plan", [1], 25, now=0) == [1]
    if fault == "power_loss":
        boot_id_path.write_text("second boot")
    elif fault == "damage":
        path.write_bytes(path.read_bytes()[:-3])
    start_process(tmp_path).close_file(now=40)
    draws = start_process(tmp_path)
    assert draws.claim_links(0, b"plan", [1], 25, now=59) == []
    assert draws.claim_links(0, b"later plan", [1], 25, now=60) == [1]


def test_no_plan_gets_key_while_the_file_can_be_neither_extended_nor_emptied(tmp_path):
    draws, path = start_process(tmp_path), tmp_path / plan_draw_file.PLAN_DRAWS_FILE_NAME
    path.unlink()
    path.mkdir()
    assert draws.claim_links(0, b"plan", [1], 25, now=0) == []
    path.rmdir()
    draws.remove_expired(now=1)
    assert draws.claim_links(0, b"later plan", [1], 25, now=1) == [1]
    assert start_process(tmp_path).claim_links(0, b"later plan", [1, 2], 25, now=0) == [2]


def test_file_keeps_only_a_bounded_number_of_expired_draws(tmp_path, monkeypatch):
    monkeypatch.setattr(plan_draws, "MAX_SURPLUS_RECORD_COUNT", 5)
    draws = start_process(tmp_path)
    for now in range(200):
        draws.claim_links(0, bytes([now]), [1], 1, now)
        draws.remove_expired(now)
    assert len((tmp_path / plan_draw_file.PLAN_DRAWS_FILE_NAME).read_bytes().splitlines()) < 20
    assert start_process(tmp_path).claim_links(0, bytes([197]), [1], 1, now=0) == []
