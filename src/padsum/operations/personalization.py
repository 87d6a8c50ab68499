"""At a hospital: adapts a stored model to the site's own data set. Nothing leaves the site."""

from msgspec.structs import replace

from padsum.config.nodes import HospitalConfig
from padsum.config.site import get_dataset_directories, read_site_settings
from padsum.datasets.dataset import Dataset, load_dataset
from padsum.datasets.label_alignment import align_labels, declare_own_labels
from padsum.errors import ConfigError
from padsum.formatting import replace_control_characters
from padsum.learning.admission import check_compatibility, check_negatives
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.head import BuiltinHead
from padsum.learning.job import PrivacySettings
from padsum.learning.model import load_model
from padsum.learning.personalization import Personalization, personalize_weights
from padsum.learning.scoring import compute_mean_auc
from padsum.learning.weights import get_tested_weights
from padsum.operations.results import find_job_number
from padsum.operations.site_results import SiteResults


async def personalize_job(config: HospitalConfig, job_reference: str | None) -> tuple[Personalization, Dataset]:
    if not (directories := get_dataset_directories(config, read_site_settings(config.bundle_directory))):
        raise ConfigError(f"{config.name} has no data set: learning.data is not set")
    source = SiteResults(config)
    model = load_model((await source.get_model(job_number=await find_job_number(source, job_reference))).model)
    if model.job.dataset not in directories:
        raise ConfigError(f"{config.name} has no data set for job.dataset={model.job.dataset!r}")
    dataset = declare_own_labels(load_dataset(directories[model.job.dataset]))
    # The labels must mean what the job's do. The site's limits do not apply, since nothing leaves it.
    job = replace(model.job, subgroups=(), privacy=PrivacySettings(enabled=False))
    check_compatibility(job, job.privacy, (job.trainer,), dataset, None)
    check_negatives(model.progress, dataset)
    dataset = align_labels(dataset, model.job.labels)
    return personalize_weights(get_tested_weights(model), dataset), dataset


def format_test_aucs(result: Personalization, dataset: Dataset) -> str:
    """Return a table of the three models' AUCs on the test split, which none of them was fitted on."""
    test, head = dataset.test, BuiltinHead(result.federated.job)
    models = result.federated, result.local, result.adapted
    columns = [compute_exact_auc(head.compute_logits(item.parameters, test.features), test.labels) for item in models]
    rows = [*zip(zip(*columns, strict=True), (test.labels == 1).sum(axis=0), dataset.label_names, strict=True)]
    if len(rows) > 1:
        rows.append((tuple(map(compute_mean_auc, columns)), "", "(mean)"))
    lines = [f"AUC on the site's {len(test)} test images", "Federated      Local    Adapted  Positives  Label"]
    for aucs, positive_count, label in rows:
        cells = ["undefined" if auc is None else f"{auc:9.3f}" for auc in aucs]
        lines.append("  ".join([*cells, f"{positive_count:9}", replace_control_characters(label)]))
    return "\n".join(lines)
