"""A hospital that lacks many models gets a bounded amount of them at a time."""

import pytest

from padsum.protocol import log
from padsum.protocol.messages import JobAccepted, ModelSnapshot
from tests.protocol.jobs import JobScript

LARGE_MODEL_BYTES = 400 * 2**20
LARGE_IDS = ["a", "b", "c"]


def start_download(small_model_bytes=0):
    """Hospital 0 has subscribed to the large jobs and then to job "d", and has received no model yet."""
    script = JobScript()
    script.run_for(1)
    script.delay_messages((ModelSnapshot, JobAccepted), [0])
    for job_id, model_bytes in (dict.fromkeys(LARGE_IDS, LARGE_MODEL_BYTES) | {"d": small_model_bytes}).items():
        model, summary = script.model_type(job_id=job_id), log.JobSummary(model_bytes=model_bytes)
        script.commit_change(log.JobChanged("running", model.digest, True, job_id, summary), model)
    script.run_for(1)
    return script


def list_downloading_ids(script):
    return [item.job_id for item in script.get_in_transit(0, ModelSnapshot)]


def run_until_subscribed(script, job_ids):
    script.delay_messages()
    script.run_until(lambda: all(map(script.hospitals[0].is_subscribed, job_ids)))


@pytest.mark.parametrize("small_model_bytes", [0, LARGE_MODEL_BYTES // 3])
def test_large_models_go_one_by_one_and_a_smaller_one_does_not_wait(small_model_bytes):
    script = start_download(small_model_bytes)
    assert list_downloading_ids(script) == ["a", "d"]
    run_until_subscribed(script, LARGE_IDS)


@pytest.mark.parametrize("event", ["refusal", "stop", "reconnection"])
def test_download_that_never_completes_frees_the_window(event):
    script = start_download()
    if event == "refusal":
        script.set_abstention(0, "refused", "a")
    elif event == "stop":
        script.stop_job("a")
    else:
        script.disconnect_hospital(0)
        script.connect_hospital(0)
    run_until_subscribed(script, LARGE_IDS[1:])
