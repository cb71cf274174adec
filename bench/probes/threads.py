#!/usr/bin/env python3
"""Runs a command, and tells what each kind of thread in its child processes took, in cores.

    bench/probes/threads.py ./tidemark bench workloads/everyday.json --nodes 6

The table goes to standard error, with a column for every ten seconds. Each cell has all threads
of the kind, and after a slash the busiest. The last row has the busiest process. It needs Linux.
"""

import contextlib
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

PERIOD_S = 10
SHOWN_KINDS = 9


def read_threads(parent: int) -> dict[Path, tuple[str, float]]:
    """The kind and the CPU seconds so far of each thread of the parent's children."""
    threads = {}
    for children in Path(f"/proc/{parent}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in children.read_text().split():
                for task in Path(f"/proc/{child}/task").glob("*"):
                    with contextlib.suppress(OSError):
                        kind = re.split("[-#\n]", (task / "comm").read_text())[0]
                        nanos = int((task / "schedstat").read_text().split()[0])
                        threads[task] = (kind, nanos / 1e9)
    return threads


def main() -> int:
    command = subprocess.Popen(sys.argv[1:])
    seconds_before: dict[Path, float] = defaultdict(float)
    periods: list[dict[str, float]] = []
    peaks: list[dict[str, float]] = []
    busiest_processes: list[float] = []
    while True:
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(PERIOD_S)
            break
        cores: dict[str, float] = defaultdict(float)
        busiest: dict[str, float] = defaultdict(float)
        processes: dict[Path, float] = defaultdict(float)
        for task, (kind, seconds) in read_threads(command.pid).items():
            share = (seconds - seconds_before[task]) / PERIOD_S
            for row in (kind, "all"):
                cores[row] += share
                busiest[row] = max(busiest[row], share)
            processes[task.parent] += share
            seconds_before[task] = seconds
        periods.append(cores)
        peaks.append(busiest)
        busiest_processes.append(max(processes.values(), default=0))
    kinds = {kind for period in periods for kind in period}
    for kind in sorted(kinds, key=lambda one: -sum(each[one] for each in periods))[:SHOWN_KINDS]:
        cells = (f"{period[kind]:5.2f}/{peak[kind]:.2f}" for period, peak in zip(periods, peaks, strict=True))
        print(f"{kind:16}", *cells, file=sys.stderr)
    print(f"{'one process':16}", *(f"{most:10.2f}" for most in busiest_processes), file=sys.stderr)
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
