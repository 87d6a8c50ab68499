"""Imports of patients with stable IDs."""

import numpy as np

from padsum import api
from tests.support.learning import FEATURE_COUNT

BACKBONE = "embeddings:test"


def create_bundle(directory):
    directory.mkdir()
    (directory / "request.pem").touch()
    return directory


def write_export(path, patient_numbers, id_format="mrn-{}"):
    """Write two images per patient, which are the same in every export."""
    features = np.concatenate(
        [np.random.default_rng(number).standard_normal((2, FEATURE_COUNT)) for number in patient_numbers]
    )
    patient_ids = np.repeat([id_format.format(number) for number in patient_numbers], 2)
    np.savez(path, embeddings=features, labels=(features[:, 0] > 0).astype(int), patient_ids=patient_ids)
    return path


def import_patients(directory, patient_numbers, bundle_directory, id_format="mrn-{}", **options):
    """With `bundle_directory=None`, the IDs are not declared stable."""
    source = write_export(directory.with_suffix(".npz"), patient_numbers, id_format)
    return api.import_data(source, directory, backbone=BACKBONE, stable_patient_ids=bundle_directory, **options)


def collect_hashes(dataset):
    return {value for examples in dataset.splits.values() for value in examples.patient_hashes.tolist()}
