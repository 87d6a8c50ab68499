"""A signed revision cannot change what the job's one account covers, even if the signer skips its own checks."""

import pytest
from msgspec.structs import replace

from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model, create_signed_model
from padsum.learning.signed_job import sign_statement
from tests.support.learning import build_contributor, build_job, upload_update

EVALUATION = {"kind": "evaluation", "rounds": 2}


def sign_revision(model, job, **fields):
    return sign_statement(replace(model.progress.signed_job.decode_statement(), revision=1, job=job, **fields), None)


def test_training_job_cannot_become_a_count_that_reads_its_train_patients_again():
    model, contributor = create_model(build_job()), build_contributor()
    upload_update(contributor, model)
    count = create_signed_model(sign_revision(model, build_job(kind="count", rounds=1)))
    with pytest.raises(JobRefusedError, match="revision=1 changes"):
        upload_update(contributor, count.replace_progress(replace(count.progress, revision=1)))
    assert not contributor.ledger.get_job_cost("test", model.job_id)


@pytest.mark.parametrize(
    ("first_fields", "changes"),
    [
        ({}, EVALUATION),
        (EVALUATION, {"include_train": True}),
        ({}, {"hospital_ids": tuple(range(20))}),
        ({}, {"dataset": "other"}),
        ({}, {"backbone": "other"}),
        ({}, {"trainer": "package:Trainer"}),
        ({}, {"privacy": PrivacySettings(hospital_level="vector")}),
    ],
)
def test_restarted_hospital_refuses_a_revision_of_the_accounted_settings(tmp_path, first_fields, changes):
    model, contributor = create_model(build_job()), build_contributor(tmp_path)
    statement = replace(model.progress.signed_job.decode_statement(), job=build_job(**first_fields))
    contributor.check_statement(sign_statement(statement, None))
    contributor.ledger.flush()
    restarted = build_contributor(tmp_path)
    with pytest.raises(JobRefusedError, match="revision=1 changes"):
        restarted.check_statement(sign_revision(model, replace(statement.job, **changes)))
    restarted.check_statement(sign_revision(model, replace(statement.job, privacy=PrivacySettings(epsilon=4))))
