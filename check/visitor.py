"""A picky visitor to a quiet cluster. Comparisons return (kept, what was seen)."""
import contextlib
import itertools

import web
from cluster import Trouble
from rules import Rules, saved_copy
from web import MS, now


def same(what, got, wanted):
    return got == wanted, f"{what}: got {str(got)[:400]}, wanted {str(wanted)[:400]}"


def problem(what, reply, status):
    body = reply.body if reply.media == "application/problem+json" else {}
    return reply.status == body.get("status") == status and body.get("title") and body.get("detail"), f"{what}: wanted {status}, got {reply}"


def outcome(receipt):
    return receipt.get("code", receipt["status"]) if receipt["status"] == "saved" or receipt.get("detail") else "no detail"


class Visitor:
    def __init__(self, cluster, random, port):
        self.cluster, self.random, self.port, self.rules = cluster, random, port, Rules(cluster.settings)
        self.node, self.turns, self.ids = cluster.names[0], itertools.cycle(cluster.names), itertools.count()
        self.ahead = 0  # of true time, in microseconds: a producer's clock must follow a jump that the cluster has accepted

    def event(self, key="k", **fields):
        """An authorization, but for the fields given; None leaves one out. It is `sent` now, unless it has its own stamp."""
        sent = None if {"earliest", "latest"} <= set(fields) else now() + self.ahead
        event = {"id": f"e{next(self.ids)}", "key": key, "kind": "authorization", "amount": 100, "sent": sent, **fields}
        return {name: value for name, value in event.items() if value is not None}

    def signal(self, key="k", **fields):
        return self.event(key, kind="signal", amount=None, **fields)

    def post(self, body, node=None, **options):
        return self.cluster.call(node or self.node, "/v1/events", "POST", body, **options)

    def send(self, event, node=None):
        return self.post([event], node).body[0]

    def save(self, events, node=None):
        """The saved copies."""
        reply = self.post(events, node)
        if reply.status != 200:
            raise Trouble(f"Not all saved: {[r for r in reply.body if r['status'] != 'saved'][:2] if reply.status == 207 else reply}")
        return list(map(saved_copy, events, reply.body))

    def get(self, *segments, node=None, **query):
        """Asks each node in turn."""
        return self.cluster.call(node or next(self.turns), web.path(*segments, **query), timeout=70)

    def result(self, key, window, **query):
        return self.get("windows", window, "keys", key, **query).body

    def hold(self, time, node=None, name="visit"):
        return self.cluster.call(node or self.node, web.path("holds", name), "PUT", {"from": time})

    def lift(self, node=None, name="visit"):
        return self.cluster.call(node or self.node, web.path("holds", name), "DELETE")

    @contextlib.contextmanager
    def held(self, nodes, span):
        """Holds the nodes at a window's start, and yields that once own stamps may reach `span` beyond it."""
        start = self.rules.start(now() + 700 * MS) + self.rules.window
        try:
            for node in nodes:
                if (reply := self.hold(start, node)).status not in (200, 204):
                    raise Trouble(f"No hold on {node}: {reply}")
            web.sleep_until(start + span)
            yield start
        finally:
            for node in nodes:
                self.lift(node)

    def finals(self, count, last_id=None, **query):
        """The next finals of a stream, as (id, result); fewer if they don't come in 30 s."""
        deadline = now() + 30 * web.SECOND
        events = web.stream(self.cluster.urls[next(self.turns)], web.path("results", **query), last_id)
        return list(itertools.islice((e for e in itertools.takewhile(lambda _: now() < deadline, events) if e[0] and e[1]), count))
