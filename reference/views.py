#!/usr/bin/env python3
"""The rules of views by brute force: saved records in (NDJSON), what `replay` writes out (NDJSON).

Usage: views.py rows|alerts STATEMENTS.sql < records.ndjson
It trusts the statements to be lawful. expressions.py gives their values, bounds.py their bounds and grades,
subqueries.py what EXISTS may be, and frames.py the views without GROUP BY.
"""

import json
import math
import re
import sys
from collections.abc import Iterator
from typing import Any

import frames
from bounds import Window
from expressions import SECONDS, STRINGS, Event, Tree, of_event, parse
from results import WINDOW, counted, midpoint
from selected import bounds, items
from subqueries import cases

VIEW = r"VIEW (\w+) AS SELECT (.*) FROM TABLE(.*?)(?: WHERE (.*))? GROUP BY (.*?)(?: HAVING (.*))?$"


def results(
    statement: str, events: list[Event], only: Event | None = None, since: float = -math.inf
) -> Iterator[tuple[str, Event]]:
    """("all", "rows" or "alerts", a result), for every key and every window near one of its events.

    With `only`, for its `key` and `window_end` alone, even if that window is empty.
    """
    name, select, source, where, group, having = re.findall(VIEW, statement, re.I)[0]
    intervals = re.findall(r"INTERVAL :(\w+) (SECOND|MINUTE|HOUR|DAY)", source, re.I)
    lengths = [round(float(STRINGS[n]) * SECONDS[unit.upper()] * 1_000_000) for n, unit in intervals]
    step, size, offset = [*lengths[: 1 if "TUMBLE" in source.upper() else 0], *lengths, 0][:3]
    grouping = [parse(item) for item in items(group) if not item.endswith(("window_start", "window_end"))]
    selected: dict[str, Tree] = {}
    for text, alias in (pair for item in items(select) for pair in re.findall(r"(.*) AS (\w+)$", item, re.I)):
        if parse(text) not in grouping:
            selected[alias] = parse(text, selected)
    condition, rule = parse(where or "TRUE"), parse(having, selected) if having else None
    by_key: dict[tuple[Any, ...], list[Event]] = {}
    for e in (e for e in events if midpoint(e) >= since):
        key = tuple(json.dumps(x) if isinstance(x := of_event(part, e), bool) else x for part in grouping)
        trees = [condition, *selected.values(), *([rule] if rule else [])]
        passing = [case if of_event(condition, case) else None for case in cases(trees, e, events)]
        if None not in key and any(passing):
            by_key.setdefault(key, []).append(e | {"cases": passing})
    if only:
        by_key = {tuple(only["key"]): by_key.get(tuple(only["key"]), [])}
    for key, own in by_key.items():
        before = "none"
        first, last = min((e["earliest"] for e in own), default=0), max((e["latest"] for e in own), default=0)
        ends = range(first - (first - offset) % step, last + size + 2 * step, step)
        for end in [only["window_end"]] if only else ends:
            start = end - size
            touching = [e for e in own if e["earliest"] < end and e["latest"] >= start]
            options = [e["cases"] + [None] * (e["earliest"] < start or e["latest"] >= end) for e in touching]
            filed = [e["cases"][0] for e in touching if e["cases"][0] and start <= midpoint(e) < end]
            window = Window(options, filed)
            window.verify(list(selected.values()), rule)
            values = {alias: bounds(tree, window) for alias, tree in selected.items()}
            now = window.grade(rule) if rule else "none"
            result = {"view": name, "version": 1, "key": list(key), "window_start": start, "window_end": end}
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
    found = [
        result | {"version": version} | ({"partial": True} if result["window_start"] < since else {})
        for version, (time, text) in enumerate(sorted(texts.items()), 1)
        for kind, result in results(plain(text), events, since=since)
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
    frames.TEXT_COLUMNS.update(re.findall(rf"ADD COLUMN (\w+) (?:{'|'.join(frames.TEXTS)})", sql, re.I))
    records = [{k: v for k, v in json.loads(line).items() if v is not None} for line in sys.stdin.buffer]
    events = list(counted(records, fields))
    found: list[tuple[int, int, list[Any], Event]] = []
    for rank, view in enumerate(each.strip() for each in sql.split(";") if re.search(r"VIEW \w+ AS", each, re.I)):
        if re.search(VIEW, view, re.I):
            found += [(r["window_end"], rank, r["key"], r) for kind, r in results(view, events) if kind == wanted]
        else:
            rows = [r for r in frames.results(view, events, fields) if wanted == "rows" or r["grade"] != "none"]
            found += [((r["latest"] // WINDOW + 1) * WINDOW, rank, frames.place(r), r) for r in rows]
    for *_, result in sorted(found, key=lambda each: each[:3]):
        print(json.dumps(result))


if __name__ == "__main__":
    main(*sys.argv[1:])
