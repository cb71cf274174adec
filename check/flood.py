"""A heavy load on keys of its own, too heavy to write down event by event.

Of a batch that one node saved whole, only that fact is kept. Any other batch is *in doubt*: it is written down with the
events that had `saved` receipts and those that may have been saved, and is settled at the end from the audit's records.
A set of a batch's events is a bit mask over their positions, written in hexadecimal.
"""
import itertools
import json
import threading

import web
from web import SECOND, now

PREFIX = "flood"
KEYS = [f"{PREFIX}{n}" for n in range(25)]
KINDS = ["authorization", "signal"]
EACH = 100  # authorizations, and as many signals, for each key in a batch
PLACES = [(f"{n:04x}", key, kind) for n in range(EACH) for key in KEYS for kind in KINDS]  # (the end of its id, key, kind) of each event
BATCH = len(PLACES)  # so many that a node's write bypasses the page cache
ALL = 2**BATCH - 1
NAME_LENGTH = 12  # each id starts with its batch's name
MOST_OPEN = 40  # batches of one process; beyond that it waits, as a client's buffer would make it
ABANDON_EVERY = 10  # seconds


def is_flood(key):
    return key.startswith(PREFIX)


def template():
    """A batch in which BATCH, AMOUNT and SENT have yet to be filled in. Its ids are hexadecimal."""
    events = [{"id": f"BATCH{end}", "key": key, "sent": "SENT", "kind": kind, **({"amount": "AMOUNT"} if kind == "authorization" else {})}
              for end, key, kind in PLACES]
    return json.dumps(events, separators=(",", ":")).replace('"SENT"', "SENT").replace('"AMOUNT"', "AMOUNT").encode()


def pour(role, spawn, number, rate):
    """Each batch has an amount of its own, so that a lost one and a doubled one don't cancel out.

    Now and then a batch is abandoned: its answer is thrown away, and it is not sent again. So every run has batches in doubt.
    """
    blank, room, due, abandoned = template(), threading.Semaphore(MOST_OPEN), now(), 0
    for serial in itertools.count():
        room.acquire()
        if role.plan.stop.wait(max(0, due - now()) / SECOND):
            return
        due = max(due, now() - SECOND) + BATCH * SECOND // rate
        batch = {"name": f"{number:02x}{serial:010x}", "amount": role.random.randint(1, 10**9), "sent": now()}
        body = blank.replace(b"BATCH", batch["name"].encode()).replace(b"AMOUNT", b"%d" % batch["amount"]).replace(b"SENT", b"%d" % batch["sent"])
        if abandon := now() > abandoned + ABANDON_EVERY * SECOND:
            abandoned = now()
        spawn(role.client, deliver, role, body, batch, room, abandon)


def deliver(role, body, batch, room, abandon):
    """Sends the whole batch to one node after another, until one saves all of it or the horizon has passed."""
    node, saved, tries, confirmed, possible = None, False, 0, 0, 0
    while not saved and now() < batch["sent"] + role.rules.horizon and not (abandon and tries):
        web.sleep_until(now() + min(tries, 10) * SECOND // 10)
        node, tries = role.any_node(but=node), tries + 1
        answer = send(role.client.urls[node], body)
        now_confirmed, now_possible = fates(*((None, b"") if abandon else answer))
        saved, confirmed, possible = now_confirmed == ALL, confirmed | now_confirmed, possible | now_possible
    masks = {} if saved else {"confirmed": f"{confirmed:x}", "possible": f"{possible:x}"}
    role.client.note("poured", **batch, saved=saved, tries=tries, **masks)
    room.release()


def send(url, body):
    """(the status, the body) of the answer."""
    connection = web.connect(url, 3)
    try:
        connection.request("POST", "/v1/events", body, {"Content-Type": "application/json"})
        response = connection.getresponse()
        return response.status, response.read()
    except web.BROKEN:
        return None, b""
    finally:
        connection.close()


def fates(status, body):
    """(the events that this answer confirms, those that it does not refuse)"""
    if status == 200 and body.count(b'"saved"') == BATCH:
        return ALL, ALL
    if status in (200, 207):
        words = [receipt["status"] for receipt in json.loads(body)]
        return mask(word == "saved" for word in words), mask(word != "refused" for word in words)
    return 0, 0 if status == 503 and json.loads(body).get("code") == "overloaded" else ALL


def mask(flags):
    return sum(1 << position for position, flag in enumerate(flags) if flag)


def sieve(doubts):
    """A command that passes on the audit's records, without those of the batches that were saved whole. Those might not fit on the disk."""
    program = f"""BEGIN {{ split(names, list, ","); for (at in list) doubts[list[at]] }}
                  !/"key": *"{PREFIX}/ || match($0, /"id": *"/) && substr($0, RSTART + RLENGTH, {NAME_LENGTH}) in doubts"""
    return ["awk", "-v", "names=" + ",".join(batch["name"] for batch in doubts), program]


def settle(doubts, records):
    """Takes the flood's records out. Returns (the others, {a batch in doubt: its events that are in the logs}).

    A record that is not exactly an event of its batch stays among the others, where no producer's copy explains it.
    """
    positions, amounts = {place: at for at, place in enumerate(PLACES)}, {batch["name"]: batch["amount"] for batch in doubts}
    others, logged = [], {name: bytearray(BATCH) for name in amounts}
    for record in records:
        name, position = record["id"][:NAME_LENGTH], positions.get((record["id"][NAME_LENGTH:], record["key"], record["kind"]))
        if name in amounts and position is not None and record.get("amount") == (amounts[name] if record["kind"] == "authorization" else None):
            logged[name][position] = 1
        else:
            others.append(record)
    return others, {name: f"{mask(flags):x}" for name, flags in logged.items()}


def masks_by_place():
    """{(key, kind): those events of a batch}"""
    return {(key, kind): mask(place[1:] == (key, kind) for place in PLACES) for key in KEYS for kind in KINDS}
