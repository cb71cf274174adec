"""Shows that the check can fail: each forgery alters one line of a good history, and one promise must notice."""
import json

from flood import is_flood
from history import History
from load import HOT
from promises import PROMISES
from rules import is_final

HOUR = 3_600_000_000


def saved(line):
    return line["status"] == 200


def about_flood(line):
    return line["type"] == "streamed" and is_flood(line["body"]["key"])


def final(line):
    return line.get("status", 200) == 200 and is_final(line["body"])


def stamped_by_node(line):
    return saved(line) and "sent" in line["events"][0]


def add(path, amount):
    def alter(line):
        *parents, last = path
        for step in parents:
            line = line[step]
        line[last] += amount
    return alter


def refuse(line, code="overloaded"):
    line["body"][0].update(status="refused", code=code, detail="Forged.")


def accept(line):
    line["body"][line["bad"].index("too-uncertain")].pop("code", None)


def an_hour_late(line):
    add(("body", 0, "earliest"), HOUR)(line)
    add(("body", 0, "latest"), HOUR)(line)


def fails(what):
    return "saw", lambda line: line["what"] == what, lambda line: line.update(ok=False)


def remove(line):
    line["type"] = "removed"


# (promise, what the forged cluster did, the type of line, which one, the change; None repeats the line)
FORGERIES = [
    (1, "lost a saved event", "audit", bool, lambda line: line.update(records=line["records"][::2])),
    (1, "changed a stamp", "post", saved, add(("body", 0, "latest"), 1)),
    (2, "saved a refused copy", "post", stamped_by_node, refuse),
    (3, "was a cent off", "streamed", final, add(("body", "totals", "sum"), 1)),
    (3, "missed a pair", "streamed", final, add(("body", "pairs", "possible"), -1)),
    (4, "gave two digests", "streamed", final, add(("body", "pairs", "digest"), "0")),
    (5, "saved a copy long after `sent`", "post", stamped_by_node, an_hour_late),
    (6, "swapped receipts", "post", stamped_by_node, lambda line: line["body"].reverse()),
    (6, "filed in the next window", "post", saved, add(("body", 0, "window"), 1_000_000)),
    (7, "stamped falsely", "post", stamped_by_node, an_hour_late),
    (8, "took a stamp that was too wide", "post", lambda line: line.get("bad") and line["status"] == 207, accept),
    (8, "refused a good event", "post", stamped_by_node, lambda line: refuse(line, "malformed")),
    (9, "closed a window early", "streamed", final, add(("at",), -HOUR)),
    (9, "counted too much meanwhile", "streamed", lambda line: not line["id"], add(("body", "totals", "count"), 1000)),
    (10, "dropped a pair from a page", "pairs", lambda line: line["limit"] == 7 and line["pages"][0]["pairs"],
     lambda line: line["pages"][0]["pairs"].pop()),
    (11, "gave pairs an empty list's digest", "streamed", lambda line: final(line) and line["body"]["pairs"]["possible"],
     lambda line: line["body"]["pairs"].update(digest="0" * 16)),
    (12, "left a key out of a window", "window", lambda line: line.get("settled") and any(r["key"] == HOT for r in line["body"]),
     lambda line: line.update(body=[r for r in line["body"] if r["key"] != HOT])),
    (13, "miscounted one event's pairs", "event", lambda line: line.get("settled") and "pairs" in line["body"],
     add(("body", "pairs", "likely"), 1)),
    (14, "skipped a final", "streamed", final, remove),
    (14, "repeated a final", "streamed", final, None),
    (15, "lacked an owner", "result", lambda line: line.get("settled") and saved(line), lambda line: line.update(status=421)),
    (16, "saved behind its frontier", "status", lambda line: saved(line) and line["body"]["frontier"], add(("body", "frontier"), HOUR)),
    (17, "ignored a hold", "post", lambda line: line.get("held_since") and saved(line), lambda line: refuse(line, "frontier-passed")),
    (18, "stopped for one node", *fails("goes on")),
    (19, "saved alone", *fails("needs a majority")),
    (20, "closed a window without a lane", *fails("finals wait")),
    (21, "trusted a bad clock", *fails("clock-untrusted")),
    (22, "lost a node", *fails("survived")),
    (23, "failed without saying why", "result", lambda line: line["status"] == 421, lambda line: line.update(body="")),
    (24, "replayed another sum", "audit", bool, lambda line: add(("totals", "sum"), 1)(next(r for r in line["results"] if not is_flood(r["key"])))),
]
# For the promises that not every run checks.
LONG_FORGERIES = [
    (27, "lost a batch", "poured", lambda line: line["saved"], None),
    (27, "doubled a batch", "poured", lambda line: line["saved"], remove),
    (27, "missed a pair in the flood", "streamed", lambda line: about_flood(line) and final(line), add(("body", "pairs", "likely"), 1)),
    (27, "skipped a final in the flood", "streamed", lambda line: about_flood(line) and final(line), remove),
    (28, "stopped for a link", *fails("goes round")),
    (29, "waited for a region", *fails("does without")),
]


def forgeries_are_caught(lines, honest, checked):
    for number, crime, kind, chosen, alter in FORGERIES + [forgery for forgery in LONG_FORGERIES if forgery[0] in checked]:
        at = next((at for at, line in enumerate(lines) if line["type"] == kind and chosen(line) and (number == 27 or not about_flood(line))), None)
        if at is None:
            yield False, f"No line could be altered to show a cluster that {crime}."
            continue
        forged = json.loads(json.dumps(lines[at]))
        if alter:
            alter(forged)
        history = History([*lines[:at], forged, *lines[at + bool(alter):]])
        if kind != "post":  # the same was saved, so the slow part need not be done again
            history.logged, history.truth = honest.logged, honest.truth
        yield not all(kept for kept, _ in PROMISES[number][1](history)), f"Promise {number} passed a cluster that {crime}."
