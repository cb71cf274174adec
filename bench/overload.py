#!/usr/bin/env python3
"""Offers a local cluster more than it can take, and judges what it does. Run it from the project's root.

    bench/overload.py flood --capacity 3000000      # what the cluster can take
    bench/overload.py merchant --capacity 2000000   # what one key's owners can take

flood     A third of the capacity rises to three times it, for 20 s. Nodes must save 90% of the capacity meanwhile,
          no window may take over 1 s, and nothing may be refused from 5 s after the clients' backlog has gone.
merchant  One merchant sends twice its capacity, beside others who send a quarter of it. Those must get no refusal,
          and their receipts may take 50 ms longer at p99 than in a control without that merchant.

Other flags go to `tidemark bench`, in the place of --wan. It prints what the nodes saved and refused in each second,
and exits with 1 if a bar is missed or an answer is wrong. Events that the clients shed are expected.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any, NamedTuple

sys.dont_write_bytecode = True
from summary import WRONG_ANSWERS, Report  # noqa: E402

RISE_S, FALL_S, END_S = 30, 50, 95
SAVED = re.compile(r"^tidemark_events_saved_total\S* (\S+)", re.MULTILINE)
REFUSED = re.compile(r'^tidemark_events_refused_total\S*"overloaded"\S* (\S+)', re.MULTILINE)


class Sample(NamedTuple):
    """All nodes' counters, so long after the first event was saved."""

    second: float
    saved: float
    refused: float


def workload(nodes: int, rate: list[list[float]], **changes: object) -> dict[str, Any]:
    base: dict[str, Any] = json.loads(Path("workloads/everyday.json").read_text())
    return base | {"nodes": nodes, "rate": rate, "late_share": 0, "warmup_seconds": RISE_S - 5} | changes


def counters(port: int, nodes: int) -> tuple[float, float]:
    saved = refused = 0.0
    for node in range(nodes):
        with urllib.request.urlopen(f"http://127.0.0.1:{port + node}/metrics", timeout=5) as reply:
            text = reply.read().decode()
        saved += sum(map(float, SAVED.findall(text)))
        refused += sum(map(float, REFUSED.findall(text)))
    return saved, refused


def run(options: argparse.Namespace, load: dict[str, Any]) -> tuple[Report, list[Sample]]:
    samples: list[Sample] = []
    with tempfile.TemporaryDirectory() as folder:
        file, out = Path(folder, "workload.json"), Path(folder, "report.json")
        file.write_text(json.dumps(load))
        command = [options.tidemark, "bench", str(file), "--port", str(options.port), *options.flags]
        with out.open("w") as report, subprocess.Popen(command, stdout=report) as bench:
            began = None
            while bench.poll() is None:
                time.sleep(1)
                try:
                    saved, refused = counters(options.port, options.nodes)
                except OSError:
                    continue
                if saved > 0:
                    began = began or time.monotonic()
                    samples.append(Sample(time.monotonic() - began, saved, refused))
        lines = out.read_text().splitlines()
    if not lines or not samples:
        sys.exit("bench gave no report.")
    for before, after in zip(samples, samples[1:], strict=False):
        refused = (after.refused - before.refused) / (after.second - before.second)
        print(f"{after.second:5.1f} s  saved {rate(before, after):9.0f}/s  refused {refused:9.0f}/s")
    print(lines[-1])
    return json.loads(lines[-1]), samples


def rate(before: Sample, after: Sample) -> float:
    return (after.saved - before.saved) / (after.second - before.second)


def at(samples: list[Sample], second: float) -> Sample:
    return min(samples, key=lambda sample: abs(sample.second - second))


def is_right(report: Report) -> bool:
    return not any(report[name] for name in [*WRONG_ANSWERS, "missing_finals"])


def flood(options: argparse.Namespace) -> dict[str, bool]:
    usual, most = options.capacity // 3, 3 * options.capacity
    rates = [[0, usual // 10], [15, usual], [RISE_S, usual], [RISE_S + 1, most], [FALL_S, most], [FALL_S + 1, usual]]
    report, samples = run(options, workload(options.nodes, rates, name="flood", seconds=END_S))
    saved = rate(at(samples, RISE_S + 1), at(samples, FALL_S - 1))
    slowest = max(report[stage]["max"] for stage in ["totals_final_ms", "pairs_final_ms"])
    steps = list(zip(samples, samples[1:], strict=False))
    gone = max(after.second for before, after in steps if after.second <= FALL_S or rate(before, after) > 1.5 * usual)
    late = samples[-1].refused - at(samples, gone + 5).refused
    return {
        "every answer is right": is_right(report),
        f"saved {saved:.0f} a second, {saved / options.capacity:.0%} of the capacity": saved >= 0.9 * options.capacity,
        f"the slowest window took {slowest:.0f} ms": slowest <= 1000,
        f"the backlog had gone at {gone:.0f} s, and {late:.0f} were refused from 5 s later": late == 0
        and gone + 5 < END_S,
    }


def merchant(options: argparse.Namespace) -> dict[str, bool]:
    others, hot = options.capacity // 4, 2 * options.capacity
    rates: list[list[float]] = [[0, others // 10], [15, others], [RISE_S, others]]
    control, _ = run(options, workload(options.nodes, rates, name="no-busy-merchant", seconds=FALL_S))
    rates += [[RISE_S + 0.01, others + hot]]
    busy = [{"from": RISE_S, "to": FALL_S, "merchants": 1, "share": hot / (others + hot)}]
    report, _ = run(options, workload(options.nodes, rates, name="busy-merchant", seconds=FALL_S, hot=busy))
    refused, its_refused = (report[who].get("overloaded", 0) for who in ["other_refused", "hot_refused"])
    before, after = control["ack_ms"]["p99"], report["other_ack_ms"]["p99"]
    return {
        "every answer is right": is_right(control) and is_right(report),
        f"the merchant got {its_refused} refusals": its_refused > 0,
        f"the others got {refused}": refused == 0,
        f"their receipts took {after:.0f} ms at p99, against {before:.0f}": after <= before + 50,
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=["flood", "merchant"])
    parser.add_argument("--capacity", type=int, required=True, help="in events a second")
    parser.add_argument("--nodes", type=int, default=18)
    parser.add_argument("--port", type=int, default=7400, help="the first of two for each node")
    parser.add_argument("--tidemark", default="./tidemark", help="another checkout's, for a control")
    options, flags = parser.parse_known_args()
    options.flags = flags or ["--wan"]
    bars = (flood if options.case == "flood" else merchant)(options)
    for bar, is_met in bars.items():
        print("met:   " if is_met else "MISSED:", bar)
    return 0 if all(bars.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
