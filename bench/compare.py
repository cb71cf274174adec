#!/usr/bin/env python3
"""Times two commits in turn, and exits with 1 if the second is wrong or clearly worse."""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

ROOT = Path(__file__).resolve().parent.parent
Report = dict[str, Any]


class Case(NamedTuple):
    workload: str
    rate: int
    flags: str
    warm: bool = False  # Measured from second 60 to 90, when ids expire and the compilers are done.


CASES = {
    "six-nodes": Case("everyday", 2_000_000, "--nodes 6"),
    "regions": Case("everyday", 240_000, "--nodes 48 --per-process 4 --wan"),
    "one-key": Case("one-key", 1_000_000, "--nodes 6"),
    "resends": Case("resend-storm", 1_000_000, "--nodes 6"),
    "warm": Case("everyday", 2_000_000, "--nodes 6", warm=True),
    "warm-uuids": Case("uuids", 2_000_000, "--nodes 6", warm=True),
    "warm-long-keys": Case("long-keys", 2_000_000, "--nodes 6", warm=True),
    "warm-own-stamps": Case("own-stamps", 200_000, "--nodes 6 --set grace=1s", warm=True),
    "warm-resends": Case("resend-storm", 1_000_000, "--nodes 6", warm=True),
    "warm-devices": Case("everyday", 2_000_000, "--nodes 6 --set match_device=true", warm=True),
    "warm-tls": Case("everyday", 2_000_000, "--nodes 6 --secure", warm=True),
}

# In each of these, less is better.
FIGURES = [
    "cpu_s_per_million",
    "ack_ms.p99",
    "totals_final_ms.p50",
    "totals_final_ms.p99",
    "pairs_final_ms.p99",
    "written_bytes_per_event",
    "disk_bytes_per_event",
    "network_bytes_per_event",
    "messages_per_node_s",
]
TOLERANCE = 1.05


def build(commit: str, folder: Path) -> Path:
    archive = subprocess.run(["git", "archive", "--end-of-options", commit], cwd=ROOT, stdout=subprocess.PIPE)
    if archive.returncode:
        sys.exit(f"{commit} is not a commit of this repository.")
    folder.mkdir()
    subprocess.run(["tar", "-x"], cwd=folder, input=archive.stdout, check=True)
    subprocess.run([folder / "tidemark", "--help"], stdout=subprocess.DEVNULL, check=True)
    return folder / "tidemark"


def run(launcher: Path, case: Case, scale: float, seconds: int | None) -> Report:
    """Both commits get the workload as it is in this checkout."""
    workload = json.loads((ROOT / "workloads" / f"{case.workload}.json").read_text())
    if case.warm:
        workload.update(warmup_seconds=60, seconds=90)
    file = launcher.with_name("workload.json")
    file.write_text(json.dumps(workload))
    command = [str(launcher), "bench", str(file), *case.flags.split()]
    command += [f"--rate={round(case.rate * scale)}", *([f"--seconds={seconds}"] if seconds else [])]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        print(done.stderr[-2000:], file=sys.stderr)
    report: Report = json.loads(done.stdout or "{}")
    return report


def values(reports: list[Report], figure: str) -> list[float]:
    group, _, name = figure.rpartition(".")
    found = [(report.get(group, {}) if group else report).get(name) for report in reports]
    return [value for value in found if value is not None]


def spread(runs: list[float]) -> str:
    return f"{median(runs):g} ({min(runs):g} to {max(runs):g})" if runs else "not reported"


def compare(old: list[Report], new: list[Report]) -> bool:
    """Prints a table, and says whether the new runs hold up."""
    rows = []
    for figure in FIGURES:
        before, after = values(old, figure), values(new, figure)
        comparable = bool(before and after and median(before))
        ratio = f"x{median(after) / median(before):.2f}" if comparable else ""
        rows.append((figure, spread(before), spread(after), ratio, comparable and min(after) > TOLERANCE * max(before)))
    for verdict, needed in ("sustained", sum(values(old, "sustained"))), ("passed", len(new)):
        was, now = sum(values(old, verdict)), sum(values(new, verdict))
        rows.append((verdict, f"{was} of {len(old)}", f"{now} of {len(new)}", "", now < needed))
    for name, left, right, ratio, worse in rows:
        print(f"  {name:<25}{left:<32}{right:<32}{ratio:<7}{'worse' * worse}".rstrip(), flush=True)
    return not any(row[-1] for row in rows)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old")
    parser.add_argument("new")
    parser.add_argument("--case", action="append", choices=CASES, help="by default, all but the warm ones")
    parser.add_argument("--runs", type=int, default=3, help="of each commit; by default 3")
    parser.add_argument("--scale", type=float, default=1, help="multiplies every rate")
    parser.add_argument("--seconds", type=int, help="of each run; by default the workload's")
    asked = parser.parse_args()
    if asked.runs < 1:
        parser.error("--runs must be at least 1")

    holds = True
    with tempfile.TemporaryDirectory(prefix="tidemark-compare-") as folder:
        launchers = [build(asked.old, Path(folder, "old")), build(asked.new, Path(folder, "new"))]
        for name in asked.case or [name for name, case in CASES.items() if not case.warm]:
            print(f"{name:<27}{asked.old[:30]:<32}{asked.new}", flush=True)
            reports = [run(launcher, CASES[name], asked.scale, asked.seconds) for launcher in launchers * asked.runs]
            holds &= compare(reports[0::2], reports[1::2])
    return 0 if holds else 1


if __name__ == "__main__":
    sys.exit(main())
