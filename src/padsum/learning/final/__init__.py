"""The final evaluation of a job: calibration on the validation split, then metrics on the test split."""
