"""A heavy load on keys of its own, too heavy to write down event by event. Only each batch's fate is kept."""
import itertools
import json
import threading

import web
from web import SECOND, now

PREFIX = "flood"
KEYS = [f"{PREFIX}{n}" for n in range(25)]
EACH = 100  # authorizations, and as many signals, for each key in a batch
BATCH = 2 * EACH * len(KEYS)  # so many that a node's write bypasses the page cache
MOST_OPEN = 40  # batches of one process; beyond that it waits, as a client's buffer would make it


def is_flood(key):
    return key.startswith(PREFIX)


def template():
    """A batch in which BATCH, AMOUNT and SENT have yet to be filled in. Its ids are hexadecimal."""
    events = [{"id": f"BATCH{n:04x}", "key": key, "sent": "SENT", **fields} for n in range(EACH) for key in KEYS
              for fields in ({"kind": "authorization", "amount": "AMOUNT"}, {"kind": "signal"})]
    return json.dumps(events, separators=(",", ":")).replace('"SENT"', "SENT").replace('"AMOUNT"', "AMOUNT").encode()


def pour(role, spawn, number, rate):
    """Each batch has an amount of its own, so that a lost one and a doubled one don't cancel out."""
    blank, room, due = template(), threading.Semaphore(MOST_OPEN), now()
    for serial in itertools.count():
        room.acquire()
        if role.plan.stop.wait(max(0, due - now()) / SECOND):
            return
        due = max(due, now() - SECOND) + BATCH * SECOND // rate
        amount, sent = role.random.randint(1, 10**9), now()
        body = blank.replace(b"BATCH", b"%02x%010x" % (number, serial)).replace(b"AMOUNT", b"%d" % amount).replace(b"SENT", b"%d" % sent)
        spawn(role.client, deliver, role, body, amount, sent, room)


def deliver(role, body, amount, sent, room):
    """Sends the whole batch to one node after another, until one saves all of it or the horizon has passed."""
    node, saved, tries = None, False, 0
    while not saved and now() < sent + role.rules.horizon:
        web.sleep_until(now() + min(tries, 10) * SECOND // 10)
        node, tries = role.any_node(but=node), tries + 1
        saved = all_saved(role.client.urls[node], body)
    role.client.note("poured", amount=amount, sent=sent, saved=saved, tries=tries)
    room.release()


def all_saved(url, body):
    connection = web.connect(url, 3)
    try:
        connection.request("POST", "/v1/events", body, {"Content-Type": "application/json"})
        return connection.getresponse().read().count(b'"saved"') == BATCH
    except web.BROKEN:
        return False
    finally:
        connection.close()
