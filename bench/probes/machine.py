#!/usr/bin/env python3
"""Records what a Linux machine and its Java threads do, until it is stopped. phases.py reads that.

    bench/probes/machine.py 1 > london-0.machine     # a line of JSON each second

Every figure is a share of the period, so 1 is one core, or a disk that was never idle.
"""

import contextlib
import json
import os
import sys
import time
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def machine_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    seconds = {state: int(count) / TICKS_PER_S for state, count in zip(CPU_STATES, ticks, strict=False)}
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    seconds["disk"] = max(int(disk[12]) for disk in disks) / 1000
    return seconds


def thread_seconds() -> dict[str, float]:
    """How long each thread has run, and how long it has waited for a core."""
    seconds = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "comm").read_text() == "java\n":
                for task in (process / "task").iterdir():
                    name = f"{task.name} {(task / 'comm').read_text().strip()}"
                    ran, queued, _ = (task / "schedstat").read_text().split()
                    seconds[f"ran {name}"] = int(ran) / 1e9
                    seconds[f"queued {name}"] = int(queued) / 1e9
    return seconds


def main(period_s: float) -> None:
    before: dict[str, float] = {}
    before_s = time.monotonic()
    while True:
        now = machine_seconds() | thread_seconds()
        elapsed_s = time.monotonic() - before_s
        before_s += elapsed_s
        if before:
            shares = {name: round((total - before.get(name, 0)) / elapsed_s, 3) for name, total in now.items()}
            line = {"time": round(time.time(), 2)} | {name: share for name, share in shares.items() if share}
            print(json.dumps(line), flush=True)
        before = now
        # In the middle of a second, so as not to disturb a window's end.
        time.sleep(period_s - (time.time() - 0.5) % period_s)


if __name__ == "__main__":
    main(float(sys.argv[1]))
