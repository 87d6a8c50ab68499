import dataclasses
from datetime import datetime, timedelta
from unittest import mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from padsum.datasets.policy import LabelPolicy, Selection, UnlistedSources
from padsum.errors import ConfigError
from padsum.learning import admission
from padsum.learning.admission import JobRefusedError
from padsum.learning.job import PrivacySettings
from padsum.learning.model import GlobalModel, create_model, create_signed_model, load_model, sign_update
from padsum.protocol.roster import Roster
from tests.support.learning import (
    NO_PRIVACY,
    advance_model,
    build_contributor,
    build_dataset,
    build_examples,
    build_job,
)
from tests.support.operators import AUTHORITY, create_operator_signer

SIGNER = create_operator_signer()


@pytest.fixture
def contributor():
    contributor = build_contributor()
    contributor.site.set_trust(AUTHORITY.certificate, Roster("test", 1, (), (), 0))
    return contributor


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"backbone": "other"}, "job.backbone='other'"),
        ({"labels": ("mass",)}, "job.labels"),
        ({"feature_count": 7}, "job.feature_count=7"),
        ({"label_policy": LabelPolicy(uncertain="positive")}, "label policy"),
        ({"trainer": "os:system"}, "job.trainer='os:system'"),
        ({"privacy": NO_PRIVACY}, "job.privacy.enabled=false"),
        ({"privacy": PrivacySettings(epsilon=9)}, "job.privacy.epsilon=9"),
        ({"privacy": PrivacySettings(delta=1e-3)}, "job.privacy.delta=0.001"),
        ({"privacy": PrivacySettings(hospital_level="off")}, 'job.privacy.hospital_level="off"'),
    ],
)
def test_mismatch_is_refused_by_name(fields, message):
    model = create_model(build_job(**fields), np.zeros(5, np.float32) if "trainer" in fields else None)
    with pytest.raises(JobRefusedError, match=message):
        build_contributor().compute(model)


def test_private_job_needs_a_patient_index():
    dataset = dataclasses.replace(build_dataset(10), train=build_examples(10))
    contributor = build_contributor(dataset=dataset, privacy=NO_PRIVACY)
    contributor.check_job(create_model(build_job(privacy=NO_PRIVACY)))
    with pytest.raises(JobRefusedError, match="no patient index"):
        contributor.check_job(create_model(build_job()))


def test_signed_job_and_its_signed_update_are_accepted(contributor):
    model = create_signed_model(create_model(build_job(), signer=SIGNER).progress.signed_job)
    contributor.check_job(load_model(model.serialize()))
    update = sign_update(model.progress, replace(model.job, rounds=80), SIGNER)
    model = advance_model(model).update_job(update)
    contributor.check_job(model)
    with pytest.raises(ConfigError, match="changed meanwhile"):
        model.update_job(update)
    with pytest.raises(JobRefusedError, match="no operator has signed"):
        contributor.check_job(model.update_job(replace(model.job, rounds=2)))


@pytest.mark.parametrize(("name", "message"), [(None, "no operator has signed"), ("coordinator-0", "not an operator")])
def test_coordinator_cannot_define_a_job(contributor, name, message):
    with pytest.raises(JobRefusedError, match=message):
        contributor.check_job(create_model(build_job(rounds=2), signer=name and create_operator_signer(name)))


@pytest.mark.parametrize(
    "changes", [{"job": build_job(rounds=2)}, {"job_id": "ab"}, {"revision": 3}, {"budget": 3.0}, {"budget": 2.0}]
)
def test_model_must_match_the_signed_job(contributor, changes):
    model = advance_model(create_model(build_job(), signer=SIGNER))
    contributor.check_job(model)
    with pytest.raises(JobRefusedError, match=f"the model's {next(iter(changes))}"):
        contributor.check_job(GlobalModel(replace(model.progress, **changes), model._arrays))


def test_changed_statement_and_changed_initial_parameters_are_refused(contributor):
    model = create_model(build_job(), signer=SIGNER)
    contributor.check_job(model)
    with pytest.raises(JobRefusedError, match="initial parameters"):
        contributor.check_job(GlobalModel(model.progress, model._arrays | {"parameters": model.parameters + 1}))
    signed_job = model.progress.signed_job
    content = msgspec.msgpack.encode(replace(signed_job.decode_statement(), job=build_job(rounds=2)))
    with pytest.raises(JobRefusedError, match="signature of operator-admin is invalid"):
        contributor.check_job(create_signed_model(replace(signed_job, content=content)))


def test_expired_certificate_continues_an_accepted_job_and_signs_no_other(contributor, monkeypatch):
    model = create_model(build_job(), signer=SIGNER)
    contributor.check_job(model)
    monkeypatch.setattr(admission, "datetime", mock.Mock(now=lambda zone: datetime.now(zone) + timedelta(days=2)))

    contributor.check_job(model := advance_model(model))

    update = sign_update(model.progress, replace(model.job, rounds=80), SIGNER)
    for refused in (create_model(build_job(), signer=SIGNER), model.update_job(update)):
        with pytest.raises(JobRefusedError, match="operator-admin, whose certificate expired"):
            contributor.check_job(refused)
    renewed = create_operator_signer(lifetime=timedelta(days=3))
    contributor.check_job(model.update_job(sign_update(model.progress, model.job, renewed)))


def test_import_of_release_0_5_0_needs_each_label_of_the_job():
    """It may be a table of columns. See journal/decisions/check-of-negatives-and-new-patients.md."""
    dataset = build_dataset(20, label_count=1)
    contributor = build_contributor(
        dataset=dataclasses.replace(dataset, selection=Selection(), importer_version="0.5.0")
    )
    contributor.check_job(create_model(build_job(1)))
    with pytest.raises(JobRefusedError, match="differs from this hospital's labels; import"):
        contributor.check_job(create_model(build_job(2)))


@pytest.mark.parametrize(
    ("unlisted_sources", "site_label_count", "job_label_count"),
    [
        (UnlistedSources(others="labels", assessed_labels="all"), 2, 1),
        (UnlistedSources(others="labels", assessed_labels="all"), 1, 2),
        pytest.param(
            None,
            2,
            1,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.RaisesExc(JobRefusedError, match="differs from this hospital's labels"),
                reason="An import of 0.5.0 with a further label is refused",
            ),
        ),
    ],
)
def test_finding_of_one_patient_decides_no_refusal_of_a_training_job(
    unlisted_sources, site_label_count, job_label_count
):
    dataset = dataclasses.replace(
        build_dataset(20, label_count=site_label_count),
        selection=Selection(unlisted_sources=unlisted_sources),
        importer_version="0.5.0",
    )
    contributor, model = build_contributor(dataset=dataset), create_model(build_job(job_label_count))
    for _ in range(3):
        contribution = contributor.compute(model)
        assert contribution.error is None
        model = advance_model(model)
