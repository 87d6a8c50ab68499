import pytest

from padsum.errors import PadsumError
from padsum.learning.feature_statistic.record import (
    RECORD_NAME,
    StatisticContribution,
    StatisticRecord,
    read_contributions,
)

KEY = "default/builtin-v1"


def open_record(directory, key=KEY, job_id="1"):
    record = StatisticRecord(directory)
    record.prepare_upload(key, job_id)
    return record


def test_a_release_survives_restarts_and_covers_only_its_own_key(tmp_path):
    open_record(tmp_path).begin_upload(KEY, b"lost before Close", "1")
    record = open_record(tmp_path)
    record.begin_upload(KEY, b"plan", "1")
    for _ in range(2):  # A new leader repeats the Close.
        record.record_release(b"plan")
    for later_record in (record, open_record(tmp_path, job_id="2")):
        with pytest.raises(PadsumError, match="already contributed"):
            later_record.begin_upload(KEY, b"another plan", "1")
    assert open_record(tmp_path, "default/other").can_upload("default/other")
    assert read_contributions(tmp_path)[KEY] == StatisticContribution("1", is_released=True)


def test_only_the_last_upload_can_be_confirmed(tmp_path):
    record = open_record(tmp_path)
    record.begin_upload(KEY, b"first", "1")
    record.begin_upload(KEY, b"second", "1")
    with pytest.raises(PadsumError, match="last upload"):
        record.record_release(b"first")


@pytest.mark.parametrize(
    "content",
    [
        b"",
        b"{",
        b'{"format_version":2}',
        b'{"format_version":3,"contributions":{}}',
        b'{"format_version":1,"contributions":{},"new":1}',
    ],
)
def test_a_site_with_an_unreadable_record_keeps_it_and_does_not_contribute(tmp_path, caplog, content):
    (tmp_path / RECORD_NAME).write_bytes(content)
    assert not open_record(tmp_path).can_upload(KEY)
    assert (tmp_path / RECORD_NAME).read_bytes() == content
    assert RECORD_NAME in caplog.text


def test_a_site_that_cannot_write_its_record_does_not_contribute(tmp_path):
    assert not open_record(tmp_path / "missing").can_upload(KEY)


PADDED_KEY, OTHER_PADDED_KEY = f"{KEY}/padded-1", f"{KEY}/padded-2"


@pytest.mark.parametrize(("released_key", "other_key"), [(KEY, PADDED_KEY), (PADDED_KEY, KEY)])
def test_an_encoder_has_one_release_with_and_without_its_padded_fingerprint(tmp_path, released_key, other_key):
    (record := open_record(tmp_path, released_key)).prepare_upload(other_key, "2")
    record.begin_upload(other_key, b"first", "2")
    record.begin_upload(released_key, b"second", "1")
    with pytest.raises(PadsumError, match="last upload"):
        record.record_release(b"first")
    record.record_release(b"second")
    assert not record.can_upload(other_key) and not open_record(tmp_path, other_key).can_upload(other_key)


def test_encoders_with_other_padded_fingerprints_have_their_own_releases(tmp_path):
    (record := open_record(tmp_path, PADDED_KEY)).begin_upload(PADDED_KEY, b"plan", "1")
    record.record_release(b"plan")
    assert open_record(tmp_path, OTHER_PADDED_KEY).can_upload(OTHER_PADDED_KEY)
