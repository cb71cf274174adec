"""Views, alerts and added fields on real processes. reference/views.py has the right answers."""

import importlib
import itertools
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import Any

import web
from cluster import ROOT, Cluster, Trouble
from visitor import Visitor, same
from web import MS, SECOND, now

sys.path.append(str(ROOT / "reference"))
reference, frames = importlib.import_module("views"), importlib.import_module("frames")

Json = dict[str, Any]
Evidence = Iterator[tuple[bool, object]]
WIDEST = 500 * MS
CARDS = [f"c{n}" for n in range(40)] + ["a/b", "..", "50%", "x y", "\ufb01", "\U0001f600", ""]


def view(name: str, select: str, step: int, size: int, group: str, having: str, where: str = "card IS NOT NULL") -> str:
    hop = f"HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '{step}' SECOND, INTERVAL '{size}' SECOND)"
    return (
        f"CREATE OR REPLACE VIEW {name} AS SELECT {select} FROM TABLE({hop}) WHERE {where} "
        f"GROUP BY {group}, window_start, window_end HAVING {having}"
    )


SPREE = partial(view, "spree", "COUNT(*) AS n, COUNT(DISTINCT key) AS shops, SUM(amount) AS total", 1, 5, "card")
REFUNDS = view("refunds", "SUM(score) FILTER (WHERE amount < 0) AS risk", 2, 6, "key, kind", "risk < -1 OR risk > 2")
SHAPES = view(
    "shapes",
    "AVG(amount) AS mean, MAX(amount) - MIN(amount / 7) AS width, STDDEV_SAMP(amount) AS spread, "
    "SUM(CASE WHEN amount < 0 AND NOT vpn THEN 1 ELSE 0 END) / COUNT(score) AS share, "
    "TIMESTAMPDIFF(SECOND, MIN(event_time), MAX(event_time)) AS lasted",
    2,
    4,
    "SUBSTRING(card, 1, 2)",
    "mean >= 450 OR share > 0.5 OR (spread > 380 AND MAX(amount) > 700)",
    "card LIKE 'c%'",
).replace("'4' SECOND", "'4' SECOND, INTERVAL '-1' SECOND")
NEAR = (
    "EXISTS (SELECT 1 FROM events s WHERE s.kind = 'signal' AND s.key = a.key AND {} AND s.event_time "
    "BETWEEN a.event_time - INTERVAL '0.010' SECOND AND a.event_time + INTERVAL '0.010' SECOND)"
).format
LONELY = view(
    "lonely",
    f"COUNT(*) AS n, SUM(amount) FILTER (WHERE {NEAR('s.score <> a.score AND s.vpn')}) AS odd",
    1,
    3,
    "card",
    "n >= 3 OR odd > 300",
    f"a.kind = 'authorization' AND a.card IS NOT NULL AND NOT {NEAR('s.card = a.card AND s.score > 0')}",
).replace("SECOND)) WHERE", "SECOND)) AS a WHERE")
EACH = {
    "again": (
        "CREATE OR REPLACE VIEW again AS SELECT * FROM (SELECT card, amount, COUNT(*) OVER w AS n, "
        "COUNT(DISTINCT key) OVER w AS shops, AVG(amount) OVER w AS mean, MAX(score) OVER w AS worst FROM events "
        "WHERE card IS NOT NULL WINDOW w AS (PARTITION BY card ORDER BY event_time "
        "RANGE BETWEEN INTERVAL '5' SECOND PRECEDING AND CURRENT ROW)) WHERE n >= 4 AND (amount > mean OR shops > 4)"
    ),
    "silent": (
        "CREATE OR REPLACE VIEW silent AS SELECT card, score FROM events a "
        f"WHERE a.kind = 'authorization' AND a.card IS NOT NULL AND NOT {NEAR('s.card = a.card AND s.score > 0')}"
    ),
}


def run_sql(cluster: Cluster, text: str) -> dict[str, int]:
    """{each view: its since}"""

    def attempt() -> Any:
        reply = cluster.call(cluster.names[0], "/v1/sql", "POST", text.encode(), headers={"Idempotency-Key": key})
        if reply.status not in (200, 503):
            raise Trouble(f"{text[:200]}: {reply}")
        return reply.status == 200 and reply.body

    key = str(now())
    return {each["name"]: each["since"] for each in web.eventually(attempt)["views"]}


@contextmanager
def repeating(*jobs: Callable[[], object]) -> Iterator[None]:
    def repeat(job: Callable[[], object]) -> None:
        while not stop.wait(0.05):
            job()

    stop = threading.Event()
    with ThreadPoolExecutor(len(jobs)) as pool:
        running = [pool.submit(repeat, job) for job in jobs]
        try:
            yield
        finally:
            stop.set()
    for each in running:
        each.result()


class Subscriber:
    """It moves to another node every two seconds."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.urls, self.target = itertools.cycle(cluster.urls.values()), web.path("views", name, "alerts", from_=0)
        self.place = ""
        self.alerts: list[Json] = []

    def listen(self) -> None:
        until = now() + 2 * SECOND
        for place, alert in web.stream(next(self.urls), self.target, self.place, timeout=2):
            self.place = place or self.place
            self.alerts += [alert] if place and alert else []
            if now() > until:
                return

    def has_passed(self, end: int) -> bool:
        return int(self.place.split("-")[0] or 0) > end


class Users:
    """They write down all that they send and get."""

    def __init__(self, v: Visitor) -> None:
        self.v, self.pick = v, random.Random(v.random.random())
        self.sent: list[Json] = []
        self.saved: list[Json] = []
        self.read: list[Json] = []

    def send(self) -> None:
        """New events, with stamps up to the widest, and a copy that may displace an earlier one."""
        pick, batch = self.pick, []
        for again in (None, None, pick.choice(self.sent[-8:]) if self.sent else None):
            earliest = now() - pick.randrange(800 * MS)
            stamp = {"earliest": earliest, "latest": earliest + pick.randrange(WIDEST + 1)}
            event = self.v.event(
                f"m{pick.randrange(12)}",
                amount=pick.randrange(-300, 900),
                card=pick.choice(CARDS),
                score=pick.choice([None, *range(-3, 5)]),
                vpn=pick.choice([None, True, False, False]),
                **pick.choice([stamp, {}]),
            )
            batch.append(event | ({"id": again["id"], "key": again["key"]} if again else {}))
        self.sent += batch
        batch.append(self.signal_near(batch[0]))
        reply = self.v.post(batch, pick.choice(self.v.cluster.names), timeout=0.3)
        for event, receipt in zip(batch, reply.body if reply.status in (200, 207) else [], strict=False):
            if receipt["status"] == "saved":
                self.saved.append(event | {"earliest": receipt["earliest"], "latest": receipt["latest"]})

    def signal_near(self, event: Json) -> Json:
        """Both get narrow stamps now and then, since only those can pair for certain."""
        pick = self.pick
        if "earliest" in event and pick.random() < 0.5:
            event["latest"] = event["earliest"] + pick.randrange(4 * MS)
        shift = pick.randrange(-15 * MS, 15 * MS)
        stamp = {edge: event[edge] + shift for edge in ("earliest", "latest") if edge in event}
        fields = {"card": event["card"], "score": pick.randrange(3), "vpn": pick.random() < 0.7}
        return dict(self.v.signal(event["key"], **fields, **stamp))

    def flood(self) -> None:
        batch = [self.v.event(f"m{n % 100}") for n in range(500)]
        self.v.post(batch, self.pick.choice(self.v.cluster.names), timeout=0.3)

    def ask(self) -> None:
        pick = self.pick
        key = pick.choice(
            [
                ("spree", "keys", pick.choice(CARDS)),
                ("lonely", "keys", pick.choice(CARDS)),
                ("refunds", "keys", f"m{pick.randrange(13)}", "authorization"),
                ("shapes", "keys", f"c{pick.randrange(10)}"),
            ]
        )
        end = (now() // (2 * SECOND) - pick.choice([-1, 0, 1, 2, pick.randrange(30)])) * 2 * SECOND
        end += SECOND if key[0] == "shapes" else 0
        target = web.path("views", *key, window_end=pick.choice([end, end, None]))
        reply = self.v.cluster.call(pick.choice(self.v.cluster.names), target, timeout=1)
        self.read.append({"status": reply.status, "body": reply.body, "target": target, "end": end})


def fail_in_turn(cluster: Cluster, pick: random.Random) -> None:
    killed, paused, cut, emptied = pick.sample(cluster.names, 4)
    cluster.kill([killed])
    time.sleep(3)
    cluster.start([killed])
    cluster.signal([paused], signal.SIGSTOP)
    time.sleep(4)
    cluster.signal([paused], signal.SIGCONT)
    for nodes in ([cut], []):
        for node in cluster.names:
            cluster.call(node, "/v1/faults/cut", "POST", {"nodes": nodes})
        time.sleep(3)
    cluster.await_whole()
    cluster.kill(cluster.names)
    cluster.wipe(emptied)
    cluster.start(cluster.names)
    cluster.await_ready()
    time.sleep(3)


def judge(
    name: str, choices: list[dict[int, str]], events: list[Json], alerts: list[Json], read: list[Json]
) -> Evidence:
    """No call says where a new HAVING begins, so one of the `choices` must explain all."""

    def verdicts(texts: dict[int, str]) -> Evidence:
        right = list(reference.on_a_cluster(texts, events))
        for got, wanted in itertools.zip_longest(alerts, (result for kind, result in right if kind == "alerts")):
            yield same(f"the next alert of {name}", got, wanted)
        results = {(*result["key"], result["window_end"]): result for _, result in right}
        for got in (each["body"] for each in read if each["status"] == 200 and each["body"]["view"] == name):
            if got["status"] == "final":
                # The last result of all is of an empty window.
                idle = got | {"grade": "none", "values": right[-1][1]["values"]}
                yield same("a final", got, results.get((*got["key"], got["window_end"]), idle))
            else:
                ordered = all(
                    each["value"] is None or each["low"] <= each["value"] <= each["high"]
                    for each in got["values"].values()
                )
                yield ordered and got["complete_before"] < got["window_end"], got

    yield len(alerts) > 50, f"{name} had only {len(alerts)} alerts"
    yield from min((list(verdicts(texts)) for texts in choices), key=lambda all_: sum(not kept for kept, _ in all_))


def judge_each(text: str, since: int, events: list[Json], alerts: list[Json]) -> Evidence:
    frames.TEXT_COLUMNS.add("card")
    right = [each for each in frames.results(reference.plain(text), events, [], since) if each["grade"] != "none"]
    yield len(alerts) > 50, f"only {len(alerts)} alerts: {text}"
    for got, wanted in itertools.zip_longest(alerts, sorted(right, key=frames.place)):
        yield same("the next event's alert", got, wanted)


def through_faults(v: Visitor) -> Evidence:
    cluster, users = v.cluster, Users(v)
    first, second = SPREE("n >= 4 AND shops >= 4"), SPREE("total > 1500 OR COUNT(DISTINCT score) > 3")
    fields = "".join(f"ALTER TABLE events ADD {field}; " for field in ("card STRING", "score INT", "vpn BOOLEAN"))
    since = run_sql(cluster, f"{fields}{first}; {REFUNDS}; {SHAPES}; {LONELY}; {'; '.join(EACH.values())}")
    spree, refunds, shapes, late = (Subscriber(cluster, name) for name in ("spree", "refunds", "shapes", "spree"))
    lonely = Subscriber(cluster, "lonely")
    singles = {name: Subscriber(cluster, name) for name in EACH}
    early = (spree, refunds, shapes, lonely, *singles.values())
    with repeating(*(each.listen for each in early), users.ask):
        with repeating(users.send, users.flood):
            time.sleep(6)
            asked = now()
            yield same("since, after a new HAVING", run_sql(cluster, second), since)
            edges = range(v.rules.start(asked) + SECOND, now() + 1, SECOND)
            fail_in_turn(cluster, v.random)
        end = now() + 9 * SECOND
        with repeating(late.listen):
            subscribers = (*early, late)
            yield web.eventually(lambda: all(each.has_passed(end) for each in subscribers)), "alerts stall"
    yield same("alerts that are computed again", late.alerts, spree.alerts)
    for each in users.read:
        yield each["status"] in (200, 503, None) or (each["status"] == 404 and each["end"] <= since["spree"]), each
    cluster.must("down")
    code, said, lines, _ = cluster.audit(["grep", '"card"'])
    yield code == 0, said
    records = list(lines)
    logged = {frozenset(record.items()) for record in records}
    yield from ((frozenset(pair for pair in copy.items() if pair[0] != "sent") in logged, copy) for copy in users.saved)
    events = [{"device": None, "score": None} | each for each in reference.counted(records, ["card", "score", "vpn"])]
    yield from judge(
        "spree", [{since["spree"]: first, edge: second} for edge in edges], events, spree.alerts, users.read
    )
    yield from judge("refunds", [{since["refunds"]: REFUNDS}], events, refunds.alerts, users.read)
    yield from judge("shapes", [{since["shapes"]: SHAPES}], events, shapes.alerts, users.read)
    yield from judge("lonely", [{since["lonely"]: LONELY}], events, lonely.alerts, users.read)
    for name, subscriber in singles.items():
        yield from judge_each(EACH[name], since[name], events, subscriber.alerts)


def one_name(v: Visitor) -> Evidence:
    """A subscriber comes back after the view has been replaced by one with shorter steps, and then dropped."""

    def define(step: int) -> int:
        return run_sql(v.cluster, view("v", "COUNT(*) AS n", step, 86400, "key", "n > 0", "amount > 0"))["v"]

    since, subscriber = define(86400), Subscriber(v.cluster, "v")
    v.save([v.event("before")])
    subscriber.listen()
    yield bool(subscriber.place) and define(1) > since, "no place, or the same since"
    v.save([v.event("after")])
    time.sleep(2)
    run_sql(v.cluster, "DROP VIEW v")
    with repeating(subscriber.listen):
        web.eventually(lambda: any("closing" in alert for alert in subscriber.alerts))
    got = [(alert["version"], *alert["key"], alert["grade"], "closing" in alert) for alert in subscriber.alerts]
    before, after = ([alert for alert in got if alert[1] == key] for key in ("before", "after"))
    yield same("the alerts of the day so far", before, [(1, "before", "certain", False), (2, "before", "none", False)])
    yield same("the last alerts", after[-2:], [(2, "after", "certain", False), (2, "after", "none", True)])
    keys = {(1, "before"), (2, "before"), (2, "after")}
    yield same("the versions and keys with alerts", {alert[:2] for alert in got}, keys)


def replaced_under_load(v: Visitor) -> Evidence:
    """A view gets a new column again and again, while keys pass its limit, and nodes are killed. Each must alert."""

    def define(version: int) -> None:
        total = f"total{version}"
        run_sql(cluster, view("v", f"SUM(amount) AS {total}", 1, 60, "key", f"{total} > 500000", "amount > 0"))

    def pay() -> None:
        large = v.event(f"shop{next(v.ids)}", amount=900_000)
        reply = v.post([large, *(v.event(f"m{n}", amount=1) for n in range(100))], next(v.turns), timeout=3)
        sent.add(large["key"])
        if reply.status in (200, 207) and reply.body[0]["status"] == "saved":
            saved.add(large["key"])

    cluster, sent, saved = v.cluster, set[str](), set[str]()
    define(0)
    subscriber = Subscriber(cluster, "v")
    with repeating(subscriber.listen):
        with repeating(pay):
            for version, killed in enumerate(([], cluster.names[1:2], []), 1):
                time.sleep(v.rules.grace / SECOND + 3)
                cluster.kill(killed)
                define(version)
                cluster.start(killed)
            time.sleep(3)
        yield web.eventually(partial(subscriber.has_passed, now() + 2 * SECOND)), "alerts stall"
    raised = [(*alert["key"], *alert["values"], alert["window_end"]) for alert in subscriber.alerts]
    places = [(alert["window_end"], alert["key"]) for alert in subscriber.alerts]
    yield all(one < later for one, later in itertools.pairwise(places)), "a window has two alerts of one key"
    versions = {(alert["version"], *alert["values"]) for alert in subscriber.alerts}
    yield same("the versions and their columns", versions, {(n + 1, f"total{n}") for n in range(4)})
    last = {alert["key"][0]: alert for alert in subscriber.alerts}
    left = [key for key, alert in last.items() if alert["grade"] != "none" and alert["version"] < 4]
    yield same("keys that a replaced version left raised", left, [])
    yield same("alerts that came twice", len(raised) - len(set(raised)), 0)
    yield same("the views that gave alerts", {total for _, total, _ in raised}, {f"total{n}" for n in range(4)})
    yield same("keys that alerted without cause", {key for key, _, _ in raised} - sent, set())
    alerted = {alert["key"][0] for alert in subscriber.alerts if alert["grade"] in ("likely", "certain")}
    yield from ((key in alerted, f"{key} passed the limit of every view, and had no alert") for key in sorted(saved))


def lost_field(v: Visitor) -> Evidence:
    """All folders are restored from before an ALTER TABLE, while `send` keeps running."""

    def write(row: str) -> None:
        print(row, file=sender.stdin, flush=True)

    def find(name: str) -> Any:
        reply = v.get("keys", "k", "events", name, kind="signal")
        return reply.status == 200 and reply.body

    cluster = v.cluster
    cluster.await_whole()
    for node in cluster.names:
        subprocess.run(["cp", "-a", cluster.data(node), cluster.folder.parent / node], stderr=subprocess.DEVNULL)
    run_sql(cluster, "ALTER TABLE events ADD card STRING")
    command = [str(ROOT / "tidemark"), "send", "--dir", str(cluster.folder)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as sender:
        write("id,key,kind,card\nfirst,k,signal,4111")
        yield same("its field", web.eventually(partial(find, "first"))["card"], "4111")
        cluster.kill(cluster.names)
        for node in cluster.names:
            cluster.wipe(node)
            (cluster.folder.parent / node).rename(cluster.data(node))
        cluster.start(cluster.names)
        web.eventually(lambda: all("copies" in str(cluster.status(node).get("not_ready")) for node in cluster.names))
        cluster.must_recover("backup")
        run_sql(cluster, "ALTER TABLE events ADD country STRING")
        write("plain,k,signal,")
        yield bool(web.eventually(partial(find, "plain"))), "an event without fields is not saved"
        said = sender.communicate("second,k,signal,4222\n", timeout=120)[0]
    yield same("a card that was saved after its field was lost", find("second"), False)
    yield "a field that the cluster has lost" in said, said


def too_costly(v: Visitor) -> Evidence:
    """Each event gives each of a hundred views a kilobyte, and one key has all distinct values of a day."""

    def flood() -> None:
        batch = [v.event(f"m{n}") for n in range(200)]
        v.post([event | {name: event["id"].ljust(250, name) for name in "abcd"} for event in batch], next(v.turns))

    cluster, distinct = v.cluster, ", ".join(f"COUNT(DISTINCT {name}) AS n{name}" for name in "abcd")
    run_sql(
        cluster,
        ";".join(
            [f"ALTER TABLE events ADD {name} STRING" for name in "abcd"]
            + [view(f"day{n}", distinct, 86400, 86400, "kind", "na > 5", "amount > 0") for n in range(8)]
            + [view(f"v{n}", distinct, 1, 600, "id", "na > 0", "amount > 0") for n in range(92)]
        ),
    )
    with repeating(flood):
        for _ in range(40):
            window = v.rules.start(now())
            reply = v.get("windows", window, "keys", "m1", wait="10s")
            if reply.status != 200 or reply.body["totals"]["status"] != "final":
                raise Trouble(f"No final in 10 s: {reply}")
    yield same("nodes that run", list(filter(cluster.alive, cluster.names)), cluster.names)


def widest_events(v: Visitor) -> Evidence:
    """Two copies of each differ only in the last of 64 full fields. A hold keeps more open than fit in memory."""

    def copies(batch: int, last: str) -> list[Json]:
        stamp = {"earliest": start + batch, "latest": start + batch}
        return [
            v.event(
                id=f"w{batch}-{n}", **stamp, **{name: f"{batch}-{n}".ljust(256, "x") for name in names[:-1]}, f63=last
            )
            for n in range(100)
        ]

    cluster, names, batches = v.cluster, [f"f{n}" for n in range(64)], range(40)
    # The first in the order of code points is the last in that of lengths, and of UTF-16.
    first, second = "\ufb01" * 85, "\U0001f600"
    fields = "".join(f"ALTER TABLE events ADD {name} STRING;" for name in names)
    run_sql(cluster, fields + view("v", "COUNT(DISTINCT f1) AS n", 1, 1, "f63", "n > 0", "amount > 0"))
    with v.held(cluster.names[:2], 100 * MS) as start:
        for turn in (0, 1):
            for batch in batches:
                events = copies(batch, (first, second)[(batch + turn) % 2])
                yield web.eventually(partial(is_saved, v, events, cluster.names[turn])), "wide events are not saved"
            cluster.kill(cluster.names[2:])
            cluster.wipe(cluster.names[2])
            cluster.start(cluster.names[2:])
    cluster.await_whole()
    for node in cluster.names:
        for value, count in ((first, 100 * len(batches)), (second, 0)):
            reply = v.get("views", "v", "keys", value, window_end=start + SECOND, wait="60s", local="true", node=node)
            yield same(
                f"the count at {node}: {reply}", reply.status == 200 and reply.body["values"]["n"]["value"], count
            )
        page = v.get("windows", start, "keys", "k", "events", wait="60s", local="true", node=node)
        yield page.status == 200, page
        listed = page.body["events"]
        yield same("the copies that are listed", {(len(each["f62"]), each["f63"]) for each in listed}, {(256, first)})
    cluster.must("down")
    cluster.must("audit")


def is_saved(v: Visitor, events: list[Json], node: str) -> bool:
    return bool(v.post(events, node).status == 200)
