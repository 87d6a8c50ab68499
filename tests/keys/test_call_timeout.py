from padsum.keys.call_timeout import MAX_SLOW_TIMEOUT_S, CallTimeout


def test_long_transfer_does_not_lengthen_the_wait_for_a_hung_server():
    timeout = CallTimeout(0.0)
    timeout.record_reply("/fetch", 50.0, False, 6.0, 50.0)
    assert timeout.get_timeout("/fetch", 6.0, 50.0) == 6.0


def test_overdue_reply_lengthens_all_calls_for_a_while_and_its_own_until_it_is_fast():
    timeout = CallTimeout(0.0)
    timeout.record_reply("/draw", 7.0, True, 6.0, 7.0)
    timeout.record_reply("/stock", 0.01, False, 6.0, 8.0)
    assert timeout.get_timeout("/fetch", 6.0, 8.0) > 14.0
    assert timeout.get_timeout("/fetch", 6.0, 187.0) < 2.0 and timeout.get_timeout("/draw", 6.0, 187.0) > 14.0
    timeout.record_reply("/draw", 0.01, False, 6.0, 187.0)
    assert timeout.get_timeout("/draw", 6.0, 187.0) < 2.0


def test_timeout_is_bounded():
    timeout = CallTimeout(0.0)
    timeout.record_reply("/draw", 35.0, True, 6.0, 35.0)
    assert timeout.get_timeout("/draw", 6.0, 35.0) == MAX_SLOW_TIMEOUT_S
