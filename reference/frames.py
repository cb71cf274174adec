"""Views that give a result for each event, as docs/reference/each-event.md defines them. It tries every two events."""

import json
import math
import re
from collections.abc import Iterator
from typing import Any

from bounds import Window
from expressions import SECONDS, STRINGS, TRUE, Event, Tree, is_decimal, of_event, parse
from results import midpoint
from selected import bounds, items
from subqueries import cases, subtrees

FRAME = r"\(PARTITION BY (.*?) ORDER BY \S+ RANGE (?:BETWEEN )?INTERVAL :(\w+) (\w+?)S? PRECEDING[^)]*\)"
IDENTITY = ("id", "key", "kind")
TEXTS = ("STRING", "TEXT", "VARCHAR", "BOOL", "BOOLEAN")

# The columns that are no numbers. A caller adds the fields of those types.
TEXT_COLUMNS = {*IDENTITY, "device"}


def place(result: Event) -> list[Any]:
    return [result["latest"], result["key"], result["kind"], result["id"]]


def clauses(query: str) -> tuple[str, str, str]:
    """What follows its SELECT, its FROM and its WHERE."""
    starts = [
        match
        for match in re.finditer(r"\b(SELECT|FROM|WHERE) ", query, re.I)
        if query.count("(", 0, match.start()) == query.count(")", 0, match.start())
    ]
    ends = [*(match.start() for match in starts[1:]), len(query)]
    select, source, *where = (query[match.end() : end].strip() for match, end in zip(starts, ends, strict=True))
    return select, source, where[0] if where else "TRUE"


def named(select: str, known: dict[str, Tree]) -> dict[str, Tree]:
    """`known` is what the star stands for."""
    found: dict[str, Tree] = {}
    for item in items(select):
        text, alias = re.findall(r"(.*) AS (\w+)$", item, re.I)[0] if re.search(r" AS \w+$", item) else (item, item)
        found |= known if item == "*" else {alias.split(".")[-1]: parse(text, known)}
    return found


def is_text(tree: Tree) -> bool:
    """Whether its type is STRING or BOOLEAN."""
    kind, *parts = tree
    if kind in ("literal", "column"):
        return isinstance(parts[0], str | bool) if kind == "literal" else parts[0] in TEXT_COLUMNS
    if kind in ("CASE", "COALESCE"):
        return any(map(is_text, [*parts[1::2], parts[-1]] if kind == "CASE" else parts))
    return kind not in ("+", "-", "*", "/", "aggregate", "TIMESTAMPDIFF", "TO_TIMESTAMP_LTZ")


def with_own(tree: Tree, own_cases: list[Event]) -> Tree:
    """Each largest part that is about the event alone becomes the list of what it may be, the likely one first."""
    kinds = {part[0] for part in subtrees(tree)}
    if tree[0] == "aggregate" or not kinds & {"column", "EXISTS", "aggregate"}:
        return tree
    if "aggregate" not in kinds:
        return ("own", [of_event(tree, case) for case in own_cases], is_decimal(tree))
    return (tree[0], *(with_own(part, own_cases) for part in tree[1:]))


def frame_of(e: Event, peers: list[Event], length: int) -> Window:
    options, filed = [], []
    for f in peers:
        is_surely_in = f is e or (f["latest"] <= e["earliest"] and f["earliest"] >= e["latest"] - length)
        is_surely_out = f["earliest"] > e["latest"] or f["latest"] < e["earliest"] - length
        if not is_surely_out:
            options.append(f["cases"] + [None] * (not is_surely_in))
        if midpoint(e) - length <= midpoint(f) <= midpoint(e):
            filed.append(f["cases"][0])
    return Window(options, filed)


def results(statement: str, events: list[Event], fields: list[str], since: float = -math.inf) -> Iterator[Event]:
    """One for each event that may pass the inner WHERE, also if its grade is "none"."""
    name, query = re.findall(r"VIEW (\w+) AS (.*)", statement, re.I)[0]
    window = re.search(FRAME, query, re.I)
    partition = window[1] if window else "key"
    length = round(float(STRINGS[window[2]]) * SECONDS[window[3].upper()] * 1_000_000) if window else 0
    query = re.sub(r" (OVER \w+|OVER @|WINDOW \w+ AS @)", "", re.sub(FRAME, "@", query, flags=re.I), flags=re.I)
    outer, source, rule_text = clauses(query)
    is_nested = source.startswith("(")
    select, _, where = clauses(source[1 : source.rindex(")")] if is_nested else query)
    inner = named(select, {column: ("column", column) for column in (*IDENTITY, "amount", "device", *fields)})
    values = named(outer, inner) if is_nested else inner
    values = {alias: tree for alias, tree in values.items() if alias not in IDENTITY or tree != ("column", alias)}
    condition, rule = parse(where), parse(rule_text, inner) if is_nested else TRUE
    by_key: dict[str, list[Event]] = {}
    for e in (e for e in events if e["latest"] >= since):
        key = [of_event(parse(part), e) for part in items(partition)]
        own_cases = cases([condition, rule, *values.values()], e, events)
        if None not in key and any(of_event(condition, case) for case in own_cases):
            by_key.setdefault(json.dumps(key), []).append(e | {"cases": own_cases})
    for peers in by_key.values():
        for e in peers:
            frame = frame_of(e, peers if length else [], length)
            numbers = {alias: with_own(tree, e["cases"]) for alias, tree in values.items() if not is_text(tree)}
            whole_rule = ("AND", with_own(condition, e["cases"]), with_own(rule, e["cases"]))
            frame.verify(list(numbers.values()), whole_rule)
            texts = {alias: of_event(tree, e) for alias, tree in values.items() if is_text(tree)}
            shown = {alias: {"value": json.dumps(x) if isinstance(x, bool) else x} for alias, x in texts.items()}
            yield (
                {"view": name, "version": 1}
                | {member: e[member] for member in (*IDENTITY, "earliest", "latest")}
                | {"status": "final", "grade": frame.grade(whole_rule)}
                | {"values": shown | {alias: bounds(tree, frame) for alias, tree in numbers.items()}}
                | ({"partial": True} if length and e["earliest"] - length < since else {})
            )
