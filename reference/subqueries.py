"""What EXISTS gives by brute force, as docs/reference/expressions.md defines it. It tries every pair."""

import itertools
from collections.abc import Iterator

from expressions import Event, Tree, of_event
from results import midpoint


def subtrees(tree: Tree) -> Iterator[Tree]:
    yield tree
    for part in tree[1:]:
        if isinstance(part, tuple):
            yield from subtrees(part)


def verdicts(subquery: Tree, a: Event, events: list[Event]) -> tuple[bool, bool, bool]:
    """Whether some one event meets it at all times within the two stamps, at their midpoints, and at any times."""

    def holds(s: Event, distance: int) -> bool:
        time = midpoint(a) + distance
        return bool(of_event(subquery[1], s | {"earliest": time, "latest": time, "outer": a}))

    edges = [0, *(sign * part[1] for part in subtrees(subquery) if part[0] == "interval" for sign in (1, -1))]
    surely = likely = maybe = False
    for s in events:
        least, most = s["earliest"] - a["latest"], s["latest"] - a["earliest"]
        outcomes = [holds(s, distance) for distance in (least, most, *edges) if least <= distance <= most]
        surely, maybe = surely or all(outcomes), maybe or any(outcomes)
        likely = likely or (any(outcomes) and holds(s, midpoint(s) - midpoint(a)))
    return surely, likely, maybe


def cases(trees: list[Tree], a: Event, events: list[Event]) -> list[Event]:
    """The event with each choice of answers that its subqueries may have. That of the midpoints comes first."""
    subqueries = list(dict.fromkeys(part for tree in trees for part in subtrees(tree) if part[0] == "EXISTS"))
    # Each subquery has s.key = a.key. Leaving the others out only saves time.
    own = [s for s in events if s["key"] == a["key"]] if subqueries else []
    answers = []
    for subquery in subqueries:
        surely, likely, maybe = verdicts(subquery, a, own)
        answers.append([likely] if surely == maybe else [likely, not likely])
    return [a | {"answers": dict(zip(subqueries, choice, strict=True))} for choice in itertools.product(*answers)]
