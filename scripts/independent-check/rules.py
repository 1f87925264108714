"""Counts the evaluations and violations of a checker's rules."""
from collections import Counter

check_counts: Counter[str] = Counter()
violation_counts: Counter[str] = Counter()


def require(rule: str, condition: bool, *details: object) -> None:
    check_counts[rule] += 1
    if not condition:
        violation_counts[rule] += 1
        if violation_counts[rule] <= 3:
            print("VIOLATION", rule, str(details)[:900])
