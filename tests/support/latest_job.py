"""The latest job of a log or a leader, for tests that run one job at a time."""


def get_job_state(state):
    return state.get_job(state.latest_job_id)


def get_job_coordinator(leader):
    return leader.get_job(leader.state.latest_job_id)
