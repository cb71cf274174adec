#!/usr/bin/env python3
"""Times the finals of a benchmark while other work competes for its nodes.

  quiet   nothing does
  views   there are far more views than the nodes can compute
  audit   `audit --url` runs again and again, on cores that the nodes don't have

Usage: bench/probes/neighbours.py MODE [EVENTS_PER_S [SECONDS]]
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TIDEMARK = os.environ.get("TIDEMARK", str(ROOT / "tidemark"))
PORT = 7800
URL = f"http://127.0.0.1:{PORT}"
FIELDS = "ALTER TABLE events ADD IF NOT EXISTS card STRING; ALTER TABLE events ADD IF NOT EXISTS country STRING;"
VIEWS = "".join(
    f"""CREATE VIEW costly{n} AS SELECT COUNT(DISTINCT id) AS ids, COUNT(DISTINCT key) AS shops
    FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '{600 + n}' SECONDS))
    GROUP BY {("card", "country")[n % 2]}, window_start, window_end HAVING ids > 2 AND shops > 1;"""
    for n in range(100)
)
FIGURES = ["saved_per_s", "ack_ms", "totals_final_ms", "pairs_final_ms", "cpu_s_per_million"]


def get(path: str) -> str:
    """Empty while the node does not answer."""
    try:
        with urllib.request.urlopen(URL + path, timeout=10) as reply:
            return str(reply.read().decode())
    except OSError:
        return ""


def on(cores: list[int], *arguments: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), TIDEMARK, *map(str, arguments)]


def main(mode: str, rate: str = "500000", seconds: str = "50") -> None:
    cores = sorted(os.sched_getaffinity(0))
    ours, others = cores[len(cores) // 4 :], cores[: len(cores) // 4]
    seen: dict[str, float] = {}
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "rules.json").write_text((ROOT / "workloads/rules.json").read_text())
        (folder / "rules.sql").write_text(FIELDS)
        (folder / "views.sql").write_text(VIEWS)
        options = ["--nodes=6", f"--rate={rate}", f"--seconds={seconds}", f"--port={PORT}", f"--dir={folder}"]
        with (folder / "report").open("w") as report:
            bench = subprocess.Popen(on(ours, "bench", folder / "rules.json", *options), stdout=report)
        while bench.poll() is None and "country" not in get("/v1/fields"):
            time.sleep(0.2)
        if mode == "views":
            seen["sql_exit"] = subprocess.call(
                on(others, "sql", "--url", URL, folder / "views.sql"), stdout=subprocess.DEVNULL
            )
        while bench.poll() is None:
            time.sleep(0.5)
            if mode == "audit":
                audit = subprocess.run(on(others, "audit", "--url", URL, "--json"), capture_output=True, check=False)
                if audit.returncode == 0:
                    seen["audited_copies"] = seen.get("audited_copies", 0) + json.loads(audit.stdout)["copies"]
            for metric, value in re.findall(
                r"(?m)^tidemark_(view_lag_seconds|view_disk_bytes)\S* (\S+)", get("/metrics")
            ):
                seen[metric] = max(seen.get(metric, 0), float(value))
        figures = json.loads((folder / "report").read_text().splitlines()[-1])
    print(json.dumps({"mode": mode, "bench_exit": bench.returncode} | seen | {one: figures[one] for one in FIGURES}))


if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in ("quiet", "views", "audit"):
        sys.exit(__doc__)
    main(*sys.argv[1:])
