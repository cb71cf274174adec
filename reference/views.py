#!/usr/bin/env python3
"""The rules of views by brute force: saved records in (NDJSON), what `replay` writes out (NDJSON).

Usage: views.py rows|alerts STATEMENTS.sql < records.ndjson
It trusts the statements to be lawful. SQLite judges the conditions.
"""

import json
import re
import sqlite3
import sys
from collections.abc import Iterator
from typing import Any

from results import counted, midpoint

Event = dict[str, Any]
Bounds = dict[str, int]
SECONDS = {"SECOND": 1, "MINUTE": 60, "HOUR": 3600, "DAY": 86400}
BRACKETS = r"[^()]*"
for _ in range(32):
    BRACKETS = rf"[^()]*(?:\({BRACKETS}\)[^()]*)*"
AGGREGATE = rf"(COUNT|SUM) ?\((DISTINCT )?(.+?)\)(?: FILTER ?\(WHERE ({BRACKETS})\))?"
VIEW = r"VIEW (\w+) AS SELECT (.*) FROM (.*?)(?: WHERE (.*))? GROUP BY (.*?)(?: HAVING (.*))?$"
SQLITE = sqlite3.connect(":memory:")
STRINGS: dict[str, str] = {}


def evaluate(expression: str, event: Event) -> Any:
    columns = "".join(f', :{name} AS "{name}"' for name in event)
    return SQLITE.execute(f"SELECT {expression} FROM (SELECT 1{columns})", STRINGS | event).fetchone()[0]


def bounds(aggregate: str, events: list[Event], start: int, end: int) -> Bounds:
    """Tries each event that straddles an edge of the window as in and as out."""
    _, distinct, column, condition = re.findall(AGGREGATE, aggregate, re.I)[0]
    filed: Any = frozenset() if distinct else 0
    outcomes = {filed}
    for e in events:
        x = evaluate(f"CASE WHEN {condition or 1} THEN {column.replace('*', '1')} END", e)
        if x is None:
            continue
        with_it = {each | {x} if distinct else each + x for each in outcomes}
        outcomes = with_it if start <= e["earliest"] and e["latest"] < end else with_it | outcomes
        if start <= midpoint(e) < end:
            filed = filed | {x} if distinct else filed + x
    numbers = [len(each) if distinct else each for each in outcomes]
    return {"value": len(filed) if distinct else filed, "low": min(numbers), "high": max(numbers)}


def grade(having: str, values: dict[str, Bounds], events: list[Event], start: int, end: int) -> str:
    def holds(for_above: str, for_below: str) -> bool:
        def number(match: re.Match[str]) -> str:
            these = values.get(match[0]) or bounds(match[0], events, start, end)
            above = having[match.end() :].lstrip().startswith(">") or having[: match.start()].rstrip(" =").endswith("<")
            return str(these[for_above if above else for_below])

        pattern = "|".join([AGGREGATE, *(rf"\b{name}\b" for name in values)])
        return bool(evaluate(re.sub(pattern, number, having, flags=re.I), {}))

    ways = [("certain", "low", "high"), ("likely", "value", "value"), ("possible", "high", "low")]
    return next((name for name, for_above, for_below in ways if having and holds(for_above, for_below)), "none")


def results(statement: str, events: list[Event]) -> Iterator[tuple[str, Event]]:
    """("all", "rows" or "alerts", a result), for every key and every window near one of its events."""
    name, select, source, where, group, having = re.findall(VIEW, statement, re.I)[0]
    intervals = re.findall(r"INTERVAL :(\w+) (SECOND|MINUTE|HOUR|DAY)", source, re.I)
    lengths = [round(float(STRINGS[n]) * SECONDS[unit.upper()] * 1_000_000) for n, unit in intervals]
    step, size, offset = [*lengths[: 1 if "TUMBLE" in source.upper() else 0], *lengths, 0][:3]
    aggregates = {match["name"]: match[0] for match in re.finditer(AGGREGATE + r" AS (?P<name>\w+)", select, re.I)}
    grouping = [column for column in re.findall(r"\w+", group) if column not in ("window_start", "window_end")]
    by_key: dict[tuple[Any, ...], list[Event]] = {}
    for e in events:
        key = tuple(e[column] for column in grouping)
        if None not in key and evaluate(where or "1", e):
            by_key.setdefault(key, []).append(e)
    for key, own in by_key.items():
        before = "none"
        first, last = min(e["earliest"] for e in own), max(e["latest"] for e in own)
        for end in range(first - (first - offset) % step, last + size + 2 * step, step):
            start = end - size
            touching = [e for e in own if e["earliest"] < end and e["latest"] >= start]
            values = {alias: bounds(aggregate, touching, start, end) for alias, aggregate in aggregates.items()}
            now = grade(having, values, touching, start, end)
            result = {"view": name, "key": list(key), "window_start": start, "window_end": end}
            result |= {"status": "final", "grade": now, "values": values}
            yield "all", result
            if any(end - step <= midpoint(e) < end for e in own):
                yield "rows", result
            if now != before:
                yield "alerts", result
            before = now


def on_a_cluster(texts: dict[int, str], events: list[Event]) -> Iterator[tuple[str, Event]]:
    """("all" or "alerts", a result), in order. Each text grades the ends after its time, and the first is `since`."""
    since = min(texts)
    own = [e for e in events if midpoint(e) >= since]
    found = [
        result | ({"partial": True} if result["window_start"] < since else {})
        for time, text in texts.items()
        for kind, result in results(plain(text), own)
        if kind == "all" and time == max((t for t in texts if t < result["window_end"]), default=None)
    ]
    before: dict[tuple[Any, ...], str] = {}
    for result in sorted(found, key=lambda each: (each["window_end"], each["key"])):
        yield "all", result
        if result["grade"] != before.get(tuple(result["key"]), "none"):
            yield "alerts", result
        before[tuple(result["key"])] = result["grade"]


def set_aside(match: re.Match[str]) -> str:
    """Drops a comment, or puts a parameter in place of a string, so that neither can look like SQL."""
    if match[0].startswith("--"):
        return ""
    name = f"_{len(STRINGS)}"
    STRINGS[name] = match[0][1:-1].replace("''", "'")
    return ":" + name


def plain(sql: str) -> str:
    return " ".join(re.sub(r"(?:'[^']*')+|--.*", set_aside, sql).split())


def main(wanted: str, sql_file: str) -> None:
    with open(sql_file, encoding="utf-8") as file:
        sql = plain(file.read())
    fields = re.findall(r"ADD COLUMN (\w+)", sql, re.I)
    records = [{k: v for k, v in json.loads(line).items() if v is not None} for line in sys.stdin.buffer]
    events = [dict.fromkeys(["amount", "device", *fields]) | e for e in counted(records, fields)]
    views = [statement.strip() for statement in sql.split(";") if re.search(VIEW, statement, re.I)]
    found = [(rank, r) for rank, view in enumerate(views) for kind, r in results(view, events) if kind == wanted]
    for _, result in sorted(found, key=lambda each: (each[1]["window_end"], each[0], each[1]["key"])):
        print(json.dumps(result))


if __name__ == "__main__":
    main(*sys.argv[1:])
