"""The rule of a fresh read by brute force: which results an owner may give, from the records that were saved.

A result names its window and its `complete_before`. It is that window's result for some of the records: all that begin
before that time, and any of the others. The event in hand is added if those have no copy of it.
"""

from collections.abc import Iterator
from itertools import combinations

from expressions import Event
from results import counted, midpoint

from views import plain, results


def identity(event: Event) -> tuple[str, str, str]:
    return event["key"], event["kind"], event["id"]


def result(
    statement: str, since: int, got: Event, records: list[Event], fields: list[str], in_hand: Event | None
) -> Event:
    """For an owner that has just these records. Without its own stamp, the event in hand lies in the last step."""
    events = list(counted(records, fields))
    if in_hand and identity(in_hand) not in map(identity, records):
        events.append({"earliest": got["window_end"] - 1, "latest": got["window_end"] - 1} | in_hand)
    found = next(results(plain(statement), [e for e in events if midpoint(e) >= since], got))[1]
    return found | {"status": "provisional"} | ({"partial": True} if found["window_start"] < since else {})


def choices(got: Event, records: list[Event]) -> Iterator[list[Event]]:
    """Each set of records that its owners may have had, the fullest first."""
    owed = [r for r in records if r["earliest"] < got["complete_before"]]
    others = [r for r in records if r["earliest"] >= got["complete_before"]]
    for count in range(len(others), -1, -1):
        for some in combinations(others, count):
            yield [*owed, *some]


def is_right(
    statement: str, since: int, got: Event, records: list[Event], fields: list[str], in_hand: Event | None
) -> bool:
    """`records` has all copies that were saved before the answer, of the key's events and of the one in hand."""
    claimed = {name: value for name, value in got.items() if name != "complete_before"}
    return got["complete_before"] < got["window_end"] and any(
        result(statement, since, got, some, fields, in_hand) == claimed for some in choices(got, records)
    )
