"""A history in summaries. test_violations.py also checks each of its violations in this form."""

import subprocess
import sys

import pytest
from msgspec.structs import replace

from padsum import events
from padsum.audit.summaries import verify_summaries, write_summary
from padsum.errors import ConfigError
from tests.audit.histories import create_key_id


def test_summaries_of_a_correct_history_show_as_much_as_the_whole(history):
    whole, merged = history.verify(), history.verify_summaries()
    assert merged.get_failure_reason() is None
    for promise, result in whole.promises.items():
        assert replace(merged.promises[promise], limits=()) == replace(result, limits=())


def test_omitted_summary_is_noticed(history):
    history.write()
    paths = history.write_summaries()
    for omitted_path in paths:
        verification = verify_summaries([path for path in paths if path != omitted_path])
        if omitted_path.name.startswith("coordinator"):
            assert "only 2 of 3 replicas" in str(verification.promises["P3"].limits)
        else:
            assert verification.get_failure_reason()


def test_key_that_no_server_delivered_is_missing_evidence(history):
    log = history.events["key-server-0"]
    index = next(index for index, event in enumerate(log) if isinstance(event, events.KeysDelivered))
    log[index] = replace(log[index], key_ids=(bytes(16), *log[index].key_ids[1:]))
    history.write()
    [gap] = history.verify_summaries().gaps
    assert "hospital-0's mask in round_id=1 are not exactly those delivered" in gap


def test_key_id_that_servers_on_two_machines_have_delivered_is_a_violation(history):
    log = history.events["key-server-0"]
    history.events["key-server-0"] = [event for event in log if event.round_id < 3]
    history.events["key-server-1"] = [event for event in log if event.round_id >= 3]
    # The two links share no hospital's machine.
    history.replace_key_id(create_key_id(3, 2, 5), create_key_id(1, 0, 1), list(history.events))
    history.write()
    [violation] = history.verify_summaries().violations
    assert violation.startswith("P2: 1 key IDs were delivered twice")


def test_node_in_two_summaries_is_missing_evidence(history, tmp_path):
    history.write()
    paths = history.write_summaries()
    write_summary(tmp_path / "copy", tmp_path / "history" / "key-server-0")
    verification = verify_summaries([*paths, tmp_path / "copy"])
    assert "key-server-0 are split" in verification.gaps[0] and not verification.violations


@pytest.mark.parametrize("content", [b"", b"{}", None])
def test_other_file_is_refused(tmp_path, content):
    if content is not None:
        (tmp_path / "file").write_bytes(content)
    with pytest.raises(ConfigError, match="is not the output of"):
        verify_summaries([tmp_path / "file"])


def test_command_summarizes_and_merges(history, tmp_path):
    history.write()
    command = [sys.executable, "-m", "padsum", "verify"]
    subprocess.run([*command, "--summarize", tmp_path / "summary", tmp_path], check=True)
    result = subprocess.run([*command, "--merge", tmp_path / "summary"], check=True, capture_output=True, text=True)
    assert result.stdout.endswith("\nNo violation.\n")
