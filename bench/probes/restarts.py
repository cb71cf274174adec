#!/usr/bin/env python3
"""Runs `bench` with its faults, and accounts for each second of each node that starts again.

    bench/probes/restarts.py ./tidemark bench workloads/recover-hub.json --wan

For each such node it prints, second by second until it is ready: the cores that each kind of its
threads took, how long they waited for a core, the machine's idle cores, the megabytes of snapshots
that it has copied, and what it waits for. Then its log. All goes to standard error. It needs Linux.
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

KINDS = ("java", "C", "G", "node", "owner", "worker")
HEADING = "  s  main  jit   gc node ownr work wait | idle    MB  waits for"
SECONDS_AFTER_READY = 2


@dataclass
class Restart:
    name: str
    pid: int
    url: str
    log: Path
    started_at: float
    ready_seconds: int = 0
    rows: list[str] = field(default_factory=list)
    before: dict[Path, tuple[int, int]] = field(default_factory=dict)

    def sample(self, period: float, idle_cores: float) -> None:
        cores: dict[str, float] = defaultdict(float)
        for task in Path(f"/proc/{self.pid}/task").glob("*"):
            with contextlib.suppress(OSError):
                name = (task / "comm").read_text()
                ran, waited = map(int, (task / "schedstat").read_text().split()[:2])
                ran_before, waited_before = self.before.get(task, (0, 0))
                self.before[task] = (ran, waited)
                kind = next((one for one in KINDS if name.startswith(one)), "java")
                cores[kind] += (ran - ran_before) / 1e9 / period
                cores["wait"] += (waited - waited_before) / 1e9 / period
        copied_mb, reason = self.ask()
        self.ready_seconds += reason == "ready"
        figures = " ".join(f"{cores[kind]:4.1f}" for kind in (*KINDS, "wait"))
        age = time.time() - self.started_at
        self.rows.append(f"{age:4.1f} {figures} | {idle_cores:4.1f} {copied_mb:5.0f}  {reason}")

    def ask(self) -> tuple[float, str]:
        try:
            reasons = json.loads(get(self.url + "/v1/status"))["not_ready"]
            metrics = get(self.url + "/metrics")
        except OSError:
            return 0, "?"
        copied = re.search(r"^tidemark_snapshot_\w*bytes\w* (\S+)", metrics, re.MULTILINE)
        words = [summary(json.dumps(reason)) for reason in reasons]
        return float(copied[1]) / 1e6 if copied else 0, ",".join(words) or "ready"

    def report(self) -> str:
        lines = [f"{self.name}, started at {self.started_at % 1000:.1f}", HEADING, *self.rows]
        for line in self.log.read_text().splitlines():
            with contextlib.suppress(ValueError):
                age = datetime.fromisoformat(line[:23]).timestamp() - self.started_at
                if 0 <= age <= len(self.rows) + 1:
                    lines.append(f"{age:4.1f} {line.split(' - ', 1)[-1][:130]}")
        return "\n".join(lines)


def summary(reason: str) -> str:
    known = (word for word in ("keys", "lanes", "clock", "lease") if word in reason)
    return next(known, reason[:40])


def get(url: str) -> str:
    with urllib.request.urlopen(url, timeout=0.3) as reply:
        return str(reply.read().decode())


def started_at(pid: int) -> float:
    ticks = int(Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[19])
    uptime = float(Path("/proc/uptime").read_text().split()[0])
    return time.time() - uptime + ticks / os.sysconf("SC_CLK_TCK")


def idle_seconds() -> float:
    mine = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in mine) / 100


def find_restarts(folder: Path, pids: dict[str, int]) -> list[Restart]:
    found = []
    for listing in folder.glob("*/nodes.json"):
        with contextlib.suppress(OSError, ValueError):
            for node in json.loads(listing.read_text()):
                name, pid = node["name"], node.get("pid")
                if pid and pids.setdefault(name, pid) != pid:
                    found.append(Restart(name, pid, node["http"], Path(node["log"]), started_at(pid)))
                    pids[name] = pid
    return found


def main() -> int:
    with tempfile.TemporaryDirectory() as folder:
        command = subprocess.Popen([*sys.argv[1:], "--dir", folder, "--keep-data"])
        pids: dict[str, int] = {}
        restarts: list[Restart] = []
        sampled_at, idle_before = time.time(), idle_seconds()
        while command.poll() is None:
            time.sleep(max(0, sampled_at + 1 - time.time()))
            now, idle = time.time(), idle_seconds()
            restarts += find_restarts(Path(folder), pids)
            for one in restarts:
                if one.ready_seconds < SECONDS_AFTER_READY and pids[one.name] == one.pid:
                    one.sample(now - sampled_at, (idle - idle_before) / (now - sampled_at))
            sampled_at, idle_before = now, idle
        print(*(one.report() for one in restarts), sep="\n\n", file=sys.stderr)
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
