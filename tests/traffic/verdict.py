"""What the checks have found."""

from collections import Counter, defaultdict

MAX_SHOWN_VIOLATIONS = 5


class Verdict:
    """A check is named by its promise and its rule, such as "P2 key reuse"."""

    def __init__(self):
        self.counts = Counter()
        self.round_counts = Counter()  # The saved ones, by kind of job.
        self.violations = defaultdict(list)

    def expect(self, check_name, is_true, message):
        """Count one case of the check, and return `is_true`."""
        self.counts[check_name] += 1
        if not is_true:
            self.violations[check_name].append(message)
        return bool(is_true)

    def format_text(self):
        lines = [f"saved rounds: {dict(self.round_counts)}"]
        for check_name, count in sorted(self.counts.items()):
            messages = self.violations.get(check_name, [])
            lines.append(f"{check_name:32} {count:9} checked" + f", {len(messages)} VIOLATED" * bool(messages))
            lines += [f"    {message}" for message in messages[:MAX_SHOWN_VIOLATIONS]]
        return "\n".join(lines)
