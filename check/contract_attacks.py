"""Requests and losses that once gave a wrong answer or stopped a node, on quiet clusters."""
import contextlib
import json
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import web
from cluster import ROOT, Trouble
from contract_cli import exits, save_everywhere, unchanged
from faults import ALERT_LAG, PATIENCE, STALL
from gone import names_as_at_risk
from polls import frame, hello, number, read_frame
from rules import is_final, is_named
from visitor import Visitor, same
from web import MS, SECOND, now

ERROR, SUBMIT, RECEIPTS = 0, 5, 6
WITH_SENT_AND_DEVICE = bytes([16 | 32 | 2])


def dial(url):
    address = urlsplit(url)
    return socket.create_connection((address.hostname, address.port), PATIENCE)


def peer_urls(cluster):
    return [f"tcp://{address}" for address in re.findall(r'^peer = "(.*)"', (cluster.folder / "cluster.toml").read_text(), re.MULTILINE)]


def all_alive(v, when):
    return same(f"stopped nodes {when}", [node for node in v.cluster.names if not v.cluster.alive(node)], [])


def late_repeats(v):
    """The cluster has horizon=3s. Each copy has its own `sent`, and comes under two horizons after the last."""
    def found(**query):
        replies = [v.get("keys", "k", "events", "a", node=node, wait="20s", **query) for node in v.cluster.names]
        return {(reply.body.get("amount"), reply.body.get("earliest"), reply.body.get("status")) for reply in replies}

    counting = last = None
    for amount, gap in enumerate([0, 1.6, 1.6, 1.6, 2.5, 1.6], 1):
        web.sleep_until(last["earliest"] + int(gap * v.rules.horizon) if last else 0)
        (copy,) = v.save([event := v.event(id="a", amount=amount)])
        if not last or copy["earliest"] - last["earliest"] > 2 * v.rules.horizon:
            counting = copy
        last, wanted = copy, {(counting["amount"], counting["earliest"], "final")}
        if amount == 1:
            first = event["sent"], wanted
        yield same(f"copy {amount}, by its sent", found(sent=event["sent"]), wanted)
        got = found()
        yield got == wanted or now() - copy["earliest"] > 2 * v.rules.horizon - SECOND, f"copy {amount}, without sent: {got}, wanted {wanted}"
        window = v.rules.reference.window_of(copy)
        for wait in (None, "20s"):
            listed = v.get("windows", window, "keys", "k", "events", wait=wait).body
            yield listed["status"] == "provisional" and not wait or [each["amount"] for each in listed["events"]] == [amount] * (copy is counting), listed
    yield same("the first event, after its id was used again", found(sent=first[0]), first[1])
    yield same("between the two events", v.get("keys", "k", "events", "a", sent=first[0] - 3 * v.rules.horizon // 2).status, 404)
    yield "looked_from" in (reply := v.get("keys", "k", "events", "never")).body, reply


def listings(v):
    def over_http_10(window):
        with dial(v.cluster.urls[v.node]) as line, line.makefile("rb") as reply:
            line.sendall(f"GET /v1/windows/{window} HTTP/1.0\r\n\r\n".encode())
            head, _, body = reply.read().partition(b"\r\n\r\n")
        return dict(field.lower().split(": ", 1) for field in head.decode().split("\r\n")[1:]), body

    def statuses(headers):
        return [{name.lower(): value for name, value in headers.items()}.get(f"tidemark-{part}-status") for part in ("totals", "pairs")]

    with v.held([v.node], 10 * MS) as window:
        keys = sorted(copy["key"] for copy in v.save([v.event(f"key{n}", earliest=window, latest=window) for n in range(20_000)]))
        yield same("a held window", statuses(v.get("windows", window).headers), ["provisional"] * 2)
        yield same("its events", v.get("windows", window, "keys", keys[0], "events").body.get("status"), "provisional")
    whole = v.get("windows", window, wait="60s")
    yield same("over HTTP/1.1", (statuses(whole.headers), sorted(result["key"] for result in whole.body)), (["final"] * 2, keys))
    headers, body = over_http_10(window)
    yield same("over HTTP/1.0, only a length shows that it is whole", headers.get("content-length"), str(len(body)))
    yield same("its keys", sorted(json.loads(line)["key"] for line in body.splitlines()), keys)
    for idle, wait, status in ((window + v.rules.window, "60s", "final"), (window + 3600 * SECOND, None, "provisional")):
        reply = v.get("windows", idle, wait=wait)
        yield same("an empty listing", (reply.body, statuses(reply.headers)), ([], [status] * 2))


def spellings_of(value):
    """All but the shortest: padded with zeros, and in ten bytes whose last has bits beyond the 64th."""
    return [bytes([value | 128]) + b"\x80" * padding + bytes([last]) for padding, last in ((0, 0), (3, 0), (8, 0), (8, 2), (8, 126), (9, 0))]


def submit(url, events):
    """Whether the one event of this frame was saved."""
    with dial(url) as line:
        line.sendall(hello() + frame(SUBMIT, 1, events))
        while (reply := read_frame(line))[0] not in (ERROR, RECEIPTS):
            pass
    kind, body = reply
    return kind == RECEIPTS and bool(re.match(rb"\x01\x00.{8}[\x80-\xff]*[\x00-\x7f]\x00", body, re.DOTALL))  # the usual receipt is `saved`, with no exceptions


def hostile_bytes(v):
    cluster, url = v.cluster, v.cluster.urls[v.node]

    def event(name, key=b"\3", id_length=b"\3", device=b"\3", amount=b"\x0e"):
        return WITH_SENT_AND_DEVICE + struct.pack("<q", now()) + key + b"bin" + id_length + name + device + b"dev" + amount

    yield same("a plain binary event", submit(url, event(b"yes")), True)
    found = v.get("keys", "bin", "events", "yes", wait="20s").body
    yield same("as HTTP shows it", [found.get(name) for name in ("amount", "device")], [7, "dev"])
    for field, value in (("key", 3), ("id_length", 3), ("device", 3), ("amount", 14)):
        for spelling in spellings_of(value):
            yield same(f"saved with {field} as {spelling.hex()}", submit(url, event(b"not", **{field: spelling})), False)
    yield same("saved with no time", submit(url, b"\0\3bin\3not\x0e"), False)
    yield same("a look-up of what was refused", v.get("keys", "bin", "events", "not").status, 404)
    for _ in range(600):
        noise, damaged = v.random.randbytes(v.random.choice([1, 9, 40, 3000])), bytearray(event(b"any"))
        damaged[v.random.randrange(len(damaged))] = v.random.randrange(256)
        target, data = v.random.choice([(v.random.choice(peer_urls(cluster)), noise), (url, noise), (url, b"GET /v1/" + noise + b" HTTP/1.1\r\n\r\n"),
                                        (url, hello() + frame(v.random.randrange(18), 1, noise)), (url, hello() + frame(SUBMIT, 1, bytes(damaged)))])
        with contextlib.suppress(OSError), dial(target) as line:
            line.sendall(data)
            line.settimeout(0.02)
            yield not (reply := line.recv(200)).startswith(b"HTTP/1.1 500"), (data[:80], reply)
    results = save_everywhere(v)
    yield all_alive(v, "after hostile bytes")
    cluster.must("down")
    cluster.up()
    yield from unchanged(v, "after a restart", results)
    yield exits("audit", cluster.command("audit"), 0)


def save_on_many_keys(v, node, count=40):
    """The copies that were saved. Each has a key of its own."""
    events = [v.event(f"once{next(v.ids)}") for _ in range(count)]
    reply = v.post(events, node, timeout=3)
    return [{**event, **receipt} for event, receipt in zip(events, reply.body if reply.status in (200, 207) else []) if receipt["status"] == "saved"]


def final_count(v, copy, wait=None):
    """None unless its totals are given as final."""
    reply = v.get("windows", copy["window"], "keys", copy["key"], wait=wait)
    return reply.body["totals"]["count"] if reply.status == 200 and reply.body["totals"]["status"] == "final" else None


def all_are_kept(v, copies, spans):
    """After a loss is accepted, each of these events is in the logs, and counts on all its owners and in a replay."""
    cluster = v.cluster
    yield same("whole again", cluster.await_whole(), True)
    code, said, records, results = cluster.audit()
    yield code == 0, said
    logged, replayed = {(each["key"], each["earliest"]) for each in records}, {(each["key"], each["window"]): each["totals"]["count"] for each in results}
    for copy in copies:
        yield (copy["key"], copy["earliest"]) in logged and replayed.get((copy["key"], copy["window"])) == 1, ("lost", copy)
        replies = [v.get("windows", copy["window"], "keys", copy["key"], node=node, local="true", wait="20s") for node in cluster.names]
        given = [(reply.body["totals"]["status"], reply.body["totals"]["count"]) for reply in replies if reply.status == 200]
        status = "incomplete" if is_named(spans, copy["window"], "totals") else "final"
        yield len(given) >= v.rules.replicas and set(given) == {(status, 1)}, ("the owners' results", given, copy)


def two_rolled_back(v):
    """Two holders of a lane go back together, while the third is cut off. The other nodes have read further."""
    cluster, home = v.cluster, v.node
    cluster.await_whole()
    second, third = (node for node in cluster.holders()[home] if node != home)
    pair, backups = [home, second], cluster.folder.parent / "backups"
    earlier = [copy for node in cluster.names for copy in save_on_many_keys(v, node, 10)]
    time.sleep(STALL)
    cluster.must("fault", "cut", third)
    cluster.signal(pair, signal.SIGSTOP)
    time.sleep(0.1)
    for node in pair:
        shutil.copytree(cluster.data(node), backups / node)
    cluster.signal(pair, signal.SIGCONT)
    before = web.eventually(lambda: save_on_many_keys(v, home), PATIENCE)
    beside = {node: save_on_many_keys(v, node, 10) for node in cluster.names if node not in (home, third)}
    v.turns = iter(lambda: v.random.choice([node for node in cluster.names if node != third]), None)
    yield same("finals before the rollback", {final_count(v, copy, "20s") for copy in before + sum(beside.values(), [])}, {1})
    cluster.kill(pair)
    salvageable = [copy for copy in before if any(
        v.get("windows", copy["window"], "keys", copy["key"], node=node, local="true").body.get("totals", {}).get("count")
        for node in cluster.names if node not in (*pair, third))]
    for node in pair:
        cluster.wipe(node)
        (backups / node).rename(cluster.data(node))
    cluster.start(pair)
    web.eventually(lambda: all(map(cluster.status, pair)))
    cluster.must("fault", "heal")
    later, until = [], now() + 2 * STALL * SECOND
    while now() < until:
        later += [copy for node in (home, v.random.choice(cluster.names)) for copy in save_on_many_keys(v, node, 5)]
        time.sleep(0.2)
    yield from ((final_count(v, copy) in (1, None), ("a final without", copy)) for copy in before + later)
    code, said, records, _ = cluster.audit()
    logged = {record["key"] for record in records}
    lost = [copy for copy in before if copy["key"] not in logged]  # none, if a stand-in had the entries
    if not web.eventually(lambda: all(cluster.status(node).get("ready") for node in cluster.names), PATIENCE):
        yield code == 1 or not lost, ("the audit of a lane that has gone back", said)
        yield exits("--gone", refused := cluster.command("members remove", "--gone", *pair), 1)
        given_up = [copy for copy in lost if names_as_at_risk(refused.stdout + refused.stderr, home, copy["window"], v.rules.window)]
        yield not any(names_as_at_risk(refused.stdout + refused.stderr, node, copy["window"], v.rules.window) for node in cluster.names for copy in earlier), (
            f"It names a time long before the backups: {refused.stdout} {refused.stderr}")
        yield given_up == lost, f"It must name the time of the lost events, {before[0]['window']}: {refused.stdout} {refused.stderr}"
        yield exits("recover reverted", cluster.recover("reverted", *pair, timeout=180), 0)
    else:
        yield same("lost without a word", lost, [])
    yield same("ready again", cluster.await_ready(), True)
    spans = cluster.outlast_incomplete()
    yield not any(is_named(spans, copy["window"], "pairs") for copy in earlier), ("incomplete long before the backups", spans)
    later += [copy for node in cluster.names for copy in save_on_many_keys(v, node)]
    kept = [copy for copy in before if copy in salvageable or copy not in lost]
    yield from all_are_kept(v, earlier + kept + sum(beside.values(), []) + later, spans)
    for copy in (copy for copy in before if copy not in kept):
        yield same(f"the final of {copy}", final_count(v, copy, "20s"), None if is_named(spans, copy["window"], "totals") else 1)


def all_restored(v: Visitor) -> Iterator[tuple[bool, object]]:
    """Each node is backed up at another moment, while events come in. Then all disks are lost, and one backup too."""
    cluster, backups = v.cluster, v.cluster.folder.parent / "backups"
    backups.mkdir()
    earlier = [copy for node in cluster.names for copy in save_on_many_keys(v, node, 5)]
    time.sleep(STALL)
    since = []
    for node in cluster.names:
        with subprocess.Popen(["cp", "-a", cluster.data(node), backups / node], stderr=subprocess.DEVNULL):
            since += [copy for other in cluster.names for copy in save_on_many_keys(v, other, 3)]
        time.sleep(1)
    since += save_on_many_keys(v, v.node)
    yield same("finals before the loss", {final_count(v, copy, "20s") for copy in since}, {1})
    cluster.must("down")
    for node in cluster.names:
        cluster.wipe(node)
    for node in cluster.names[1:]:
        (backups / node).rename(cluster.data(node))
    cluster.start(cluster.names)
    yield same("all name the command", web.eventually(
        lambda: all("recover backup" in str(cluster.call(node, "/v1/members").body) for node in cluster.names[1:]), 3 * PATIENCE), True)
    yield from ((final_count(v, copy) in (1, None), ("a final without", copy)) for copy in since[-5:])
    yield exits("recover backup", cluster.recover("backup", timeout=180), 0)
    yield same("ready again", cluster.await_ready(), True)
    spans = cluster.outlast_incomplete()
    for copy in since:
        yield same(f"the final of {copy}", final_count(v, copy, "20s"), None if is_named(spans, copy["window"], "totals") else 1)
    yield not any(is_named(spans, copy["window"], "pairs") for copy in earlier), ("incomplete long before the backups", spans)
    yield from all_are_kept(v, earlier + save_on_many_keys(v, v.node), spans)


def all_holders_lost(v):
    """All three disks of a lane are emptied at once, beside nodes that know its past. What is lost must never read as zeros."""
    cluster, home = v.cluster, v.node
    cluster.await_whole()
    lost, before = cluster.holders()[home], save_on_many_keys(v, home, 100)
    yield same("finals before the loss", {final_count(v, copy, "20s") for copy in before}, {1})
    time.sleep(STALL)
    cluster.signal(lost, signal.SIGKILL)
    cluster.kill(lost)
    for node in lost:
        cluster.wipe(node)
    cluster.start(lost)
    web.eventually(lambda: all(map(cluster.status, lost)))
    window = v.rules.start(now())
    time.sleep(STALL)
    yield same("the lane begins again by itself", final_count(v, {"key": "idle", "window": window}), None)
    yield exits("--gone", refused := cluster.command("members remove", "--gone", *lost), 1)
    yield same("it names the lane", home in refused.stdout + refused.stderr, True)
    yield exits("recover lost", cluster.recover("lost", *lost, timeout=180), 0)
    yield same("ready again", cluster.await_ready(), True)
    cluster.outlast_incomplete()
    later = [copy for node in cluster.names for copy in save_on_many_keys(v, node, 10)]
    yield same("new finals", {final_count(v, copy, "20s") for copy in later}, {1})
    yield same("whole again", cluster.await_whole(), True)
    counts = [final_count(v, copy) for copy in before]
    yield set(counts) <= {1, None} and 1 in counts, f"old finals after the loss: {counts}"


def restart_in_turn(v, how):
    for node in v.cluster.names:
        v.cluster.signal([node], how)
        web.eventually(lambda: not v.cluster.alive(node))
        v.cluster.start([node])
        if not web.eventually(lambda: v.cluster.call(node, "/readyz").status == 200, 3 * PATIENCE):
            raise Trouble(f"{node} was not ready after its restart.")


def rolling_restart_stalls_nothing(v):
    def delay(window):
        """Until any node has its final."""
        def final():
            replies = (v.cluster.call(node, web.path("windows", window, "keys", "k"), timeout=1) for node in v.cluster.names)
            return any(reply.status == 200 and is_final(reply.body) for reply in replies)
        web.sleep_until(end := window + v.rules.window)
        return now() - end if web.eventually(final, PATIENCE) else None

    with ThreadPoolExecutor() as pool:
        restarts = pool.submit(restart_in_turn, v, signal.SIGTERM)
        while not restarts.done():
            took = delay(window := v.rules.start(now()))
            yield took is not None and took <= ALERT_LAG * SECOND, f"window {window} was final after {took} us"
        restarts.result()


def commands_outlive_nodes(v):
    """`send` and `tail` run while each node in turn is killed."""
    cluster, began, sent = v.cluster, v.rules.start(now() - SECOND), 0
    files = cluster.folder / "receipts.ndjson", cluster.folder / "tailed.ndjson"

    def run(name, file, *arguments):
        with open(file, "w") as out:
            return subprocess.Popen([ROOT / "tidemark", name, "--dir", cluster.folder, "--json", *arguments], stdin=subprocess.PIPE, stdout=out, stderr=subprocess.DEVNULL, text=True)

    def tailed():
        return [json.loads(line) for line in files[1].read_text().split("\n")[:-1]]

    with run("send", files[0]) as send, run("tail", files[1], "k", "--from", str(began)) as tail, ThreadPoolExecutor() as pool:
        try:
            def feed():
                print(json.dumps(v.event(sent=None, amount=1)), file=send.stdin, flush=True)
                return 1

            sent += feed()
            web.eventually(tailed)
            restarts = pool.submit(restart_in_turn, v, signal.SIGKILL)
            while not restarts.done():
                sent += feed()
                time.sleep(0.01)
            restarts.result()
            send.stdin.close()
            yield same("send's exit code", send.wait(2 * PATIENCE), 0)
            windows = range(began, now() + SECOND, v.rules.window)
            finals = [(window, v.result("k", window, wait="60s")["totals"]) for window in windows]
            yield same("counted", sum(totals["count"] for _, totals in finals), sent)
            due = [(window, totals) for window, totals in finals if totals["sum_high"]]
            web.eventually(lambda: len(tailed()) >= len(due), PATIENCE)
            yield same("what tail printed", [(result["window"], result["totals"]) for result in tailed()], due)
        finally:
            send.kill()
            tail.kill()


def keep_deletes(v):
    """The cluster has keep=8s and horizon=2s. The guarantees allow 3% and three minutes more."""
    def keepers():
        found = []
        for file in (file for node in v.cluster.names for file in (v.cluster.data(node) / "history").rglob("*")):
            with contextlib.suppress(OSError):
                found += [str(file)] * (b"To Be Forgotten" in file.read_bytes())
        return found

    def gone():
        v.post([v.event()])
        time.sleep(1)
        return not keepers()

    (copy,) = v.save([v.event(id="To Be Forgotten")])
    yield same("its final", is_final(v.result("k", v.rules.reference.window_of(copy), wait="60s")), True)
    yield same("it is in the history", bool(web.eventually(keepers, 8)), True)
    yield web.eventually(gone, 8 * 1.03 + 180 + PATIENCE), f"It is still in {keepers()}."
