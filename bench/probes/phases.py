#!/usr/bin/env python3
"""Tells where the time of a run on separate machines went, in Markdown tables.

    bench/probes/phases.py FOLDER FROM TO     # the windows that end between these epoch seconds

FOLDER has NAME.log and NAME.machine for each machine: see docs/internals/benchmarking.md.
Machines whose names differ only in their digits are one group.
"""

import json
import math
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path
from statistics import mean

PHASES = ["PROMISED", "SYNCED", "COMMITTED", "RELAYED", "FED", "COMPUTED", "TOTALS_FINAL", "FINAL"]
REACHED = re.compile(rf"^(\S+ \S+) DEBUG \w+ - ({'|'.join(PHASES)}) (\d+)$", re.MULTILINE)
SHOWN = 4

Sample = dict[str, float]
# For each window's end, the milliseconds after it at which each machine was through a phase.
Finishes = dict[int, dict[str, float]]


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def heading(*cells: str) -> None:
    print()
    row(*cells)
    row(*["---"] * len(cells))


def read_phases(folder: Path, ends: range) -> dict[str, Finishes]:
    phases: dict[str, Finishes] = {phase: defaultdict(dict) for phase in PHASES}
    for log in folder.glob("*.log"):
        for time, phase, end_micros in REACHED.findall(log.read_text()):
            if (end := int(end_micros) // 1_000_000) in ends:
                reached = datetime.fromisoformat(time).replace(tzinfo=UTC).timestamp()
                phases[phase][end][log.stem] = (reached - end) * 1000
    return {phase: finishes for phase, finishes in phases.items() if finishes}


def print_phases(phases: dict[str, Finishes]) -> None:
    heading("ms, as median/p99 of windows", "Machines", "First", "Half", "90%", "Last", "Most often last")
    for phase, finishes in phases.items():
        windows = finishes.values()
        columns = [[rank(window.values(), share) for window in windows] for share in (0.001, 0.5, 0.9, 1)]
        last = Counter(max(window, key=window.__getitem__) for window in windows)
        row(
            phase.lower(),
            rank(map(len, windows), 0.5),
            *(f"{rank(column, 0.5):.0f}/{rank(column, 0.99):.0f}" for column in columns),
            ", ".join(f"{name} {count / len(windows):.0%}" for name, count in last.most_common(SHOWN)),
        )


def print_machines(phases: dict[str, Finishes]) -> None:
    heading("ms, as median/p99", *(phase.lower() for phase in phases))
    for name in sorted({name for finishes in phases.values() for window in finishes.values() for name in window}):
        times = [[window[name] for window in finishes.values() if name in window] for finishes in phases.values()]
        row(name, *(f"{rank(each, 0.5):.0f}/{rank(each, 0.99):.0f}" if each else "" for each in times))


def total(samples: list[Sample], *prefixes: str) -> float:
    return mean(sum(share for name, share in sample.items() if name.startswith(prefixes)) for sample in samples)


def busiest_threads(machines: list[list[Sample]]) -> str:
    """For each kind of thread, its busiest on any of the machines."""
    kinds: dict[str, float] = defaultdict(float)
    for samples in machines:
        for name in {name for sample in samples for name in sample if name.startswith("ran ")}:
            kind = re.sub(r"[-#\d]+$", "", name.split(" ", 2)[2])
            kinds[kind] = max(kinds[kind], mean(sample.get(name, 0) for sample in samples))
    return ", ".join(f"{kind} {cores:.2f}" for kind, cores in sorted(kinds.items(), key=lambda one: -one[1])[:SHOWN])


def print_usage(folder: Path, ends: range) -> None:
    groups: dict[str, list[list[Sample]]] = defaultdict(list)
    for record in sorted(folder.glob("*.machine")):
        samples = [one for one in map(json.loads, record.read_text().splitlines()) if int(one["time"]) in ends]
        if samples:
            groups[re.sub(r"\d+", "*", record.stem)].append(samples)
    columns = {
        "Java": ("ran ",),
        "User": ("user", "nice"),
        "Kernel": ("system", "irq", "softirq"),
        "Stolen": ("steal",),
        "Idle": ("idle", "iowait"),
        "Threads that wait for a core": ("queued ",),
        "Disk busy": ("disk",),
    }
    heading("Cores, as mean/worst machine", "Machines", *columns, "Busiest threads")
    for name, machines in groups.items():
        shares = [[total(samples, *prefixes) for samples in machines] for prefixes in columns.values()]
        row(name, len(machines), *(f"{mean(each):.2f}/{max(each):.2f}" for each in shares), busiest_threads(machines))


def main(folder: Path, ends: range) -> None:
    phases = read_phases(folder, ends)
    print_phases(phases)
    print_machines(phases)
    print_usage(folder, ends)


if __name__ == "__main__":
    main(Path(sys.argv[1]), range(int(sys.argv[2]), int(sys.argv[3])))
