"""Coverage and width of the report's 95% intervals: `python -m benchmarks.interval_coverage`."""

from tests.support.final_evaluation import measure_intervals

TRIAL_COUNT = 300
# Mean test patients per hospital, prevalence, separation of the classes in deviations, and label count.
CASES = [(17, 0.62, 2.1, 1), (17, 0.62, 3.5, 1), (1000, 0.3, 1.5, 1), (300, 0.08, 0.75, 14), (300, 0.01, 1.5, 14)]

if __name__ == "__main__":
    for case in CASES:
        print(case)
        for name, rows in measure_intervals(TRIAL_COUNT, *case).items():
            coverage, width, value = rows.mean(axis=0)
            print(
                f"  {name:<22} coverage {coverage:.3f}  width {width:.3f}  true value {value:.3f}  trials {len(rows)}"
            )
