"""A light, steady load for one clause, and what the cluster must say of it afterwards."""

from collections import Counter, defaultdict
from collections.abc import Iterable

import web
from cluster import Trouble
from contract_views import Evidence, Json
from faults import PATIENCE
from visitor import Visitor, same
from web import now


class Payments:
    def __init__(self, v: Visitor) -> None:
        self.v = v
        self.sums: dict[int, Counter[str]] = defaultdict(Counter)  # by window and key
        self.in_doubt: set[str] = set()  # keys with an event that got neither a refusal nor `saved`

    def send(self, nodes: list[str] | None = None) -> list[Json]:
        """Returns the receipts. Each event has a key of its own, so that one in doubt hides no other."""
        pick = self.v.random
        events = [self.v.event(f"shop{next(self.v.ids)}", amount=pick.randrange(1, 10_000)) for _ in range(3)]
        reply = self.v.post(events, pick.choice(nodes or self.v.cluster.names), timeout=3)
        receipts: list[Json] = reply.body if reply.status in (200, 207) else [{"status": "unknown"}] * len(events)
        for event, receipt in zip(events, receipts, strict=True):
            if receipt["status"] == "saved":
                self.sums[receipt["window"]][event["key"]] += event["amount"]
            elif receipt["status"] != "refused":
                self.in_doubt.add(event["key"])
        return receipts

    def go_on(self, what: str, nodes: list[str]) -> Evidence:
        """Each of these nodes must save a new event, and have its final."""

        def serves(node: str) -> bool:
            window = self.send([node])[0].get("window")
            reply = window and self.v.get("windows", window, "keys", "k", node=node, wait="3s")
            return bool(reply and reply.status == 200 and reply.body["totals"]["status"] == "final")

        for node in nodes:
            if not web.eventually(lambda node=node: serves(node), PATIENCE):
                raise Trouble(f"{what}: no final from {node}, which gives the receipt {self.send([node])[0]}")
            yield True, what

    def are_final(self, what: str, windows: Iterable[int] | None = None) -> Evidence:
        """Every node must give each window as final, with just what was saved."""
        for window in sorted(self.sums if windows is None else windows):
            for node in self.v.cluster.names:
                reply = self.v.get("windows", window, node=node, wait="20s")
                if reply.status != 200:
                    raise Trouble(f"{what}: window {window} at {node}, {now() - window} us later: {reply}")
                sums = {each["key"]: each["totals"]["sum"] for each in reply.body if each["key"] not in self.in_doubt}
                got = reply.headers["Tidemark-Totals-Status"], {key: total for key, total in sums.items() if total}
                yield same(f"{what}: window {window} at {node}", got, ("final", dict(self.sums[window])))
