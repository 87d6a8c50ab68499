# A site whose Flower client had other tensors than the job was not refused

An independent test of the clients, by a model, gave three of 12 sites another version of the client. With other sizes they spent their budget on noise, and with the
same arrays in another order their updates were added to the wrong tensors. The status was healthy. Only a module's tensors were compared with the job's.

A Flower client's arrays must now have the job's positions and shapes, and any plug-in at a hospital the job's parameter count, or it fails to load, before any budget
is reserved. Arrays of equal shape in another order cannot be recognized, because Flower passes no names. The cost is one more call of `get_initial_parameters`; if that
raises, the count is not compared.

Tests: `test_client_with_other_arrays_than_the_jobs_is_refused` and `test_hospital_refuses_a_job_with_another_parameter_count`.
