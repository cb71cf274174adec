"""Events and reads go through gateways alone, which are killed, paused and lied to while nodes fail behind them."""

import itertools
import json
import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import web
from contract_cli import exits
from rules import STATE_CODES, Truth, identity, is_final, saved_copy
from visitor import Visitor, same
from web import MS, SECOND, now

CLUSTER = 3, (), ("--gateways", 9)
KEYS = [f"m{n}" for n in range(8)]
PRODUCERS = 4
FAULT_SECONDS = 4
PATIENCE = 30
FORGOTTEN = 8  # seconds after which no node remembers what a witness has said

Json = dict[str, Any]
Evidence = Iterator[tuple[bool, object]]


class Traffic:
    """Producers and a subscriber, which turn to any other gateway when one fails them."""

    def __init__(self, v: Visitor, urls: list[str]) -> None:
        self.urls, self.stop, self.give_up = urls, threading.Event(), threading.Event()
        self.first_window = v.rules.start(now())
        self.tries: list[tuple[Json, Json, int, int]] = []  # an event, its receipt, and when it was sent and answered
        self.finals: list[Json] = []
        self.producers = [
            threading.Thread(target=self.produce, args=(f"p{n}", random.Random(n))) for n in range(PRODUCERS)
        ]
        self.subscriber = threading.Thread(target=self.subscribe, args=(random.Random(0),))
        for thread in (*self.producers, self.subscriber):
            thread.start()

    def produce(self, name: str, pick: random.Random) -> None:
        ids = (f"{name}.{n}" for n in itertools.count())
        while not self.stop.wait(0.02):
            batch: list[Json] = [
                {"id": next(ids), "key": pick.choice(KEYS), "kind": "signal", "sent": now()} for _ in range(6)
            ]
            for event in batch[::2]:
                event.update(kind="authorization", amount=pick.randint(-500, 9000))
            batch[0].update(earliest=now() - pick.randint(0, 20) * MS, latest=now() + 5 * MS)
            while batch and not self.give_up.is_set():
                began = now()
                reply = web.call(pick.choice(self.urls), "/v1/events", "POST", batch, timeout=0.5)
                receipts = reply.body if reply.status in (200, 207) else [{"status": "unknown"}] * len(batch)
                self.tries += [(event, receipt, began, now()) for event, receipt in zip(batch, receipts, strict=True)]
                batch = [
                    event
                    for event, receipt in zip(batch, receipts, strict=True)
                    if receipt["status"] == "unknown" or receipt.get("code") in STATE_CODES
                ]
                self.stop.wait(0.02 * bool(batch))

    def subscribe(self, pick: random.Random) -> None:
        last_id = None
        while not self.give_up.wait(0.05):
            for event_id, result in web.stream(
                pick.choice(self.urls), web.path("results", from_=self.first_window), last_id, 3
            ):
                if self.give_up.is_set() or (result and "code" in result):
                    break
                self.finals += [result] if result else []
                last_id = event_id or last_id

    def saved_since(self, moment: int) -> bool:
        return any(receipt["status"] == "saved" and began > moment for _, receipt, began, _ in self.tries[-200:])

    def final_after(self, moment: int) -> bool:
        return any(result["window"] > moment for result in self.finals[-1:])


def through_faults(v: Visitor) -> Evidence:
    cluster, pick = v.cluster, random.Random(1)

    def gateways() -> dict[str, Json]:
        return {row["name"]: row for row in json.loads((cluster.folder / "gateways.json").read_text())}

    def send_signal(names: list[str], number: int) -> None:
        for name in names:
            os.kill(gateways()[name]["pid"], number)

    def start(names: list[str]) -> None:
        web.eventually(lambda: not any(cluster.running(gateways()[name]) for name in names))
        cluster.start(names)
        web.eventually(lambda: all(web.call(gateways()[name]["http"], "/readyz").status == 200 for name in names))

    def clocks(names: list[str], **how: object) -> None:
        for name in names:
            web.call(gateways()[name]["http"], "/v1/faults/clock", "POST", how)

    def goes_on(what: str, begin: Callable[[], object], end: Callable[[], object]) -> Evidence:
        begin()
        began = now()
        time.sleep(FAULT_SECONDS)
        yield same(f"events are saved, {what}", web.eventually(lambda: traffic.saved_since(began), PATIENCE), True)
        yield same(f"finals come, {what}", web.eventually(lambda: traffic.final_after(began), PATIENCE), True)
        end()

    names, node = list(gateways()), cluster.names[0]
    traffic = Traffic(v, [row["http"] for row in gateways().values()])
    try:
        killed, paused, stopped = (pick.sample(names, 3) for _ in range(3))
        yield from goes_on("with a third killed", lambda: send_signal(killed, signal.SIGKILL), lambda: start(killed))
        yield from goes_on(
            "with a third paused",
            lambda: send_signal(paused, signal.SIGSTOP),
            lambda: send_signal(paused, signal.SIGCONT),
        )
        yield from goes_on("with a third stopped", lambda: send_signal(stopped, signal.SIGTERM), lambda: start(stopped))
        yield from goes_on(
            "with a node killed", lambda: cluster.kill([node]), lambda: (cluster.start([node]), cluster.await_whole())
        )
        yield from goes_on(
            "with a node paused",
            lambda: cluster.signal([node], signal.SIGSTOP),
            lambda: cluster.signal([node], signal.SIGCONT),
        )
        cluster.await_whole()
        for how in (
            {"jump_ms": 3_600_000},
            {"jump_ms": -400},
            {"freeze": True},
            {"drift_ppm": 200_000},
            {"widen_ms": 5000},
        ):
            yield from goes_on(
                f"with one clock at {how}",
                partial(clocks, names[:1], **how),
                lambda: clocks(names[:1], reset=True),
            )
        time.sleep(FORGOTTEN)
        all_lie_from = now()
        for how in ({"jump_ms": 3_600_000}, {"freeze": True}):
            yield from goes_on(
                f"with all gateways' clocks at {how}",
                partial(clocks, names, **how),
                lambda: clocks(names, reset=True),
            )
        traffic.stop.set()
        web.eventually(lambda: not any(thread.is_alive() for thread in traffic.producers), PATIENCE)
        last = {"id": "last", "key": "last", "kind": "signal"}
        time.sleep(2)
        last_window = v.rules.start(now() - SECOND)
        web.eventually(lambda: web.call(traffic.urls[0], "/v1/events", "POST", [{**last, "sent": now()}]).status == 200)
        yield same(
            "the stream reaches the end",
            web.eventually(lambda: any(result["key"] == "last" for result in traffic.finals[-9:])),
            True,
        )
    finally:
        traffic.stop.set()
        traffic.give_up.set()
        for thread in (*traffic.producers, traffic.subscriber):
            thread.join()
    yield exits("down", cluster.command("down"), 0)
    code, said, records, _ = cluster.audit()
    yield code == 0, said
    yield from judge(v, traffic, list(records), all_lie_from, last_window)


def judge(v: Visitor, traffic: Traffic, records: list[Json], all_lie_from: int, last_window: int) -> Evidence:
    logged = {(*identity(record), record["earliest"], record["latest"]) for record in records}
    for event, receipt, began, ended in traffic.tries:
        if receipt["status"] == "saved":
            copy = saved_copy(event, receipt)
            yield (*identity(copy), copy["earliest"], copy["latest"]) in logged, ["saved, and not in the logs", copy]
            if "earliest" in event:
                yield same("an own stamp", (copy["earliest"], copy["latest"]), (event["earliest"], event["latest"]))
            elif ended < all_lie_from:
                yield (
                    copy["earliest"] <= ended and began <= copy["latest"],
                    ["a stamp misses its call", copy, began, ended],
                )
    only_refused = {identity(event) for event, *_ in traffic.tries} - {
        identity(event) for event, receipt, *_ in traffic.tries if receipt["status"] != "refused"
    }
    yield same(
        "events that were only ever refused, in the logs",
        only_refused & {identity(record) for record in records},
        set(),
    )
    truth = Truth(v.rules, records)
    yield from ((is_final(result) and truth.agrees(result), ["a wrong final", result]) for result in traffic.finals)
    streamed = sorted((result["window"], result["key"]) for result in traffic.finals if result["window"] < last_window)
    wanted = sorted(
        (window, key)
        for window, keys in truth.keys.items()
        if traffic.first_window <= window < last_window
        for key in keys
    )
    yield streamed == wanted, ["the stream has not each final once", sorted(set(streamed) ^ set(wanted))[:10]]
