from padsum.key_server import plan_draws


def test_full_table_refuses_new_plans_until_one_expires(monkeypatch):
    monkeypatch.setattr(plan_draws, "MAX_PLANS_PER_SENDER", 1)
    draws = plan_draws.PlanDraws()
    assert draws.claim_links(0, b"first", [1], 25, now=0) == [1]
    draws.remove_expired(now=99)
    assert draws.claim_links(0, b"second", [1], 25, now=99) == []
    assert draws.claim_links(2, b"second", [1], 25, now=99) == [1]
    draws.remove_expired(now=100)
    assert draws.claim_links(0, b"second", [1], 25, now=100) == [1]
