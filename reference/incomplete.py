#!/usr/bin/env python3
"""Which results must be called incomplete, by brute force: those that lost records would change.

Usage: incomplete.py KEPT.ndjson LOST.ndjson

Both files have saved records, as for results.py. It prints a line for each key and window whose
totals or pairs differ with and without the lost records. None of those may be called final. A
cluster knows only when the lost records were stamped, so it calls more results incomplete.
"""

import json
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import results

Json = dict[str, Any]


def changed(kept: list[Json], lost: list[Json]) -> Iterator[Json]:
    """Each key and window with a part that the loss changes, and the names of those parts."""
    before, after = results.by_key(kept + lost), results.by_key(kept)
    touched = {(row["key"], row["window"]) for records in (kept + lost, kept) for row in results.results(records)}
    for key, window in sorted(touched):
        old, new = (parts_of(key, events[key], window) for events in (before, after))
        if parts := [name for name in old if old[name] != new[name]]:
            yield {"key": key, "window": window, "incomplete": parts}


def parts_of(key: str, events: list[Json], window: int) -> Json:
    return {
        "totals": results.result(key, events, window)["totals"],
        "pairs": results.pairs(events, window),
    }


def read(path: str) -> list[Json]:
    return [json.loads(line) for line in Path(path).read_text().splitlines() if line.strip()]


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    for line in changed(read(sys.argv[1]), read(sys.argv[2])):
        print(json.dumps(line))
