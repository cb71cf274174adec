"""States that take some work to reach: a sum beyond 64 bits, a clock that stands alone, and lists of members that differ."""
import json
import re
import shutil
import struct
import time

import web
from cluster import Trouble
from contract_attacks import ERROR, RECEIPTS, SUBMIT, dial, final_count
from contract_cli import exits
from contract_clients import Follower
from faults import PATIENCE, STALL
from polls import frame, hello, number, read_frame
from visitor import outcome, same
from web import MS, SECOND, now

LARGEST, BATCH, BATCHES = 10**11 - 1, 65_536, 1_408  # their product is just over 2^63
ONE_LONG_HOLD = ("horizon=1800s", "partitions=1", "memory_mb=1000"), (), {"TIDEMARK_JAVA_OPTS": "-Xmx4g"}
OWN_STAMP, SPELLED_OUT, HEXADECIMAL_ID = 4, 8, 64
SLACK = SECOND  # by which honest clocks may put a frontier ahead
WRONG_BY = 1200 * SECOND  # a cluster file takes offsets of 32 bits


def huge_sum(v):
    """All events have one stamp, under a hold, so the machine's speed does not matter."""
    events = bytearray(b"".join(bytes([OWN_STAMP | HEXADECIMAL_ID]) + b"\1m\4" + struct.pack("<HH", n, 0) + number(2 * LARGEST) for n in range(BATCH)))
    size = len(events) // BATCH

    def all_saved():
        line.sendall(frame(SUBMIT, 1, bytes([events[0] | SPELLED_OUT]) + struct.pack("<q", window) + b"\0" + events[1:]))
        while (reply := read_frame(line))[0] not in (ERROR, RECEIPTS):
            pass
        return reply[0] == RECEIPTS and reply[1].count(b"\0" + struct.pack("<q", window) + b"\0") == BATCH  # each is saved, with that stamp

    with v.held([v.node], 200 * MS) as window, dial(v.cluster.urls[v.node]) as line:
        line.sendall(hello())
        for batch in range(BATCHES):
            events[6::size], events[7::size] = bytes([batch & 255]) * BATCH, bytes([batch >> 8]) * BATCH
            if not web.eventually(all_saved):
                raise Trouble(f"Batch {batch} was not saved.")
    count = BATCH * BATCHES
    wanted = {"status": "final", "count": count, **dict.fromkeys(("sum", "sum_low", "sum_high"), count * LARGEST), "signals": 0}
    with Follower(v.cluster, window) as follower:
        yield same("the window becomes final", follower.reaches(window, 20 * PATIENCE), True)
    yield same("the Java client", [line[3:] for line in follower.lines() if line[0] == "final"], [["m", str(count), str(count * LARGEST), "throws"]])
    for when in ("", " after a restart"):
        yield same("a result" + when, v.result("m", window, wait="60s").get("totals"), wanted)
        yield same("a listing" + when, [result["totals"] for result in v.get("windows", window, wait="60s").body], [wanted])
        yield same("a stream" + when, [result["totals"] for _, result in v.finals(1, from_=window)], [wanted])
        yield exits("get" + when, done := v.cluster.command("get", "m", "--window", window, "--json"), 0)
        yield same("what it printed", json.loads(done.stdout)["totals"], wanted)
        if not when:
            v.cluster.must("down")
            v.cluster.up()


def no_frontier_is_ahead(v, nodes, what):
    until = now() + STALL * SECOND
    while now() < until:
        for node in nodes:
            yield (frontier := v.cluster.status(node).get("frontier") or 0) <= now() + SLACK, f"{what}: {node}'s frontier is {frontier - now()} us ahead"
        time.sleep(0.2)


def serve_on_time(v, nodes, what):
    """Each saves an event at its true time, whose window becomes final once it has ended."""
    def attempt():
        began, reply = now(), v.post([v.event(key := f"timely{next(v.ids)}")], node, timeout=3)
        return reply.status == 200 and (began, {**reply.body[0], "key": key}, now())

    for node in nodes:
        if not (saved := web.eventually(attempt, 2 * PATIENCE)):
            raise Trouble(f"{what}: {node} saves nothing: {v.cluster.status(node).get('not_ready')}")
        began, copy, ended = saved
        yield copy["earliest"] <= ended and began <= copy["latest"], f"{what}: {node} gave {copy} between {began} and {ended}"
        yield same(f"{what}: the final of {copy}", final_count(v, copy, "30s"), 1)
        yield now() >= copy["window"] + v.rules.window, f"{what}: {copy} was final early"


def lone_clock(v):
    """One node runs on while all others are off, and its clock goes wrong. They then start with right clocks."""
    cluster = v.cluster
    for fault in ({"jump_ms": 60_000}, {"jump_ms": 20_000}, {"jump_ms": -3_600_000}, {"drift_ppm": 900_000}):
        lone, *rest = v.random.sample(cluster.names, len(cluster.names))
        cluster.kill(rest)
        yield same("the fault", cluster.call(lone, "/v1/faults/clock", "POST", fault).status, 204)
        yield from no_frontier_is_ahead(v, [lone], f"{fault}, alone")
        cluster.start(rest)
        yield from no_frontier_is_ahead(v, cluster.names, f"{fault}, as the others start")
        yield from serve_on_time(v, rest, fault)
        yield same(f"{fault}: the lone node's answer", outcome(v.send(v.event(), lone)), "clock-untrusted")
        cluster.call(lone, "/v1/faults/clock", "POST", {"reset": True})
        yield from serve_on_time(v, [lone], f"{fault}, repaired")
        cluster.await_whole()


def half_of_the_clocks(v):
    """All start, two of four with clocks that are far ahead and agree. Then one of those is repaired."""
    cluster, config = v.cluster, v.cluster.folder / "cluster.toml"
    cluster.must("down")
    text, wrong = config.read_text(), v.random.sample(cluster.names, 2)
    for node in wrong:
        text = re.sub(rf'(name = "{node}"\n(?:.+\n)*?clock = {{ offset_us = )-?\d+', rf"\g<1>{WRONG_BY}", text)
    config.write_text(text)
    cluster.start(cluster.names)
    web.eventually(lambda: all(map(cluster.status, cluster.names)))
    for _ in range(2):
        yield from no_frontier_is_ahead(v, cluster.names, "without a majority")
        for node, ahead in ((node, ahead) for node in cluster.names for ahead in (0, WRONG_BY)):
            yield same(f"{node}, without a majority", outcome(v.send(v.event(sent=now() + ahead), node)), "clock-untrusted")
    cluster.call(wrong[0], "/v1/faults/clock", "POST", {"jump_ms": -WRONG_BY // MS})
    yield from serve_on_time(v, [node for node in cluster.names if node != wrong[1]], "with three right clocks")
    yield same("the clock that is still wrong", outcome(v.send(v.event(), wrong[1])), "clock-untrusted")


def lists_differ(v):
    """The same past goes on twice, each time with another node added and never started. One node then gets the other list."""
    cluster, odd, aside = v.cluster, v.node, v.cluster.folder.parent / "aside"
    layout = cluster.data(odd) / "members/layout"

    def list_after_adding(name):
        cluster.up()
        new = {"name": name, "region": cluster.node(odd)["region"], "peer": "127.0.0.1:1", "client": "127.0.0.1:2"}
        if cluster.call(odd, "/v1/members/add", "POST", {"nodes": [new]}).status != 200 or not web.eventually(
                lambda: all(name in str(cluster.members(node)) for node in cluster.names) and layout.exists()):
            raise Trouble(f"{name} was not added.")
        time.sleep(STALL / 2)
        cluster.must("down")
        return layout.read_bytes()

    def complains(node):
        return "list of members differs" in str(cluster.status(node).get("not_ready"))

    (old,) = v.save([v.event("old")])
    yield same("an old final", final_count(v, old := {"key": "old", "window": v.rules.reference.window_of(old)}, "30s"), 1)
    cluster.must("down")
    shutil.copytree(cluster.folder / "data", aside)
    other_list = list_after_adding("one")
    shutil.rmtree(cluster.folder / "data")
    aside.rename(cluster.folder / "data")
    shutil.rmtree(cluster.folder / "notes")  # by which the nodes would know that they have run on later folders
    cluster.must_recover("moved", *cluster.names)  # a false word, without which the same past can't run twice
    list_after_adding("another")
    layout.write_bytes(other_list)
    cluster.start(cluster.names)
    yield same("all say so", web.eventually(lambda: all(map(complains, cluster.names))), True)
    idle = {"key": "idle", "window": v.rules.start(now()) + 2 * v.rules.window}
    time.sleep(STALL)
    for node in cluster.names:
        yield same(f"{node} is not ready", cluster.call(node, "/readyz").status, 503)
        yield same("a new final", final_count(v, idle), None)
    cluster.kill([odd])
    cluster.wipe(odd)
    cluster.start([odd])
    yield from serve_on_time(v, cluster.names, "after the odd node was emptied")
    yield same("the old final", {final_count(v, old, "30s") for _ in cluster.names}, {1})
