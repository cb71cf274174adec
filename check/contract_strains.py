"""Ordinary trouble that other faults miss: a disk that fills by itself, a silent connection, and odd or wide input."""

import os
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from urllib.parse import urlsplit

import harms
import web
from cluster import Cluster, Trouble
from contract_attacks import all_alive, dial, peer_urls
from contract_cli import exits
from contract_views import Evidence, repeating, run_sql
from faults import PATIENCE, STALL
from payments import Payments
from polls import ASK, WELCOME, frame, hello, number, read_frame
from visitor import Visitor, problem, same
from web import SECOND, now

TINY_HEAP = {"TIDEMARK_JAVA_OPTS": "-Xmx256m"}
RESERVE = 256 * 2**20  # bytes; with less free, a disk counts as full
ANSWER = 8
UNREADABLE, INVALID, ELSEWHERE = -1, 9, 13  # an ERROR, and two kinds of answer


def mount_small_disk(folder: object, size: int) -> bool:
    command = ["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", str(folder)]
    return subprocess.run(command, capture_output=True).returncode == 0


def may_mount() -> bool:
    with tempfile.TemporaryDirectory() as folder:
        return mount_small_disk(folder, 2**20) and subprocess.run(["umount", folder]).returncode == 0


def stop(cluster: Cluster, node: str) -> None:
    cluster.signal([node], signal.SIGTERM)
    web.eventually(lambda: not cluster.alive(node))


def full_disk_and_restarts(v: Visitor) -> Evidence:
    """The cluster's own events fill one disk of three, as far as they can. Then each node restarts in turn."""
    cluster, payments, (small, *others) = v.cluster, Payments(v), v.cluster.names

    def free() -> int:
        return shutil.disk_usage(cluster.data(small)).free

    def flood(node: str) -> None:
        events = [v.event(f"m{n % 97}", device=os.urandom(128).hex()) for n in range(2000)]
        payments.in_doubt.update(event["key"] for event in events)
        receipts = v.post(events, node).body
        sent.append(str(receipts).count("'saved'") * 128)

    cluster.await_whole()
    cluster.kill([small])
    if not mount_small_disk(cluster.data(small), RESERVE + 20 * 2**20):
        raise Trouble("Could not mount a small disk.")
    try:
        cluster.start([small])
        cluster.await_whole()
        sent: list[int] = []  # bytes that no compression can save
        with repeating(*(partial(flood, node) for node in others * 2)):
            web.eventually(lambda: free() < 2**16 or sum(sent) > RESERVE, 6 * PATIENCE)
        yield free() < RESERVE * 2 / 3, f"The disk has {free()} bytes free, so this fault tests nothing."
        time.sleep(STALL)
        yield from payments.go_on("beside a full disk", others)
        for node in (*others, small):
            stop(cluster, node)
            cluster.start([node])
            web.eventually(partial(cluster.status, node))
            yield from payments.go_on(f"after a restart of {node}", others)
        yield from payments.are_final("beside a full disk")
        yield all_alive(v, "beside a full disk")
    finally:
        cluster.kill([small])
        subprocess.run(["umount", "--lazy", cluster.data(small)])


@dataclass
class Connection:
    """One that has gone silent stays open, and its bytes are still acknowledged."""

    greeting: bytes = b""
    silent: bool = False

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(2**16):
                self.greeting = self.greeting or data[:100]
                if not self.silent:
                    sink.sendall(data)
        with suppress(OSError):
            if not self.silent:
                sink.shutdown(socket.SHUT_RDWR)


@contextmanager
def proxied(cluster: Cluster) -> Iterator[list[Connection]]:
    """Restarts the cluster with a proxy before each peer port, at another loopback address. Yields its connections."""

    def serve(listener: socket.socket, url: str) -> None:
        with suppress(OSError):
            while caller := sockets.enter_context(listener.accept()[0]):
                try:
                    node = sockets.enter_context(dial(url))
                except OSError:
                    caller.close()
                    continue
                node.settimeout(None)
                connections.append(connection := Connection())
                for ends in ((caller, node), (node, caller)):
                    threading.Thread(target=connection.carry, args=ends, daemon=True).start()

    connections: list[Connection] = []
    cluster.must("down")
    with ExitStack() as sockets:
        for url in peer_urls(cluster):
            listener = sockets.enter_context(socket.create_server(("127.0.0.2", urlsplit(url).port)))
            sockets.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=serve, args=(listener, url), daemon=True).start()
        file = cluster.folder / "cluster.toml"
        file.write_text(file.read_text().replace('peer = "127.0.0.1:', 'listen = "127.0.0.1"\npeer = "127.0.0.2:'))
        cluster.start(cluster.names)
        if not cluster.await_whole():
            raise Trouble("The nodes are not whole behind proxies.")
        yield connections


def silent_connections(v: Visitor) -> Evidence:
    """Two nodes' connections deliver nothing more. A detour hides that, until the third stops. Then all go silent."""
    cluster, payments, (*pair, third) = v.cluster, Payments(v), v.cluster.names
    with proxied(cluster) as connections:
        yield from payments.go_on("behind proxies", cluster.names)
        between = [each for each in connections if all(node.encode() in each.greeting for node in pair)]
        yield bool(between), f"No connection between {pair} was found."
        for each in between:
            each.silent = True
        time.sleep(2 * STALL)
        yield from payments.go_on("with a silent connection", cluster.names)
        stop(cluster, third)
        yield from payments.go_on("without the detour", pair)
        cluster.start([third])
        cluster.await_whole()
        for each in list(connections):
            each.silent = True
        yield from payments.go_on("after all connections went silent", cluster.names)
        yield from payments.are_final("after silent connections")
        yield all_alive(v, "after silent connections")


def text(data: bytes) -> bytes:
    return bytes(number(len(data)) + data)


def queries(key: bytes, name: bytes, moment: int) -> dict[str, bytes]:
    """Each query of binary-protocol.md that has an id, and unless the key is a fair one, each that has a key."""
    at = struct.pack("<q", moment)
    with_id = {
        "a look-up": b"\5" + text(key) + b"\0" + text(name) + b"\1" + at,
        "a look-up without sent": b"\5" + text(key) + b"\0" + text(name) + b"\0",
        "pairs": b"\4" + text(key) + at + b"\2\1" + text(name) + b"\0\x0a\0\0",
    }
    with_key = {
        "a result": b"\3" + text(key) + at,
        "events": b"\6" + text(key) + at + b"\x0a\0",
        "totals": b"\x14\1" + text(key) + at + b"\1",
        "finals": b"\0" + at + b"\2\0\1\1" + text(key),
    }
    return with_id if key == b"k" else with_id | with_key


def impossible_names(v: Visitor) -> Evidence:
    """Every node is asked, for every partition, about keys and ids that no event can have."""
    cluster, payments = v.cluster, Payments(v)
    partitions = int(cluster.status(v.node)["settings"]["partitions"])

    def answers(query: bytes) -> Counter[int]:
        asks = [number(node) + b"\0" + number(at) for node in range(len(cluster.names)) for at in range(partitions)]
        with dial(cluster.urls[v.node]) as line:
            line.sendall(hello() + b"".join(frame(ASK, call, ask + query) for call, ask in enumerate(asks, 1)))
            kinds: Counter[int] = Counter()
            while kinds.total() < len(asks):
                kind, body = read_frame(line)
                if kind != WELCOME:
                    kinds[body[1] if kind == ANSWER else UNREADABLE] += 1
            return kinds

    yield from payments.go_on("at first", cluster.names)
    recent, old = min(payments.sums), v.rules.start(now() - 600 * SECOND)
    for what, query in queries(b"fair", b"a1", recent).items():
        got = answers(query)
        yield (
            UNREADABLE not in got and bool(got.keys() - {INVALID, ELSEWHERE}),
            f"{what} must be readable, but gave {got}",
        )
    for bad in (b"x" * 6000, b"x" * 257, b"x" * 70_000, b"", b"a\0b"):
        for moment in (old, recent):
            for key, name in ((bad, b"a1"), (b"k", bad)):
                for what, query in queries(key, name, moment).items():
                    got = answers(query)
                    yield (
                        got.keys() <= {INVALID, UNREADABLE, ELSEWHERE},
                        f"{what}, {len(key)} and {len(name)} bytes: {got}",
                    )
    for long in ("x" * 257, "x" * 6000):
        yield problem("a long key", v.get("keys", long, "events", "a1", sent=old), 400)
        yield problem("a long id", v.get("keys", "k", "events", long, sent=old), 400)
        yield problem("pairs of a long id", v.get("windows", recent, "keys", "k", "pairs", authorization=long), 400)
    yield all_alive(v, "after impossible names")
    yield from payments.go_on("after impossible names", cluster.names)


def wide_requests(v: Visitor) -> Evidence:
    """Each node is sent requests of nearly 32 MiB, one at a time, with 64 full fields in each event."""
    cluster, began, wanted = v.cluster, v.rules.start(now()), 22_000
    run_sql(cluster, ";".join(f"ALTER TABLE events ADD f{n} STRING" for n in range(64)))
    fields = {f"f{n}": v.random.randbytes(128).hex() for n in range(64)}
    outcomes: list[str] = []

    def send(node: str) -> None:
        events = [v.event(amount=1, **fields) for _ in range(1900)]
        reply = v.post(events, node, timeout=2 * PATIENCE)
        if reply.status in (200, 207):
            outcomes.extend([receipt["status"] for receipt in reply.body])
        else:
            outcomes.extend(["refused" if reply.status in (429, 503) else "unknown"] * len(events))
            time.sleep(0.3)

    def enough() -> bool:
        time.sleep(0.5)
        return outcomes.count("saved") >= wanted or not all(map(cluster.alive, cluster.names))

    with repeating(*(partial(send, node) for node in cluster.names)):
        web.eventually(enough, 4 * PATIENCE)
    got = Counter(outcomes)
    yield all_alive(v, f"after {got}")
    yield got["saved"] >= wanted, f"Too few were saved: {got}"
    totals = [v.result("k", window, wait="60s")["totals"] for window in range(began, now() + SECOND, v.rules.window)]
    counted = sum(each["count"] for each in totals if each["status"] == "final")
    yield got["saved"] <= counted <= got["saved"] + got["unknown"], f"{counted} count, of {got}"
    yield all_alive(v, "after the finals")
    cluster.must("down")
    yield exits("audit", cluster.command("audit"), 0)


def last_block_rots(v: Visitor) -> Evidence:
    """A byte of a journal's last block flips, on an idle cluster and on a busy one. Then the power fails."""
    cluster, payments = v.cluster, Payments(v)

    def flip(node: str) -> harms.Flip:
        cluster.signal([node], signal.SIGSTOP)  # or the next write would race with this one
        try:
            time.sleep(0.1)
            return harms.flip_last_block(cluster, node)
        finally:
            cluster.signal([node], signal.SIGCONT)

    def power_cut(emptied: list[str]) -> Evidence:
        cluster.signal(cluster.names, signal.SIGKILL)
        cluster.kill(cluster.names)
        for node in emptied:
            cluster.wipe(node)
        cluster.start(cluster.names)
        yield same("whole after a power cut", cluster.await_whole(), True)

    for load in (lambda: None, payments.send):
        with repeating(load, load):
            for node in cluster.names:
                cluster.await_whole()
                yield from payments.go_on("before a flip", [node])
                flipped = flip(node)
                yield web.eventually(flipped.is_undone, STALL), f"{flipped} is still there"
            cluster.await_whole()
            yield from power_cut(v.random.sample(cluster.names, 1))
            yield from payments.go_on("before the last flip", [v.node])
            cluster.signal(cluster.names, signal.SIGSTOP)
            time.sleep(0.1)
            harms.flip_last_block(cluster, v.node)  # with no time to mend it
            yield from power_cut([])
        yield from payments.are_final("after flips")
    cluster.must("down")
    yield exits("audit", cluster.command("audit"), 0)


def open_chunks_rot(v: Visitor) -> Evidence:
    """All holders' open chunks are harmed, while a young cluster's journals have it all, and after a restart."""
    cluster, payments = v.cluster, Payments(v)

    def logged() -> tuple[int, list[str]]:
        code, _, records, _ = cluster.audit()
        return code, sorted(record["id"] for record in records)

    for age in ("young", "restarted"):
        for _ in range(3):
            yield from payments.go_on(age, cluster.names)
        time.sleep(STALL)
        cluster.must("down")
        chunks = {file: file.read_bytes() for file in cluster.folder.glob("data/*/history/lane-*/*.open")}
        code, ids = logged()
        yield code == 0 and any(chunks.values()), f"The audit exits with {code}, beside {len(chunks)} open chunks."
        for how in ("flip", "cut", "delete"):
            for file, sound in chunks.items():
                file.write_bytes(sound[: len(sound) // 2])
                if how == "flip":
                    file.write_bytes(bytes(byte ^ 0x55 * (at == len(sound) // 2) for at, byte in enumerate(sound)))
                elif how == "delete":
                    file.unlink()
            code, left = logged()
            yield code == 1 or (code, left) == (0, ids), f"{age}, {how}: exit {code}, {len(left)} of {len(ids)} events"
        if code:  # otherwise the cluster must do without them, as the audit did
            for file, sound in chunks.items():
                file.write_bytes(sound)
        cluster.up()
        yield same("whole", cluster.await_whole(), True)
        yield from payments.are_final(f"{age}, after harm to open chunks")
