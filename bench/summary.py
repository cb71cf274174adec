#!/usr/bin/env python3
"""Shortens each JSON line of `tidemark bench` or `peer/run` on standard input. Times are p50/p99, in ms."""

import json
import sys
from typing import Any

Report = dict[str, Any]
TIMES = {"ack": "ack_ms", "totals": "totals_final_ms", "pairs": "pairs_final_ms", "alerts": "alert_final_ms"}
BYTES = ["written", "disk", "network", "cross_region"]
WRONG_ANSWERS = ["wrong", "lost", "doubled", "disagreements", "broken_bounds"]
OTHER_FAILURES = ["shed", "unacknowledged", "missing_finals", "unresolved", "mishaps"]


def tidemark(report: Report) -> list[str]:
    flags = report["flags"]
    parts = [f"{report['workload']} n={flags['nodes']} rate={flags['rate']} seed={flags['seed']}"]
    parts += [f"passed={report['passed']} sustained={report['sustained']} cpu={report['cpu_s_per_million']}"]
    parts += [f"{name}={report[name]}" for name in WRONG_ANSWERS + OTHER_FAILURES if report.get(name)]
    for name, field in {**TIMES, "provisional": "provisional_ms"}.items():
        if report.get(field, {}).get("p50") is not None:
            parts += [f"{name}={report[field]['p50']:.0f}/{report[field]['p99']:.0f}"]
    parts += [f"{name}={size:.0f}B" for name in BYTES if (size := report.get(f"{name}_bytes_per_event"))]
    parts += [f"messages={report['messages_per_node_s']} rss={report['peak_rss_mb']}"]
    parts += [f"saved={report['saved_per_s']} overloaded={report['refused'].get('overloaded', 0)}"]
    return parts + [f"{fault['do']}={fault['slowest_window_ms']}" for fault in report.get("faults", [])]


def peer(report: Report) -> list[str]:
    options = report["options"]
    return [
        f"peer job={options['job']} rate={options['rate']} passed={report['correct']} sustained={report['sustained']}",
        f"cpu={report['cpu_s_per_million']} of_flink={report['flink_cpu_s_per_million']}",
        f"final={report['final_p50_ms']}/{report['final_p99_ms']} lag_growth={report['lag_growth_ms']}",
        f"rss={report['flink_peak_rss_mb']}",
        *(f"{name}={value}" for name, value in report.items() if name.startswith(("ack_", "rows_"))),
    ]


if __name__ == "__main__":
    for line in sys.stdin:
        parsed = json.loads(line)
        print(*(peer(parsed) if "options" in parsed else tidemark(parsed)), flush=True)
