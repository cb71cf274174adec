"""The producers, subscribers and readers. Each role is a function that runs in a thread of its own."""
import itertools
import json
import random
import threading
import time
import traceback
from collections import deque

import flood
import web
from client import Client
from rules import STATE_CODES, Rules
from spellings import twins
from web import MS, SECOND, now

HOT, EDGE, LAST = "hot", "edge", "last"  # the busiest key; the key of own stamps; the key that ends the run
KEYS = [HOT, "a/b c?%", "~" * 64, *(f"m{n}" for n in range(60))]
WATCHED = [*KEYS[:5], EDGE, LAST]
TICK = 0.1
FLOOD_PER_PROCESS = 100_000


class Role:
    def __init__(self, client, plan, name):
        self.client, self.plan, self.name = client, plan, name
        self.rules, self.random = Rules(plan.settings), random.Random(f"{plan.seed} {name}")
        self.ids = (f"{name}.{n}" for n in itertools.count())

    def running(self):
        return not self.plan.stop.is_set()

    def any_node(self, but=None):
        return self.random.choice([node for node in self.client.names if node != but] or [but])

    def event(self, key=None, **fields):
        pick = self.random
        event = {"id": next(self.ids), "key": key or (HOT if pick.random() < 0.04 else pick.choice(KEYS)), "kind": "signal"}
        if pick.random() < 0.5:
            amount = pick.choice([10**11 - 1, 1 - 10**11, 0]) if pick.random() < 0.02 else pick.randint(-2000, 9000)
            event.update(kind="authorization", amount=amount)
        if pick.random() < 0.7:
            event["device"] = pick.choice(["d1", "d2"])
        return {**event, **fields}

    def deliver(self, node, events):
        """Sends to one node after another until each event is saved or refused for good."""
        pause = TICK
        while events and self.running():
            receipts = self.client.post(node, events)
            events = [e for e, r in zip(events, receipts) if r["status"] == "unknown" or r.get("code") in STATE_CODES]
            node, pause = self.any_node(but=node), min(2 * pause, 4)
            self.plan.stop.wait(pause / 2 if events else 0)

    def produce(self, node):
        """Offers a batch at each tick, whatever became of the last. Some go to two nodes at once, some altered."""
        size, looks = max(2, int(self.plan.rate * TICK / len(self.client.names))), deque(maxlen=50)
        spawn(self.client, self.look_up, looks)
        while self.running():
            batch = [self.event(sent=now()) for _ in range(size)]
            if self.random.random() < 0.3:
                self.make_twins(batch[:6])
            looks.append(batch[0])
            spawn(self.client, self.deliver, self.usual_node(node), batch)
            if self.random.random() < 0.3:
                again = [{**e, "device": "other"} if self.random.random() < 0.3 else e for e in batch[: size // 2]]
                again = [{**e, "amount": e["amount"] // 2} if "amount" in e and self.random.random() < 0.3 else e for e in again]
                spawn(self.client, self.deliver, self.any_node(), again, after=self.random.choice([0, 0, 0.1, 1, 3]))
            time.sleep(TICK)

    def usual_node(self, founder):
        """A founder's producer also sends to nodes that have been added, and to any once the founder has been removed."""
        added = [node for node in self.client.names if node not in self.plan.founders]
        if founder not in self.client.names:
            return self.any_node()
        return self.random.choice(added) if added and self.random.random() < 0.2 else founder

    def make_twins(self, events):
        """Gives them one key, and ids that are nearly the same."""
        for event, name in zip(events, self.random.sample(twins(self.random.getrandbits(128)), len(events))):
            event.update(id=name, key=events[0]["key"])

    def look_up(self, events):
        while not self.plan.stop.wait(0.3):
            if events:
                self.client.event(self.any_node(), events[self.random.choice([0, -1])], self.random.choice([None, "1s"]))

    def confirm(self):
        """Asks another node for an event the moment that it has its receipt, and for one that was never sent."""
        while not self.plan.stop.wait(0.2):
            event, node = self.event(sent=now()), self.any_node()
            if self.client.post(node, [event])[0]["status"] == "saved":
                asked = {name: value for name, value in event.items() if name != "sent" or self.random.random() < 0.5}
                spawn(self.client, self.client.event, self.any_node(but=node), asked)
            spawn(self.client, self.client.event, self.any_node(), self.event(sent=now()), never_sent=True)

    def misbehave(self):
        """Bad events among good ones. Those with stamps have no `sent`, so only a node's own checks guard their stamps."""
        while not self.plan.stop.wait(0.2):
            t, far = now(), self.rules.horizon + 60 * SECOND
            cases = [("malformed", {"id": "x" * 65, "sent": t}), ("malformed", {"kind": "authorization", "amount": 10**11, "sent": t}),
                     ("malformed", {"earliest": t, "latest": t - 1}), ("past-horizon", {"sent": t - far}),
                     ("too-uncertain", {"earliest": t, "latest": t + self.rules.max_uncertainty + 1}),
                     ("past-horizon", {"earliest": t - far, "latest": t - far}), ("in-the-future", {"sent": t + far}),
                     ("in-the-future", {"earliest": t + far, "latest": t + far}), ("malformed", {}), (None, {"sent": t}), (None, {"sent": t})]
            self.random.shuffle(cases)
            batch = [self.event(**fields) for _, fields in cases]
            spawn(self.client, self.client.post, self.any_node(), batch, bad=[code for code, _ in cases])

    def stamp(self, founder):
        """Holds a node back over a window's edge, and sends stamps on and beside the edge and the join's bounds."""
        pick, within, target = self.random, self.rules.within, web.path("holds", self.name)
        while not self.plan.stop.wait(pick.uniform(0, len(self.client.names) / 2)):
            node = self.usual_node(founder)
            edge = self.rules.start(now() + 400 * MS) + self.rules.window
            web.sleep_until(edge - 400 * MS)
            hold = self.client.call("hold", node, target, "PUT", {"from": edge - 260 * MS}, timeout=60)
            held_since = now() if hold.status in (200, 204) else None
            web.sleep_until(edge + 30 * MS)
            batch = []
            for _ in range(12):
                width = pick.choice([0, 0, 1, 2, 3, within, 2 * within, 99_999, self.rules.max_uncertainty])
                earliest = edge + pick.choice([0, -width, -width // 2]) + pick.choice([0, -within, within]) + pick.randint(-1, 1)
                earliest = max(earliest, edge - 260 * MS)
                batch.append(self.event(EDGE, earliest=earliest, latest=earliest + width))
            self.client.post(node, batch, held_since=held_since)
            self.client.post(self.any_node(), batch[:3], timeout=0.2)
            web.eventually(lambda: node not in self.client.names or self.client.call("hold", node, target, "DELETE", timeout=60).status in (200, 204))

    def dribble(self):
        """A slow client, whose batch may pass the horizon on its way."""
        for seconds in itertools.cycle([3, self.rules.horizon / SECOND + 2]):
            batch = [self.event(sent=now()) for _ in range(10)]
            self.client.post(self.any_node(), batch, body=self.slowly(json.dumps(batch).encode(), seconds))
            if self.plan.stop.wait(TICK):
                return

    def hang_up(self):
        """An impatient client: many of its copies are saved, and it never learns which."""
        while not self.plan.stop.wait(0.2):
            self.client.post(self.any_node(), [self.event(sent=now()) for _ in range(5)], timeout=0.001)

    def slowly(self, body, seconds):
        for at in range(0, len(body), 20):
            self.plan.stop.wait(seconds * 20 / len(body))
            yield body[at : at + 20]

    def read(self):
        pick, client = self.random, self.client
        while not self.plan.stop.wait(TICK):
            age = pick.choice([0, SECOND, 2 * SECOND, pick.randint(0, now() - self.plan.first_window)])
            window, key = self.rules.start(now() - age), pick.choice([HOT, EDGE, "idle", pick.choice(KEYS)])
            node, wait = self.any_node(), pick.choice([None, "1s"])
            client.call("status", node, "/v1/status")
            match pick.randrange(4):
                case 0:
                    client.result(node, key, window, wait)
                case 1:
                    client.window(node, window, wait)
                case 2:
                    for node in client.names:
                        client.result(node, key, window, local="true", timeout=1)
                case 3:
                    grade = pick.choice([None, *self.rules.reference.GRADES])
                    client.pairs(iter(self.any_node, None), key, window, pick.choice([40, 1000]), grade=grade)

    def subscribe(self, keys, provisional, stuck):
        """Follows the results to the end of the run, moving to another node every few seconds."""
        self.client.note("subscribed", name=self.name, keys=keys)
        target = web.path("results", from_=self.plan.first_window, key=keys, provisional=provisional)
        last_id, stall = None, self.plan.stop.wait if stuck else None
        while not self.plan.give_up.wait(0.02):
            node, leave = self.any_node(), now() + self.random.randint(1, 4) * SECOND
            for event_id, result in web.stream(self.client.urls[node], target, last_id, 2, stall):
                if result and "code" in result:
                    self.client.note("ended", name=self.name, node=node, status=result.get("status"), body=result)
                    break
                if result and "until" in result:
                    self.client.note("streamed span", name=self.name, node=node, span=result)
                elif result:
                    self.client.note("streamed", name=self.name, node=node, id=event_id, body=result)
                last_id = event_id or last_id
                if event_id and result and result["key"] == LAST:
                    return
                if now() > leave and (not stall or not (result or event_id)) or self.plan.give_up.is_set():
                    break
            stall = None


def spawn(client, work, *arguments, after=0, **options):
    def guarded():
        try:
            work(*arguments, **options)
        except Exception:
            client.note("trouble", detail=traceback.format_exc())

    threading.Timer(after, guarded).start()


def play(plan, process, roles):
    """The body of one client process: it ends when all its threads have."""
    client = Client(plan.cluster_folder, plan.folder / f"{process}.part")
    spawn(client, client.follow_members, plan.stop)
    for number, (work, *arguments) in enumerate(roles):
        spawn(client, work, Role(client, plan, f"{process}{number}"), *arguments)


def processes(names, flood_rate):
    """{name of a process: its roles}. The subscribers' is "s"."""
    pourers = -(-flood_rate // FLOOD_PER_PROCESS)
    return {
        **{f"f{n}-": [(flood.pour, spawn, n, flood_rate // pourers)] for n in range(pourers)},
        "p": [(Role.produce, node) for node in names[::2]] + [(Role.misbehave,), (Role.dribble,), (Role.hang_up,)],
        "q": [(Role.produce, node) for node in names[1::2]] + [(Role.stamp, node) for node in names],
        "r": [(Role.read,)] * 4 + [(Role.confirm,)],
        "s": [(Role.subscribe, None, None, False)] * 3 + [(Role.subscribe, WATCHED, "true", False), (Role.subscribe, None, "true", True)],
    }
