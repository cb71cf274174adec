#!/usr/bin/env python3
"""Tries each setting at both ends of its range on real processes: under load, with a kill, an emptied disk and a restart of all.

Finals are compared with the receipts, and the audit runs. Where a final is hours away, all clocks are moved ahead at the end.
"""
import argparse
import functools
import itertools
import json
import random
import re
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter, namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import web
from cluster import Cluster, Trouble
from rules import STATE_CODES, Rules, Truth, is_final, micros, saved_copy
from web import MS, SECOND, now

LONGEST, LARGEST = "36500d", "999999999"  # what a duration and a number can be
RESOURCES = "unauthenticated_connections peer_handshakes connections request_bytes reply_bytes streams queries".split()
PATIENCE = 180
KEYS = [f"m{n}" for n in range(400)]

# `widest` caps the events' own stamps, `bound` is what exact clocks declare, and `saves` is whether any event can meet the rules.
Case = namedtuple("Case", "nodes settings rate widest bound java saves", defaults=(300, None, None, "", True))
CASES = {
    "defaults": Case(3, ""),
    "low": Case(4, "window=10ms within=0 partitions=1 memory_mb=1 away_after=1s copy_mb_per_s=1 copy_delay=0 clock_faults=0"),
    "high": Case(4, f"window=1h keep={LONGEST} memory_mb={LARGEST} away_after={LONGEST} copy_mb_per_s={LARGEST} copy_delay={LONGEST} clock_faults=9999 match_device=true"),
    "slow-pace": Case(4, f"pace=10 away_after={LONGEST} clock_faults=off"),
    "slow-pace-short-times": Case(4, "pace=10 window=10ms away_after=1s horizon=1s keep=1us"),
    "shortest-keep": Case(4, "keep=1us horizon=1s copy_delay=0"),
    "short-keep": Case(4, "keep=5s horizon=1s window=10ms"),
    "long-horizon": Case(3, "horizon=1d"),
    "long-grace": Case(3, "horizon=1d grace=1d"),
    "long-within": Case(3, "window=9s horizon=1d within=1d", rate=100),
    "wide-stamps": Case(3, "window=9s horizon=1d max_uncertainty=1d", rate=100),
    "wide-stamps-allowed": Case(3, "horizon=1d max_uncertainty=10000s", widest=SECOND),
    "all-longest": Case(3, "window=1h horizon=1d within=1d max_uncertainty=1d grace=1d keep=1us", rate=100),
    "stamps-over-many-windows": Case(3, "window=10ms horizon=10s max_uncertainty=10s within=10s grace=10s memory_mb=1", rate=100),
    "stamps-over-most-windows": Case(3, "window=10ms horizon=100s max_uncertainty=100s within=100s", rate=100),
    "long-window-short-horizon": Case(3, "window=1h horizon=500ms keep=1us memory_mb=1"),
    "short-horizon": Case(3, "horizon=20ms max_uncertainty=20ms within=20ms grace=20ms window=10ms", bound="1ms"),
    "narrow-stamps": Case(3, "max_uncertainty=2us", bound="1us"),
    "shortest-horizon": Case(3, "horizon=2us max_uncertainty=2us within=0", bound="1us", saves=False),
    "five-replicas": Case(5, "replicas=5 partitions=1 window=10ms memory_mb=1"),
    "most-partitions": Case(3, "partitions=4096"),
    "most-partitions-least-memory": Case(4, "partitions=4096 memory_mb=1 keep=30s horizon=2s"),
    "most-partitions-most-replicas": Case(5, "partitions=4096 replicas=5"),
    "most-partitions-shortest-window": Case(3, "partitions=4096 window=10ms"),
    "least-memory": Case(3, "memory_mb=1", rate=5000),
    "largest-limits": Case(3, "copy_delay=30.000001d", java=" ".join(f"-Dtidemark.limit.{name}={2**63 - 1}" for name in RESOURCES)),
    "odd-kinds": Case(3, f"authorization_kind=\"'\\é😀/%&#\t signal_kind={'s' * 2000}"),
}


class Load:
    """Producers that resend, and one subscriber. `doubts` are the (key, time) of copies that may have been saved without a receipt."""

    def __init__(self, cluster, rules, case):
        self.cluster, self.rules, self.case, self.urls = cluster, rules, case, list(cluster.urls.values())
        self.kinds = {kind: cluster.settings.get(f"{kind}_kind", kind) for kind in ("authorization", "signal")}
        self.copies, self.doubts, self.outcomes, self.streamed, self.ended = [], [], Counter(), [], []
        self.stop, self.done, self.first_window = threading.Event(), threading.Event(), rules.start(now() - 200 * MS)
        self.producers = [threading.Thread(target=self.produce, args=(n,), daemon=True) for n in range(len(self.urls))]
        for thread in (*self.producers, threading.Thread(target=self.subscribe, daemon=True)):
            thread.start()

    def event(self, pick, name):
        event = {"id": name, "key": pick.choice(KEYS), "kind": "signal", "device": pick.choice(["d1", "d2"]), "sent": now()}
        if pick.random() < 0.5:
            event.update(kind="authorization", amount=pick.randint(-2000, 9000))
        if pick.random() < 0.03:
            earliest = now() - pick.randint(0, self.rules.grace)
            event.update(earliest=earliest, latest=earliest + pick.choice([0, self.case.widest or self.rules.max_uncertainty]))
            del event["sent"]
        return event

    def post(self, url, events):
        """Returns those to send again."""
        began, reply = now(), web.call(url, "/v1/events", "POST", [{**e, "kind": self.kinds[e["kind"]]} for e in events], timeout=20)
        unsent = reply.status in (429, 503) or "ConnectionRefused" in str(reply.body)[:40]
        receipts = reply.body if reply.status in (200, 207) else [{"status": "refused", "code": "unavailable"} if unsent else {"status": "unknown"}] * len(events)
        self.outcomes.update(r.get("code", r["status"]) for r in receipts)
        self.copies += [saved_copy(e, r) for e, r in zip(events, receipts) if r["status"] == "saved"]
        self.doubts += [(e["key"], e.get("earliest", began), e.get("latest", now())) for e, r in zip(events, receipts) if r["status"] == "unknown"]
        return [e for e, r in zip(events, receipts) if r["status"] == "unknown" or r.get("code") in STATE_CODES]

    def produce(self, number):
        pick, ids = random.Random(number), (f"p{number}.{n}" for n in itertools.count())
        while not self.stop.wait(0.1):
            batch = [self.event(pick, next(ids)) for _ in range(max(2, self.case.rate // 10 // len(self.urls)))]
            if again := self.post(self.urls[number], batch) + batch[: pick.choice([0, 0, 3])]:
                self.post(pick.choice(self.urls), again)

    def subscribe(self):
        last_id, target = None, web.path("results", from_=self.first_window, key=KEYS[:8])
        for url in itertools.cycle(self.urls):
            for event_id, result in web.stream(url, target, last_id, 20):
                if result and "code" in result:
                    self.ended.append(result["code"])
                    break
                self.streamed += [result] if result else []
                last_id = event_id or last_id
            if self.done.wait(0.2):
                return


class FarTruth:
    """The right answers. Unlike `rules.Truth`, it does not file each event for each of the thousands of windows in its reach."""

    def __init__(self, rules, copies):
        self.rules, self.events = rules, rules.reference.by_key(copies)
        self.result = functools.cache(self.result)

    def result(self, key, window):
        reach = self.rules.max_uncertainty + self.rules.within + self.rules.window
        return self.rules.reference.result(key, [e for e in self.events[key] if e["earliest"] - reach <= window <= e["latest"] + reach], window)

    agrees = Truth.agrees

    def keys(self, window):
        return {key for key, events in self.events.items() if any(window in self.rules.touched(e) for e in events)}


class Attempt:
    def __init__(self, cluster, case):
        self.cluster, self.case, self.rules, self.notes = cluster, case, Rules(cluster.settings), []
        self.keep = micros(cluster.settings.get("keep", "0"))

    def note(self, text):
        self.notes.append(text)
        print(f"  {time.strftime('%T')} {self.cluster.folder.name}: {text}", flush=True)

    def await_whole(self, after):
        cluster, began = self.cluster, time.monotonic()
        while unwhole := cluster.unwhole():
            if dead := [name for name in unwhole if not cluster.alive(name)]:
                raise Trouble(f"{dead} exited after {after}.")
            if time.monotonic() > began + PATIENCE:
                raise Trouble(f"{unwhole} not whole {PATIENCE} s after {after}.")
            time.sleep(0.5)
        self.note(f"whole {time.monotonic() - began:.0f} s after {after}")

    def faults(self):
        cluster, (first, second, *_) = self.cluster, self.cluster.names
        time.sleep(8)
        cluster.kill([first])
        time.sleep(7)
        cluster.start([first])
        self.await_whole("a kill")
        time.sleep(3)
        cluster.kill([second])
        cluster.wipe(second)
        cluster.start([second])
        self.await_whole("an emptied disk")
        time.sleep(3)
        cluster.kill(cluster.names)
        cluster.start(cluster.names)
        self.await_whole("a kill of all")
        time.sleep(4)

    def reach(self, moment):
        """Waits for that time, or moves all clocks there."""
        if moment < now() + 40 * SECOND:
            return web.sleep_until(moment)
        jump = (moment - now()) // MS
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda name: self.cluster.must("fault", "clock", name, "--jump-ms", jump), self.cluster.names))
        time.sleep(4)
        self.cluster.command("clock accept")
        self.note(f"clocks moved {jump // 1000} s ahead")

    def read(self, node, *segments, **query):
        """The first answer that is not a 503."""
        deadline = time.monotonic() + PATIENCE
        while True:
            reply = self.cluster.call(node, web.path(*segments, wait="20s", **query), timeout=60)
            rows = reply.body if isinstance(reply.body, list) else [reply.body]
            open_still = reply.status == 200 and (reply.headers.get("Tidemark-Pairs-Status", "final") != "final" or not all(map(is_final, rows)))
            if reply.status not in (None, 503) and not open_still:
                return reply
            if time.monotonic() > deadline or not self.cluster.alive(node):
                raise Trouble(f"No final from {node} for {segments}: {reply.status} {str(reply.body)[:300]}")
            time.sleep(0.5)

    def read_finals(self, windows):
        """{window: its results} of a sample of the windows that are kept, and each owner's own result for one key in each."""
        pick, whole, own = random.Random(1), {}, []
        for window, node in zip([windows[-1], *pick.sample(windows, min(len(windows), 25))], itertools.cycle(self.cluster.names)):
            reply = self.read(node, "windows", window)
            if reply.status == 200:
                whole[window], key = reply.body, pick.choice(reply.body)["key"] if reply.body else KEYS[0]
                replies = [self.read(name, "windows", window, "keys", key, local="true") for name in self.cluster.names]
                own += [each.body for each in replies if each.status == 200]
            elif not (reply.status == 410 and 0 < self.keep < PATIENCE * SECOND):
                raise Trouble(f"Window {window} gives {reply.status} {reply.body}")
        return whole, own

    def run(self):
        cluster, rules = self.cluster, self.rules
        self.await_whole("the start")
        load = Load(cluster, rules, self.case)
        try:
            self.faults()
            load.stop.set()
            for producer in load.producers:
                producer.join()
            self.note(f"receipts {dict(load.outcomes)}")
            if self.case.saves and not any(copy["earliest"] > now() - 10 * SECOND for copy in load.copies):
                raise Trouble("Nothing was saved at the end.")
            last = max([now(), *(copy["latest"] for copy in load.copies)])
            self.reach(rules.start(last) + rules.window + rules.within + rules.grace + SECOND)
            windows = sorted({rules.reference.window_of(copy) for copy in load.copies} | {rules.start(last)})
            whole, own = self.read_finals(windows)
            time.sleep(3)
            self.await_whole("the reads")
        finally:
            load.stop.set()
            load.done.set()
        cluster.must("down")
        code, said, records, _ = cluster.audit()
        if code:
            raise Trouble(f"The audit exited with {code}: {said}")
        names = {name: kind for kind, name in load.kinds.items()}
        self.judge(load, whole, own, [saved_copy({**r, "kind": names.get(r["kind"], r["kind"])}, r) for r in records])

    def judge(self, load, whole, own, records):
        """Where `keep` may have removed the logs, the receipts are the truth, and results near a doubt are passed over."""
        rules, removes, text = self.rules, 0 < self.keep < PATIENCE * SECOND, lambda copy: json.dumps(copy, sort_keys=True)
        if not removes and (lost := set(map(text, load.copies)) - set(map(text, records))):
            raise Trouble(f"{len(lost)} saved copies are not in the logs, such as {min(lost)}")
        truth, margin = FarTruth(rules, load.copies + records), rules.window + rules.max_uncertainty + rules.within + 2 * rules.horizon

        def is_sure(key, window):
            return not removes or not any(key == doubted and start - margin <= window <= end + margin for doubted, start, end in load.doubts)

        results = [r for r in (*itertools.chain(*whole.values()), *own, *load.streamed) if is_sure(r["key"], r["window"])]
        if wrong := [r for r in results if not (is_final(r) and truth.agrees(r))]:
            raise Trouble(f"{len(wrong)} wrong finals, such as {wrong[0]}, not {truth.result(wrong[0]['key'], wrong[0]['window'])}")
        for window, rows in whole.items():
            if missing := truth.keys(window) - {row["key"] for row in rows}:
                raise Trouble(f"Window {window} lacks {sorted(missing)[:5]}")
        streamed = Counter((r["window"], r["key"]) for r in load.streamed)
        reached = max(streamed, default=(0,))[0] - 60 * SECOND  # partitions are streamed at their own pace
        due = {(window, key) for key in KEYS[:8] for e in truth.events[key] for window in rules.touched(e) if load.first_window <= window < reached}
        if any(count > 1 for count in streamed.values()) or due - streamed.keys():
            raise Trouble(f"The stream repeated a final, or missed {sorted(due - streamed.keys())[:5]}")
        if self.case.saves and not removes and not streamed:
            raise Trouble(f"The stream gave nothing: {Counter(load.ended)}")
        self.note(f"{len(results)} finals right, {len(streamed)} of them streamed; streams ended by {dict(Counter(load.ended))}")


def exact_clocks(folder, bound):
    """The flags for clocks that are right, and declare this half-width."""
    (file := folder / "clocks.json").write_text(json.dumps({"clocks": {"offset_ms": 0, "bound_ms": [micros(bound) / MS] * 2, "drift_ppm": 0}}))
    return ["--clocks", file]


def attempt(folder, name, case):
    settings, flags = case.settings.split(" ") if case.settings else [], exact_clocks(folder, case.bound) if case.bound else []
    cluster = Cluster(folder / name, case.nodes, None, settings, flags, {"TIDEMARK_JAVA_OPTS": f"-Xmx1g {case.java}", "JAVA_TOOL_OPTIONS": "-Xmx2g"})
    try:
        cluster.up()
        Attempt(cluster, case).run()
        if errors := [line for log in (cluster.folder / "logs").iterdir() for line in log.read_text().splitlines() if re.search(r"\b(ERROR|SEVERE)\b|^\s+at ", line)]:
            raise Trouble(f"The logs have errors, such as {errors[0]}")
    except Trouble as trouble:
        print(f"{name}: FAILED. {trouble} See {cluster.folder}.", flush=True)
        return False
    finally:
        cluster.command("down")
    print(f"{name}: works.", flush=True)
    shutil.rmtree(cluster.folder)
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"by default all of {', '.join(CASES)}; or settings, as in 'window=10ms keep=1s'")
    folder = Path(tempfile.mkdtemp(prefix="tidemark-extremes-"))
    kept = [attempt(folder, name if name in CASES else f"case-{n}", CASES.get(name) or Case(3, name)) for n, name in enumerate(parser.parse_args().cases or CASES)]
    if all(kept):
        shutil.rmtree(folder)
    return all(kept)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))  # so that the cluster is stopped
    sys.exit(0 if main() else 1)
