#!/usr/bin/env python3
"""Times a local cluster's way back to normal while its load goes on. Run it from the project's root.

    bench/recovery.py stall --rate 1400000 --generator-cores 6
    bench/recovery.py cut --rate 1400000 --generator-cores 6

stall  `recover-stall.json`. Subscribers must be current within 20 s of the restart, nothing may be shed,
       and each restarted node must be current within 30 s.
cut    `rules.json`, with five views. All nodes are killed for 5 s. Alerts must be current within 15 s of the finals.

Current is at most 2 s late, for the rest of the load. With --control there is no fault. Other flags go to
`tidemark bench`, in the place of --wan. It exits with 1 if a bar is missed or an answer is wrong.
"""

import argparse
import contextlib
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from datetime import UTC, datetime
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

sys.dont_write_bytecode = True
from overload import LAG, METRIC, REFUSED, SAVED, cpu_ticks, is_right, pin  # noqa: E402
from summary import Report  # noqa: E402

ARRIVAL = re.compile(r"^(\S+ \S+) DEBUG \w+ - (FINAL|ALERTS) (\d+)$", re.MULTILINE)
LOGGER = "-Dorg.slf4j.simpleLogger.log.io.tidemark.bench.load."
LOGS = [f"{LOGGER}{name}=debug" for name in ["LoadSubscriber", "AlertRecorder"]]
VIEW_READS = "view_events_read_total"
CURRENT_SECONDS = 2
SAMPLE_SECONDS = 4
FIGURES = ["shed", "refused", "ack_ms", "missing_finals", "unresolved", "passed"]


class Sample(NamedTuple):
    """Each process's counters, and each node's lags in seconds."""

    at: float
    counters: dict[tuple[str, object], float]
    frontiers: list[float]
    views: list[float]


def workload(options: argparse.Namespace) -> dict[str, Any]:
    name = "recover-stall" if options.case == "stall" else "rules"
    load: dict[str, Any] = json.loads(Path(f"workloads/{name}.json").read_text())
    if options.case == "cut":
        fault = {"at": options.cut_at, "for": 5, "do": "kill", "nodes": 18}
        load |= {"nodes": 18, "rate": [[0, 200000], [15, 2000000]], "seconds": options.cut_at + 65, "faults": [fault]}
        load["sql"] = str(Path("workloads", load["sql"]).resolve())
    return load


def children(process: int) -> list[str]:
    found = []
    for file in Path(f"/proc/{process}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            found += file.read_text().split()
    return found


def measure(options: argparse.Namespace, bench: int) -> Sample:
    sample = Sample(time.time(), {}, [], [])
    for node in range(options.nodes):
        url = f"http://127.0.0.1:{options.port + node}/metrics"
        with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=0.5) as reply:
            for name, overloaded, value in METRIC.findall(reply.read().decode()):
                if name in (LAG, "view_lag_seconds"):
                    (sample.frontiers if name == LAG else sample.views).append(float(value))
                elif overloaded or name in (SAVED, VIEW_READS):
                    sample.counters[REFUSED if overloaded else name, node] = float(value) / 1e3
    for process in [bench, *map(int, children(bench))]:
        with contextlib.suppress(OSError):
            kind = "generator" if process == bench else "nodes"
            sample.counters[kind, process] = cpu_ticks(process) / os.sysconf("SC_CLK_TCK")
    return sample


def keep_apart(options: argparse.Namespace, bench: int) -> None:
    """A node that starts again inherits the generator's cores, so this is done again and again."""
    cpus = sorted(os.sched_getaffinity(0))
    for_nodes = set(cpus[: -options.generator_cores])
    pin(bench, set(cpus) - for_nodes)
    for child in children(bench):
        pin(child, for_nodes)


def run(options: argparse.Namespace, load: dict[str, Any], folder: Path) -> tuple[Report, list[Sample], str]:
    file, out, log = folder / "workload.json", folder / "report.json", folder / "bench.log"
    file.write_text(json.dumps(load | ({"faults": []} if options.control else {})))
    command = [options.tidemark, "bench", str(file), "--dir", str(folder), "--port", str(options.port)]
    command += ["--rate", str(options.rate), "--nodes", str(options.nodes), *options.flags]
    cores = f" -XX:ActiveProcessorCount={len(os.sched_getaffinity(0)) - options.generator_cores}"
    environment = os.environ | {"TZ": "UTC", "JDK_JAVA_OPTIONS": " ".join(LOGS)}
    environment["TIDEMARK_JAVA_OPTS"] = os.environ.get("TIDEMARK_JAVA_OPTS", "") + cores
    samples: list[Sample] = []
    with (
        out.open("w") as report,
        log.open("w") as errors,
        subprocess.Popen(command, stdout=report, stderr=errors, env=environment) as bench,
    ):
        while bench.poll() is None:
            time.sleep(0.25)
            if options.generator_cores and children(bench.pid):
                keep_apart(options, bench.pid)
            elif options.generator_cores:
                pin(bench.pid, os.sched_getaffinity(0))
            if not samples or time.time() > samples[-1].at + SAMPLE_SECONDS - 0.2:
                samples.append(measure(options, bench.pid))
    lines = out.read_text().splitlines()
    if not lines:
        sys.exit("bench gave no report.\n" + log.read_text()[-1500:])
    return json.loads(lines[-1]), samples, log.read_text()


def arrivals(log: str, stage: str) -> list[tuple[float, float]]:
    """Each window's end, and when a subscriber had it."""
    return [
        (int(end) / 1e6, datetime.fromisoformat(at).replace(tzinfo=UTC).timestamp())
        for at, kind, end in ARRIVAL.findall(log)
        if kind == stage
    ]


def current_at(windows: list[tuple[float, float]], load_end: float) -> float:
    """When the last late window came. Infinite if that was not before the load's end."""
    last = max((at for end, at in windows if at - end > CURRENT_SECONDS), default=0)
    return last if windows and last < load_end else math.inf


def print_table(samples: list[Sample], restart: float, log: str) -> None:
    steps = list(pairwise(samples))
    rows = {"s from restart": [after.at - restart for _, after in steps]}
    for name, kind in [("saved, 1000/s", SAVED), ("refused", REFUSED), ("nodes, cores", "nodes"), ("generator",) * 2]:
        rows[name] = [rise(before, after, kind) / (after.at - before.at) for before, after in steps]
    rows["read for views"] = [rise(before, after, VIEW_READS) / (after.at - before.at) for before, after in steps]
    rows["most frontier lag"] = [max(after.frontiers, default=0) for _, after in steps]
    rows["most view lag"] = [max(after.views, default=0) for _, after in steps]
    for stage in ["FINAL", "ALERTS"]:
        windows = arrivals(log, stage)
        rows[f"{stage.lower()} late, s"] = [
            max((after.at - end for end, at in windows if end < after.at < at), default=0) for _, after in steps
        ]
    for name, values in rows.items():
        print(f"{name:17}", *(f"{value:4.0f}" for value in values))


def rise(before: Sample, after: Sample, kind: str) -> float:
    sums: Counter[str] = Counter()
    for key, value in after.counters.items():
        sums[key[0]] += int(100 * max(0, value - before.counters.get(key, value)))
    return sums[kind] / 100


def judge(options: argparse.Namespace, folder: Path) -> dict[str, bool]:
    load = workload(options)
    report, samples, log = run(options, load, folder)
    windows = arrivals(log, "FINAL")
    start = min(windows)[0] + 1  # Subscribers begin two windows early.
    load_end = start + load["seconds"]
    restart = start + load["faults"][0]["at"] + load["faults"][0]["for"]
    print_table([one for one in samples if restart - 14 < one.at < load_end + 10], restart, log)
    print(json.dumps({name: report[name] for name in FIGURES}, separators=(",", ":")))
    finals = max(0, current_at(windows, load_end) - restart)
    bars = {"every answer is right": is_right(report)}
    if options.case == "cut":
        alerts = max(0, current_at(arrivals(log, "ALERTS"), load_end) - restart)
        return bars | {f"finals were current after {finals:.1f} s, alerts after {alerts:.1f}": alerts - finals <= 15}
    nodes = [seconds for fault in report.get("faults", []) for seconds in fault["current_after_s"]]
    return bars | {
        f"subscribers were current after {finals:.1f} s": finals <= 20,
        f"{report['shed']} were shed": report["shed"] == 0,
        f"the nodes were current after {nodes} s": all(seconds is not None and seconds <= 30 for seconds in nodes),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=["stall", "cut"])
    parser.add_argument("--rate", type=int, required=True, help="in events a second")
    parser.add_argument("--nodes", type=int, default=18)
    parser.add_argument("--cut-at", type=int, default=60, help="the second of the cut")
    parser.add_argument("--control", action="store_true", help="leaves the fault out")
    parser.add_argument("--generator-cores", type=int, default=0, help="so many are kept for it alone")
    parser.add_argument("--port", type=int, default=7400, help="the first of two for each node")
    parser.add_argument("--dir", help="keeps the report and the generator's log there")
    parser.add_argument("--tidemark", default="./tidemark", help="another checkout's, to compare with")
    options, flags = parser.parse_known_args()
    options.flags = flags or ["--wan"]
    with tempfile.TemporaryDirectory() as folder:
        bars = judge(options, Path(options.dir or folder))
    for bar, is_met in bars.items():
        print("met:   " if is_met else "MISSED:", bar)
    return 0 if all(bars.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
