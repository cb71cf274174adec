#!/usr/bin/env python3
"""The contract's rule for narrowing a clock's interval, by brute force. It shares no code with the engine.

Reads one JSON object a line, and prints the narrowed [earliest, latest] for each:

    {"own": [0, 200], "witnesses": [[90, 110], [95, 130], [150, 151]], "clock_faults": 1}

The witnesses' intervals are their own readings, already widened by the round trip and by drift.
"""
import itertools
import json
import sys


def narrow(own, witnesses, faults):
    """The span of the node's own interval that no faults + 1 witnesses rule out together.

    One of any faults + 1 witnesses is right. So if all of them say that a time is too early, or all
    that it is too late, it is not the true time.
    """
    earliest, latest = own
    for group in itertools.combinations(witnesses, faults + 1):
        earliest = max(earliest, min(low for low, _ in group))
        latest = min(latest, max(high for _, high in group))
    # If nothing is left, more clocks are wrong than was allowed for.
    return [earliest, latest] if earliest <= latest else list(own)


if __name__ == "__main__":
    for line in sys.stdin:
        case = json.loads(line)
        print(json.dumps(narrow(case["own"], case["witnesses"], case["clock_faults"])))
