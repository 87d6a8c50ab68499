"""Release 0.4.0 wrote the summary, with `padsum verify --summarize` on the federation in its archive."""

from pathlib import Path

from padsum.audit.summaries import verify_summaries, write_summary
from tests.released.recording import extract_archive, get_archive_path


def test_released_summary_gives_the_same_result_as_a_current_one(tmp_path):
    extract_archive(get_archive_path("ac01ed3").read_bytes(), tmp_path)
    write_summary(tmp_path / "summary", tmp_path / "federation")
    verification = verify_summaries([Path(__file__).with_name("ac01ed3-summary.json.xz")])
    assert verification.promises == verify_summaries([tmp_path / "summary"]).promises
    assert verification.promises["P3"].checked_count >= 12
