"""Harm that a node may not know of yet, and owners that are asked while they warm up. Each of these once lost an event or gave a wrong final."""
import contextlib
import os
import shutil
import threading
import time
from dataclasses import dataclass
from pathlib import Path

import files
import load
import web
from catching_up import computed_keys
from cluster import Cluster, Trouble
from faults import PATIENCE, STALL, UNTIL_REPLACED
from gone import all_serve
from processes import exit_code
from web import SECOND, now

SCRUBBED = 2 * 2**20  # bytes of its journal that a node reads again each second, by docs/internals/storage.md
BLOCK = 4096
RESEND_AFTER = 20  # seconds; inside the horizon, and longer than relays keep events


def sizes(cluster, node):
    """{each segment of the journal: its size}. The next one is there already, and empty."""
    found = {}
    for file in cluster.data(node).glob("lanes/*.log"):
        with contextlib.suppress(FileNotFoundError):
            found[file] = file.stat().st_size
    return found


def flip_in_journal(cluster, node, word):
    """Flips a byte of the entry that has this word, or else one in the first half of the segment. Returns the segment."""
    segment = max(found := sizes(cluster, node), key=found.get)
    with open(segment, "r+b", buffering=0) as file:
        content = file.read().rstrip(b"\0")
        at = content.find(word) if word in content else len(content) // 2
        # Each write repeats the journal's last block from memory, and so would undo a flip there. Clause 157 flips that block.
        web.eventually(lambda: any(os.pread(file.fileno(), BLOCK, at + BLOCK)), STALL)
        os.pwrite(file.fileno(), bytes([content[at] ^ 0x55]), at)
        os.fsync(file.fileno())
    return segment


@dataclass
class Flip:
    segment: Path
    at: int
    sound: bytes

    def is_undone(self):
        """Whether a write has put the byte back, or the journal has been written anew."""
        try:
            with open(self.segment, "rb") as file:
                return os.pread(file.fileno(), 1, self.at) == self.sound
        except FileNotFoundError:
            return True


def flip_last_block(cluster: Cluster, node: str) -> Flip:
    """Flips the last byte that the journal has, but for zeros."""
    segment = max((file for file in sizes(cluster, node) if any(file.read_bytes())), key=lambda file: int(file.stem))
    with open(segment, "r+b", buffering=0) as file:
        content = file.read().rstrip(b"\0")
        os.pwrite(file.fileno(), bytes([content[-1] ^ 0x55]), len(content) - 1)
        os.fsync(file.fileno())
    return Flip(segment, len(content) - 1, content[-1:])


def rot_in_turn(faults):
    """One entry goes bad in each running node's journal in turn, and then the power fails and a disk is lost."""
    cluster = faults.cluster
    if not (saved := faults.save(cluster.names)):
        raise Trouble("Nothing was saved, so there is no entry to damage.")
    for node in cluster.names:
        segment = flip_in_journal(cluster, node, saved[0].encode())
        two_passes = 2 * sum(sizes(cluster, node).values()) / SCRUBBED
        faults.saw("writes its journal anew", web.eventually(lambda: not segment.exists(), two_passes + STALL), [node, segment.name, cluster.status(node).get("whole")])
        faults.all_whole()
    faults.kill_all()


def delete_journals_in_turn(faults):
    cluster = faults.cluster
    for node in cluster.names:
        for segment in cluster.data(node).glob("lanes/*.log"):
            segment.unlink(missing_ok=True)
        faults.saw("writes its journal anew", web.eventually(lambda: any(sizes(cluster, node).values()), STALL), [node, "has none"])
        faults.all_whole()
    faults.kill_all()


def empty_while_running(faults):
    """One of three is down, and a second's folder is emptied under it. No majority has a disk then, so nothing may be saved."""
    cluster, (down, emptied, third) = faults.cluster, faults.random.sample(faults.cluster.names, 3)
    cluster.kill([emptied])
    with cluster.by_hand(emptied) as process:
        cluster.await_ready()
        faults.all_whole()
        cluster.kill([down])
        faults.goes_on([down])
        for entry in sorted(cluster.data(emptied).iterdir()):
            shutil.rmtree(entry, ignore_errors=True) if entry.is_dir() else entry.unlink(missing_ok=True)
        for node in (emptied, third) * 3:
            receipt = faults.probe([node])[1]
            faults.saw("stops without its folder", receipt["status"] != "saved", [node, "saved", receipt])
        faults.saw("stops without its folder", (code := exit_code(process)) == 70, [emptied, "exited with", code])
    cluster.start([down, emptied])
    all_serve(faults, "stops without its folder", cluster.names, "after its next start")


def whole_without_a_file(faults):
    """A closed chunk, and then a segment, is deleted while its node is stopped, and again while it runs."""
    cluster = faults.cluster
    for kind in files.COUNTERS:
        series, nodes = files.fullest(faults, kind)
        for node, stopped in zip(faults.random.sample(nodes, 2), (True, False)):
            cluster.kill([node] * stopped)
            file = files.closed(cluster, node, series)[0]
            undone = files.harm(file, "delete")
            if stopped:
                cluster.start([node])
            else:
                noticed = web.eventually(lambda: cluster.status(node).get("whole") is False or undone(files.closed(cluster, node, series)), STALL)
                faults.saw("is not whole without a file", noticed, [node, file.name, "was not missed"])
            whole = web.eventually(lambda: cluster.status(node).get("whole"), 3 * PATIENCE)
            faults.saw("is not whole without a file", whole and undone(files.closed(cluster, node, series)), [node, file.name, stopped, whole])
            cluster.await_ready()
            faults.all_whole()


@contextlib.contextmanager
def repeatedly(faults, work, pause, threads=1):
    done = threading.Event()

    def loop():
        while not done.wait(pause):
            work()

    for _ in range(threads):
        load.spawn(faults.client, loop)
    try:
        yield
    finally:
        done.set()


def ask_warming_owners(faults):
    """Events come twice, 20 s apart. An owner dies, its stand-in is paused, and each is asked for recent windows from the moment that it is back.

    An owner that warms up has seen the second copies of those windows, and not the first.
    """
    cluster, client, pick, (dead,) = faults.cluster, faults.client, faults.random, faults.one()
    faults.settle()
    keys, began = computed_keys(faults, dead), now()
    owned = {node: set(computed_keys(faults, node)) for node in faults.others([dead])}

    def send_twice():
        events = [{"id": f"twice{next(faults.probes)}", "key": key, "kind": "authorization", "amount": 100, "sent": now()} for key in keys]
        for after in (0, RESEND_AFTER):
            load.spawn(client, client.post, pick.choice(list(owned)), events, after=after)

    def ask(node, keys):
        key, window = pick.choice(keys), faults.rules.start(now() - pick.randint(0, min(now() - began, 3 * faults.rules.horizon)))
        client.result(node, key, window, local="true", warming=True)
        client.call("listed", node, web.path("windows", window, "keys", key, "events", local="true", limit=10_000), key=key, window=window)
        if pick.random() < 0.1:
            client.window(node, window)

    with repeatedly(faults, send_twice, 0.3):
        time.sleep(2 * RESEND_AFTER)
        cluster.kill([dead])
        time.sleep(UNTIL_REPLACED)
        taken = {node: sorted(set(computed_keys(faults, node)) - before) for node, before in owned.items()}
        stand_in = max(taken, key=lambda node: len(taken[node]))
        if not taken[stand_in]:
            raise Trouble(f"No node stands in for {dead}.")
        with faults.paused([stand_in]):
            time.sleep(faults.rules.horizon / SECOND)
        with repeatedly(faults, lambda: ask(stand_in, taken[stand_in]), 0.002, threads=3):
            time.sleep(STALL)
        faults.wipe(dead)
        cluster.start([dead])
        with repeatedly(faults, lambda: ask(dead, keys), 0.005, threads=3):
            cluster.await_ready()
    time.sleep(RESEND_AFTER + 2)  # until the last repeat has been answered
