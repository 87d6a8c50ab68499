"""Finds, in what a job's subscribers report, the feature statistic that the coordinators have lost."""

from collections import Counter
from collections.abc import Collection, Mapping, Set

from padsum.masking.policy import Policy
from padsum.protocol.leader.subscriptions import Subscriptions
from padsum.protocol.releases import Release


def find_site_statistic(subscriptions: Subscriptions, policy: Policy) -> bytes | None:
    """Return the exported statistic that more sites have sent than may collude, so that an honest one has stored it."""
    copies = Counter(filter(None, (item.get_statistic_parts() for item in subscriptions.by_hospital.values())))
    return next((b"".join(parts) for parts, count in copies.most_common(1) if count > policy.collusion_threshold), None)


def find_repeatable_release(subscriptions: Subscriptions, policy: Policy) -> Release | None:
    """Return a closed release whose listed sites all have their upload, and accept a plan under `policy`."""
    reports = _collect_reports(subscriptions)
    for release in dict.fromkeys(item for item in reports.values() if item.is_closed):
        is_permitted = all(key in reports and reports[key].permits_repeat(release) for key in release.participant_ids)
        has_policy = policy.collusion_threshold >= release.policy.collusion_threshold
        if is_permitted and has_policy and len(release.participant_ids) >= policy.min_participants:
            return release
    return None


def has_lost_release(subscriptions: Subscriptions, cohorts: Collection[Set[int]]) -> bool:
    """Return whether further reports may yet restore the statistic, in this job or in one with any of `cohorts`."""
    return any(item.statistic_parts for item in subscriptions.by_hospital.values()) or any(
        item.is_closed and set(item.participant_ids) <= cohort_ids
        for item in set(_collect_reports(subscriptions).values())
        for cohort_ids in (subscriptions.cohort_ids, *cohorts)
    )


def _collect_reports(subscriptions: Subscriptions) -> Mapping[int, Release]:
    statuses = ((key, item.status) for key, item in subscriptions.by_hospital.items())
    return {key: status.release for key, status in statuses if status is not None and status.release}
