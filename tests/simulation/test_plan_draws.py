from tests.simulation.keys import KeyClient
from tests.simulation.test_sequences import create_simulations, run_until_healthy


def test_hospital_names_the_plan_of_its_upload_in_each_draw(monkeypatch):
    """A key server serves any number of draws without `plan_hash`, so a resumed memory snapshot could upload twice."""

    def record_draw(self, round_id, *arguments, plan_hash, **options):
        draws.add((self._hospital_id, round_id, plan_hash))
        return draw_pads(self, round_id, *arguments, plan_hash=plan_hash, **options)

    draw_pads, draws = KeyClient.draw_pads, set()
    monkeypatch.setattr(KeyClient, "draw_pads", record_draw)
    (simulation := create_simulations("striped", 1)[0]).run(run_until_healthy)
    expected_draws = {
        (hospital_id, round_id, upload["manifest"][0])
        for round_id, round_ in simulation.checker.rounds.items()
        for hospital_id, upload in round_.uploads.items()
    }
    assert expected_draws and expected_draws <= draws
