# SIGTERM during a paced round crashed a hospital

An independent test that recorded the clients' history, by a model, saw 12 of 12 hospitals exit with code 1 and "TaskGroup is shutting
down". The cancelled uplink reported the end of its session, the daemon polled its state machine, and that started a training ahead,
whose task the cancelled group refused.

The end of a session now only wakes the main loop, which no longer runs during a shutdown. This costs nothing.
Test: `test_shutdown_starts_no_task_for_the_ended_session`.
