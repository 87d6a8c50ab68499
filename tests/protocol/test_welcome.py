from padsum.protocol.leader.welcome import build_welcome
from tests.protocol.scripting import Script


def test_welcome_names_as_many_saved_rounds_as_can_overlap():
    script = Script()
    script.run_until(lambda: script.state.saved_round_count == 5)
    assert script.state.update_count == 5 * script.hospital_count
    welcome = build_welcome(script.leader.sessions, 0, script.state, None, ())[-1]
    assert (*welcome.earlier_included_round_ids, welcome.included_round_id) == (3, 4, 5)
