from padsum.coordinator.status import HospitalStatus
from padsum.coordinator.status_text import describe_dead_links, describe_hospital_problems
from padsum.scheduling.decisions import LinkStatus


def test_hospitals_with_the_same_problem_share_a_line():
    refusing = [HospitalStatus(index, f"hospital-{index}", "idle", None, "wrong labels") for index in range(2, 5)]
    others = [HospitalStatus(0, "North", "disconnected", None, ""), HospitalStatus(1, "hospital-1", "ready", 3, "")]
    assert list(describe_hospital_problems(others + refusing)) == [
        "hospitals 2, 3, 4 are idle: wrong labels",
        "hospital 0 (North) is disconnected",
    ]
    assert list(describe_hospital_problems(refusing)) == ["all 3 hospitals are idle: wrong labels"]


def test_only_a_link_without_stock_and_rate_is_dead():
    links = [LinkStatus((0, 1), 0, 0.0, 0.0), LinkStatus((0, 2), 500, 0.0, 0.0), LinkStatus((1, 2), 0, 10.0, 0.0)]
    assert list(describe_dead_links(links)) == ["links without key or supply: 0-1"]
    assert list(describe_dead_links(links[1:])) == []
