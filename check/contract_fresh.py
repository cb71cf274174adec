"""Fresh reads of views on real processes. reference/fresh.py says which answers are right."""

import importlib
import random
import time
from functools import partial
from typing import Any

import web
from contract_views import Evidence, Json, fail_in_turn, repeating, run_sql, view
from visitor import Visitor, same
from web import MS, now

reference = importlib.import_module("fresh")

CARDS = [f"c{n}" for n in range(60)]
VALUES = "COUNT(*) AS n, COUNT(DISTINCT key) AS shops, SUM(amount) AS total, MAX(amount) AS most"
VIEWS = {
    "by_card": (view("by_card", VALUES, 1, 8, "card", "n > 2"), ["card"]),
    "long_steps": (view("long_steps", VALUES, 10, 20, "card", "total > 900"), ["card"]),
    "by_shop": (view("by_shop", VALUES, 2, 30, "key, card", "n > 1"), ["key", "card"]),
}


def create(v: Visitor) -> dict[str, int]:
    return run_sql(v.cluster, ";".join(["ALTER TABLE events ADD card STRING", *(sql for sql, _ in VIEWS.values())]))


def score(v: Visitor, node: str, payment: Json, is_in_hand: bool) -> Any:
    keys = [{"view": name, "key": [payment[column] for column in columns]} for name, (_, columns) in VIEWS.items()]
    return v.cluster.call(
        node, "/v1/views/read", "POST", {"keys": keys, "event": payment if is_in_hand else None}, timeout=2
    )


class Scorers:
    """They send payments, some of them twice, and score each before, while and after it is saved."""

    def __init__(self, v: Visitor) -> None:
        self.v, self.pick = v, random.Random(v.random.random())
        self.payments = [self.payment()]
        self.sent_at: dict[str, int] = {}
        self.read: list[Json] = []

    def payment(self) -> Json:
        pick = self.pick
        earliest = now() - pick.randrange(600 * MS)
        stamp = pick.choice([{}, {}, {"earliest": earliest, "latest": earliest + pick.randrange(500 * MS)}])
        event: Json = self.v.event(
            f"m{pick.randrange(5)}", amount=pick.randrange(-300, 900), card=pick.choice(CARDS), **stamp
        )
        return event

    def pay(self) -> None:
        batch = [self.payments[-1], *self.pick.choice([[], [self.pick.choice(self.payments[-6:])]])]
        self.sent_at.setdefault(batch[0]["id"], now())
        self.v.post(batch, self.pick.choice(self.v.cluster.names), timeout=0.3)
        self.payments.append(self.payment())

    def flood(self) -> None:
        self.v.post(
            [self.v.event(f"m{n % 100}") for n in range(500)], self.pick.choice(self.v.cluster.names), timeout=0.3
        )

    def score(self) -> None:
        payment = self.pick.choice(self.payments[-self.pick.choice([1, 2, 4, 30]) :])
        is_in_hand = self.pick.random() < 0.7
        reply = score(self.v, self.pick.choice(self.v.cluster.names), payment, is_in_hand)
        self.read.append(
            {"reply": reply, "at": now(), "card": payment["card"], "in_hand": payment if is_in_hand else None}
        )


def through_faults(v: Visitor) -> Evidence:
    cluster, since, users = v.cluster, create(v), Scorers(v)
    with repeating(users.pay, users.flood, users.score, users.score):
        time.sleep(5)
        fail_in_turn(cluster, v.random)
        time.sleep(3)
    cluster.must("down")
    code, said, lines, _ = cluster.audit(["grep", '"card"'])
    yield code == 0, said
    records = list(lines)
    answered = [each for each in users.read if each["reply"].status == 200]
    yield len(answered) > 100, f"only {len(answered)} reads were answered"
    for each in users.read:
        yield each["reply"].status in (200, 503, None) or "over a horizon" in str(each["reply"]), each
    for each in answered:
        known = [r for r in records if r["card"] == each["card"] and users.sent_at[r["id"]] <= each["at"]]
        for got in each["reply"].body:
            statement = VIEWS[got["view"]][0]
            yield (
                reference.is_right(statement, since[got["view"]], got, known, ["card"], each["in_hand"]),
                (each, got, known),
            )


def under_a_hold(v: Visitor) -> Evidence:
    """Every node's reads get each payment while no window can become final, and finals then have them too."""

    def counts(node: str, payment: Json, is_in_hand: bool) -> list[int]:
        reply = score(v, node, payment, is_in_hand)
        claims.extend(result["complete_before"] for result in (reply.body if reply.status == 200 else []))
        return [result["values"]["n"]["value"] for result in reply.body] if reply.status == 200 else []

    def has(node: str, payment: Json, count: int) -> bool:
        return counts(node, payment, False)[2:] == [count]

    create(v)
    claims: list[int] = []
    with v.held([v.node], 100 * MS) as start:
        for count in range(1, 5):
            payment = v.event("shop", card="held")
            yield same("the count with the payment in hand", counts(v.node, payment, True)[2:], [count])
            v.save([payment], next(v.turns))
            for node in v.cluster.names:
                yield web.eventually(partial(has, node, payment, count)), f"{node} lacks payment {count}"
                yield same("the count once it has come", counts(node, payment, True)[2:], [count])
    yield max(claims) <= start, f"a read claimed {max(claims)} under a hold at {start}"
    end = (now() // (2 * web.SECOND) + 2) * 2 * web.SECOND
    final = v.get("views", "by_shop", "keys", "shop", "held", window_end=end, wait="30s").body
    yield same("the final", (final["status"], final["values"]["n"]["value"]), ("final", 4))
