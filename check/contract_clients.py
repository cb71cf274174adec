"""What the Java client and the commands promise, while nodes fail and inputs and outputs break."""
import json
import os
import signal
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import web
from cluster import ROOT, Cluster, Trouble
from contract_attacks import restart_in_turn
from contract_cli import exits
from faults import PATIENCE, STALL
from visitor import same
from web import SECOND, now


class Follower:
    """Follower.java, on the nodes' own JVM and jars. All of its runs print to one file."""

    def __init__(self, cluster, window):
        self.cluster, self.file, self.position = cluster, cluster.folder / "followed.txt", [str(window)]
        node = subprocess.run(["ps", "-ww", "-o", "args=", "-p", str(cluster.nodes()[0]["pid"])], capture_output=True, text=True).stdout.split()
        self.command = [node[0], "-Xmx256m", "-cp", node[node.index("-cp") + 1], Path(__file__).with_name("Follower.java")]

    def __enter__(self):
        with open(self.file, "a") as out:
            self.process = subprocess.Popen([*self.command, ",".join(self.cluster.urls.values()), *self.position], stdin=subprocess.PIPE, stdout=out, stderr=subprocess.DEVNULL)
        return self

    def __exit__(self, *_):
        try:
            self.process.communicate(timeout=PATIENCE)
        finally:
            self.process.kill()
        kind, *self.position = self.lines()[-1]
        if kind != "position":
            raise Trouble(f"The subscriber gave no position, but {kind} {self.position}.")

    def lines(self):
        return [line.split() for line in self.file.read_text().split("\n")[:-1]]

    def reaches(self, moment, seconds=2 * PATIENCE):
        return web.eventually(lambda: any(line[0] == "complete" and int(line[1]) > moment for line in self.lines()), seconds)


def subscription_outlives_changes(v):
    """Each step has a process of its own, which goes on from the last one's position."""
    cluster, done, saved = v.cluster, threading.Event(), Counter()
    follower = Follower(cluster, first := v.rules.start(now() - SECOND))

    def produce():
        """Nothing is sent twice, and each key has one event."""
        while not done.wait(0.05):
            events = [v.event(f"key{next(v.ids)}") for _ in range(5)]
            reply = web.call(v.random.choice(list(cluster.urls.values())), "/v1/events", "POST", events, timeout=2)
            for event, receipt in zip(events, reply.body if reply.status in (200, 207) else []):
                saved[receipt.get("window"), event["key"]] += receipt["status"] == "saved"

    def newcomer_dies_behind_a_cut():
        """The node that is cut off has not heard of the new one, whose partitions may be asked for through it."""
        before = cluster.names
        cluster.must("fault", "cut", before[0])
        adding = cluster.begin("members add")
        if not web.eventually(lambda: len(cluster.names) > len(before) and cluster.status(cluster.names[-1]).get("ready"), 3 * PATIENCE):
            raise Trouble("The new node was not ready.")
        time.sleep(STALL)
        adding.kill()
        adding.communicate()
        cluster.kill(new := cluster.names[-1:])
        time.sleep(STALL)
        cluster.start(new)
        cluster.must("fault", "heal")
        cluster.await_whole()

    steps = {"each node was killed": lambda: restart_in_turn(v, signal.SIGKILL), "a new node died": newcomer_dies_behind_a_cut,
             "a founder was removed": lambda: cluster.must("members remove", cluster.names[1])}
    with ThreadPoolExecutor() as pool:
        producing = pool.submit(produce)
        try:
            for name, step in steps.items():
                with follower:
                    yield same(f"it catches up before {name}", follower.reaches(now()), True)
                    step()
                    yield same(f"it goes on after {name}", follower.reaches(now()), True)
        finally:
            done.set()
        producing.result()
    with follower:
        yield same("it reaches the end", follower.reaches(now() + SECOND), True)
    got, newest, complete = [], {}, first
    for kind, *words in follower.lines():
        yield kind != "ended", words
        if kind == "complete":
            complete = max(complete, int(words[0]))
        elif kind == "final":
            partition, window, key, count, total, _ = words
            yield int(window) >= max(complete, newest.get(partition, first)), f"out of order: {words}"
            newest[partition] = int(window)
            got.append((int(window), key, int(count), int(total)))
    v.turns = iter(lambda: v.random.choice(cluster.names), None)
    listed = [(window, result["key"], result["totals"]["count"], result["totals"]["sum"])
              for window in range(first, complete, v.rules.window) for result in v.get("windows", window, wait="60s").body]
    yield same("finals that it missed, and those that it repeated or made up", (Counter(listed) - Counter(got), Counter(got) - Counter(listed)), ({}, {}))
    yield same("saved events that it did not count", {(*place, 1, 100) for place in +saved} - set(got), set())
    yield len(+saved) > 100, f"Only {len(+saved)} events were saved."


def unknown_gives_its_sent(v):
    """The cluster has horizon=120s, so that there is time to repeat what was in doubt."""
    cluster, file, began = v.cluster, v.cluster.folder / "doubtful.ndjson", v.rules.start(now())
    with Sending(cluster) as send:
        yield same("the first receipt", send(v.event(sent=None, amount=1))["status"], "saved")
        cluster.signal(others := cluster.names[1:], signal.SIGSTOP)
        try:
            receipt = send(event := v.event(sent=None, amount=20))
        finally:
            cluster.signal(others, signal.SIGCONT)
    yield receipt["status"] == "unknown" and began <= receipt.get("sent", 0) <= now(), receipt
    file.write_text(json.dumps(event) + "\n")
    cluster.await_ready()
    for _ in range(2):
        yield exits("the repeat", cluster.command("send", file, "--sent", receipt["sent"]), 0)
    yield same("a look-up by that sent", v.get("keys", "k", "events", event["id"], sent=receipt["sent"], wait="60s").body.get("amount"), 20)
    yield same("the sum", sum(v.result("k", window, wait="60s")["totals"]["sum"] for window in range(began, now() + SECOND, v.rules.window)), 21)


class Sending:
    """A running `send`, as a function from an event to its receipt. That is {} once the command has ended."""

    def __init__(self, cluster):
        command = [ROOT / "tidemark", "send", "--json", "--url", ",".join(cluster.urls.values())]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.communicate()

    def __call__(self, event):
        (limit := threading.Timer(2 * PATIENCE, self.process.kill)).start()
        try:
            self.process.stdin.write(json.dumps(event).encode() + b"\n")
            return json.loads(self.process.stdout.readline() or "{}")
        except BrokenPipeError:
            return {}
        finally:
            limit.cancel()


def another_cluster(v):
    """A cluster with the same names and settings takes over every address, under a running client."""
    ours = v.cluster
    with Sending(ours) as send:
        yield same("the first receipt", send(v.event())["status"], "saved")
        ours.must("down")
        with Cluster(ours.folder.parent / "look-alike", len(ours.names), urlsplit(ours.urls[v.node]).port, flags=("--per-process", 3)) as other:
            yield same("its addresses", other.urls, ours.urls)
            yield (receipt := send(event := v.event())).get("status") in ("refused", "unknown"), receipt
            yield same("a look-up in the other cluster", other.call(v.node, web.path("keys", "k", "events", event["id"])).status, 404)
        ours.up()
        yield same("a receipt once its own is back", send(v.event()).get("status"), "saved")


def broken_inputs_and_outputs(v):
    cluster, rows = v.cluster, v.cluster.folder / "rows.csv"
    for header, whole in (("id,key,kind,amount,device", "k,authorization,1200,till"), ("id,key,kind,amount", "k,authorization,1200")):
        for ending in (whole[:whole.index("1200") + 2], whole[:-1], whole[:whole.index(",1200")] + "\n", whole.replace("1200", '"1200') + "\n"):
            sound, cut = f"sound{next(v.ids)}", f"cut{next(v.ids)}"
            text = f"{header}\n{sound},{whole}\n{cut},{ending}"
            if ending.endswith("\n"):
                rows.write_text(text)
                yield exits(f"a file that ends with {ending!r}", cluster.command("send", rows), 3)
                yield same("its sound row", v.get("keys", "k", "events", sound).status, 404)
            done = subprocess.run([ROOT / "tidemark", "send", "--json", "--dir", cluster.folder], input=text, capture_output=True, text=True, timeout=2 * PATIENCE)
            yield exits(f"a pipe that ends with {ending!r}", done, 3)
            yield same("its receipts", sorted(json.loads(line).get("code", "saved") for line in done.stdout.splitlines()), ["malformed", "saved"])
            yield same("what was saved", [v.get("keys", "k", "events", name).status for name in (sound, cut)], [200, 404])
    copies = v.save([v.event(id="a"), v.signal(id="s")])
    v.result("k", window := v.rules.reference.window_of(copies[0]), wait="60s")
    rows.write_text("id,key,kind,amount\nlast,k,authorization,1\n")
    for words in (["send", rows, "--json"], ["get", "k", "--window", window], ["pairs", "k", "--window", window], ["tail", "k", "--from", window],
                  ["status"], ["members", "list"], ["audit"]):
        unread, output = os.pipe()
        os.close(unread)
        with open(output, "w") as out:
            done = subprocess.run([ROOT / "tidemark", *map(str, words), "--dir", cluster.folder], stdout=out, stderr=subprocess.PIPE, text=True, timeout=2 * PATIENCE)
        yield exits(f"{words[0]} into a closed pipe", done, 1)
