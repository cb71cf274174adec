#!/usr/bin/env python3
"""Offers a local cluster more than it can take, and judges what it does. Run it from the project's root.

    bench/overload.py ramp --capacity 3000000       # a guess at what the cluster can take
    bench/overload.py flood --capacity 3000000      # what the cluster can take
    bench/overload.py merchant --capacity 2000000   # what one key's owners can take
    bench/overload.py reads --capacity 2000000      # what the cluster can take

ramp      The load rises evenly from half of the guess to one and a half times it. The table shows what is held.
flood     A third of the capacity rises to three times it, for 20 s. Nodes must save 90% of the capacity meanwhile,
          no window may take over 1 s, and nothing may be refused from 5 s after the clients' backlog has gone.
          With --kill, a hub's node dies at the onset. The capacity is then the others', and a window may take 1.5 s.
merchant  One merchant sends twice its capacity, beside others who send a quarter of it. Those must get no refusal,
          and their receipts and other partitions' totals may take 50 ms longer at p99 than in a control.
reads     Beside 70% of the capacity, scorers offer ten times the fresh reads that are answered.
          95% of the events must be saved, and neither receipts at p99 nor any window may take over 1 s.

Other flags go to `tidemark bench`, in the place of --wan. It prints what the nodes did in every two seconds,
and exits with 1 if a bar is missed or an answer is wrong. Events that the clients shed are expected.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

sys.dont_write_bytecode = True
from summary import WRONG_ANSWERS, Report, tidemark  # noqa: E402

METRIC = re.compile(r'^tidemark_(\w+)(\{\S*"overloaded"\S*\})?\S* (\S+)', re.MULTILINE)
SAVED, REFUSED, LAG = "events_saved_total", "overloaded", "frontier_lag_seconds"
HUB_NODE = {"region": 2, "nodes": 1}
# The rows of the table: a name, a counter, and what its rise in a second is divided by.
ROWS = [
    ("saved, 1000/s", SAVED, 1e3),
    ("refused", REFUSED, 1e3),
    ("of those, steered", "events_throttled_total", 1e3),
    ("nodes, 0.1 cores", "nodes", 0.1),
    ("generator", "generator", 0.1),
    ("stand-ins asked/s", "feed_failovers_total", 1),
]
# They are cheap to keep up, and each read of one asks all partitions.
VIEWS = "ALTER TABLE events ADD COLUMN card STRING;" + "".join(
    f"""CREATE VIEW by_card_{seconds} AS SELECT card, COUNT(*) AS n
    FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '{seconds}' SECONDS))
    WHERE kind = 'authorization' AND amount < 1000 GROUP BY window_start, window_end, card HAVING n >= 5;"""
    for seconds in (10, 20, 30)
)


class Sample(NamedTuple):
    """The sums of all nodes' metrics, so long after the first event was saved."""

    second: float
    sums: Counter[str]
    lag_ms: float


def workload(options: argparse.Namespace, rate: list[list[float]], **changes: object) -> dict[str, Any]:
    base: dict[str, Any] = json.loads(Path("workloads/everyday.json").read_text())
    base |= {"nodes": options.nodes, "rate": rate, "warmup_seconds": options.rise - 3} | changes
    if options.kill:
        base["faults"] = [{"at": options.rise, "for": base["seconds"] - options.rise, "do": "kill"} | HUB_NODE]
    return base


def cpu_ticks(process: int | str) -> int:
    return sum(map(int, Path(f"/proc/{process}/stat").read_text().rsplit(")")[-1].split()[11:13]))


def counters(port: int) -> tuple[Counter[str], float]:
    counts: Counter[str] = Counter()
    lag = 0.0
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=5) as reply:
        for name, overloaded, value in METRIC.findall(reply.read().decode()):
            if name == LAG:
                lag = max(lag, float(value))
            elif name.endswith("_total"):
                counts[REFUSED if overloaded else name] += int(float(value))
    return counts, lag


def measure(options: argparse.Namespace, bench: int, most: dict[object, Counter[str]]) -> tuple[Counter[str], float]:
    """`most` keeps each node's and process's counts, so that those of one that has died stay in the sums."""
    lags, errors = [], []
    for node in range(options.nodes):
        try:
            counts, lag = counters(options.port + node)
        except OSError as error:
            errors.append(error)
            continue
        most[node] = most.get(node, Counter()) | counts
        lags.append(lag)
    if len(errors) > options.kill:
        raise errors[-1]
    for child in [pid for file in Path(f"/proc/{bench}/task").glob("*/children") for pid in file.read_text().split()]:
        most[child] = Counter(nodes=cpu_ticks(child))
    return sum(most.values(), Counter(generator=cpu_ticks(bench))), 1000 * max(lags)


def pin(process: int | str, cpus: set[int]) -> None:
    for task in Path(f"/proc/{process}/task").glob("*"):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(task.name), cpus)


def watch(options: argparse.Namespace, bench: subprocess.Popen[bytes]) -> list[Sample]:
    """The generator has its own cores from the first saved event until the nodes stop."""
    samples: list[Sample] = []
    cpus = sorted(os.sched_getaffinity(0))
    began = None
    most: dict[object, Counter[str]] = {}
    while bench.poll() is None:
        time.sleep(1 - (time.monotonic() - began) % 1 if began else 0.2)
        try:
            sums, lag_ms = measure(options, bench.pid, most)
        except OSError as error:
            if isinstance(getattr(error, "reason", None), ConnectionRefusedError):
                pin(bench.pid, set(cpus))
            continue
        if sums[SAVED] > 0:
            if not began and options.generator_cores:
                for file in Path(f"/proc/{bench.pid}/task").glob("*/children"):
                    for child in file.read_text().split():
                        pin(child, set(cpus[: -options.generator_cores]))
                pin(bench.pid, set(cpus[-options.generator_cores :]))
            began = began or time.monotonic()
            samples.append(Sample(time.monotonic() - began, sums, lag_ms))
    return samples


def run(options: argparse.Namespace, load: dict[str, Any]) -> tuple[Report, list[Sample]]:
    with tempfile.TemporaryDirectory() as folder:
        file, out = Path(folder, "workload.json"), Path(folder, "report.json")
        file.write_text(json.dumps(load))
        Path(folder, "view.sql").write_text(VIEWS)
        command = [options.tidemark, "bench", str(file), "--dir", folder, "--port", str(options.port), *options.flags]
        with out.open("w") as report, subprocess.Popen(command, stdout=report) as bench:
            samples = watch(options, bench)
        lines = out.read_text().splitlines()
    if not lines or not samples:
        sys.exit("bench gave no report.")
    print(lines[-1])
    print(*tidemark(json.loads(lines[-1])))
    print_table([sample for sample in samples if options.rise - 4.5 < sample.second < load["seconds"] + 1][::2])
    return json.loads(lines[-1]), samples


def print_table(samples: list[Sample]) -> None:
    rows = {"second": [sample.second for sample in samples[1:]]}
    for name, counter, unit in ROWS:
        divisor = unit * (os.sysconf("SC_CLK_TCK") if counter in ("nodes", "generator") else 1)
        rows[name] = [rate(before, after, counter) / divisor for before, after in pairwise(samples)]
    rows["frontier's lag, ms"] = [sample.lag_ms for sample in samples[1:]]
    for name, values in rows.items():
        print(f"{name:18}", *(f"{value:4.0f}" for value in values))


def rate(before: Sample, after: Sample, counter: str = SAVED) -> float:
    return (after.sums[counter] - before.sums[counter]) / (after.second - before.second)


def at(samples: list[Sample], second: float) -> Sample:
    return min(samples, key=lambda sample: abs(sample.second - second))


def is_right(report: Report) -> bool:
    return not any(report[name] for name in [*WRONG_ANSWERS, "missing_finals"])


def ramp(options: argparse.Namespace) -> dict[str, bool]:
    rise, end, half = options.rise, options.rise + options.length, options.capacity // 2
    rates = [[0, half // 10], [rise / 2, half], [rise, half], [end, 3 * half]]
    report, _ = run(options, workload(options, rates, name="ramp", seconds=end))
    return {"every answer is right": is_right(report)}


def slowest_ms(report: Report) -> float:
    return float(max(report[stage]["max"] for stage in ["totals_final_ms", "pairs_final_ms"]))


def flood(options: argparse.Namespace) -> dict[str, bool]:
    rise, fall, end = options.rise, options.rise + options.length, options.rise + options.length + options.after
    usual, most = options.capacity // 3, 3 * options.capacity
    rates = [[0, usual // 10], [rise / 2, usual], [rise, usual], [rise + 1, most], [fall, most], [fall + 1, usual]]
    report, samples = run(options, workload(options, rates, name="flood", seconds=end))
    saved = rate(at(samples, rise + 1), at(samples, fall - 1))
    slowest = slowest_ms(report)
    steps = list(pairwise(samples))
    gone = max(after.second for before, after in steps if after.second <= fall or rate(before, after) > 1.5 * usual)
    late = samples[-1].sums[REFUSED] - at(samples, gone + 5).sums[REFUSED]
    return {
        "every answer is right": is_right(report),
        f"saved {saved:.0f} a second, {saved / options.capacity:.0%} of the capacity": saved >= 0.9 * options.capacity,
        f"the slowest window took {slowest:.0f} ms": slowest <= (1500 if options.kill else 1000),
        f"the backlog had gone at {gone:.0f} s, and {late:.0f} were refused from 5 s later": late == 0
        and gone + 5 < end,
    }


def merchant(options: argparse.Namespace) -> dict[str, bool]:
    rise, fall = options.rise, options.rise + options.length
    others, hot = options.capacity // 4, 2 * options.capacity
    rates: list[list[float]] = [[0, others // 10], [rise / 2, others], [rise, others]]
    control, _ = run(options, workload(options, rates, name="no-busy-merchant", seconds=fall))
    rates += [[rise + 0.01, others + hot]]
    busy = [{"from": rise, "to": fall, "merchants": 1, "share": hot / (others + hot)}]
    report, _ = run(options, workload(options, rates, name="busy-merchant", seconds=fall, hot=busy))
    refused, its_refused = (report[who].get("overloaded", 0) for who in ["other_refused", "hot_refused"])
    before, after = control["ack_ms"]["p99"], report["other_ack_ms"]["p99"]
    calm, beside = control["totals_final_ms"]["p99"], report["partitions_without_hot_key"]["totals_final_ms"]["p99"]
    return {
        "every answer is right": is_right(control) and is_right(report),
        f"the merchant got {its_refused} refusals": its_refused > 0,
        f"the others got {refused}": refused == 0,
        f"their receipts took {after:.0f} ms at p99, against {before:.0f}": after <= before + 50,
        f"other partitions' totals took {beside:.0f} ms at p99, against {calm:.0f}": beside <= calm + 50,
    }


def reads(options: argparse.Namespace) -> dict[str, bool]:
    rise, end, usual = options.rise, options.rise + options.length, int(0.7 * options.capacity)
    rates = [[0, usual // 50], [rise * 0.6, usual]]
    scored = {"cards": 5_000_000, "sql": "view.sql", "scored_share": 2 * options.reads / usual}
    report, _ = run(options, workload(options, rates, name="reads", seconds=end, **scored))
    saved, slowest, answered = report["saved_per_s"] / usual, slowest_ms(report), report["fresh_reads_per_s"]
    return {
        "every answer is right": is_right(report),
        f"{answered} of {options.reads} reads a second were answered": 0 < 10 * answered <= options.reads,
        f"{saved:.1%} of the events were saved": saved >= 0.95,
        f"their receipts took {report['ack_ms']['p99']:.0f} ms at p99": report["ack_ms"]["p99"] <= 1000,
        f"the slowest window took {slowest:.0f} ms": slowest <= 1000,
    }


CASES = {"ramp": ramp, "flood": flood, "merchant": merchant, "reads": reads}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--capacity", type=int, required=True, help="in events a second")
    parser.add_argument("--nodes", type=int, default=18)
    parser.add_argument("--rise", type=int, default=30, help="the second at which the overload begins")
    parser.add_argument("--length", type=int, default=20, help="of the overload, in seconds")
    parser.add_argument("--after", type=int, default=45, help="how long the usual load goes on after a flood")
    parser.add_argument("--kill", action="store_true", help="a hub's node is dead from the rise on")
    parser.add_argument("--reads", type=int, default=300_000, help="reads of three views offered in a second")
    parser.add_argument("--generator-cores", type=int, default=0, help="so many are kept for it alone")
    parser.add_argument("--port", type=int, default=7400, help="the first of two for each node")
    parser.add_argument("--tidemark", default="./tidemark", help="another checkout's, for a control")
    options, flags = parser.parse_known_args()
    options.flags = flags or ["--wan"]
    bars = CASES[options.case](options)
    for bar, is_met in bars.items():
        print("met:   " if is_met else "MISSED:", bar)
    return 0 if all(bars.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
