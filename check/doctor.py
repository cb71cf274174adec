"""Shows that the check can fail: each forgery alters one line of a good history, and one promise must notice."""
import itertools
import json
from collections import defaultdict

import catalogue
import polls
from flood import BATCH, is_flood
from load import HOT
from promises import PROMISES, led_lanes
from rules import identity, is_final

HOUR = 3_600_000_000


def saved(line):
    return line["status"] == 200


def about_flood(line):
    return line["type"] == "streamed" and is_flood(line["body"]["key"])


def final(line):
    return line.get("status", 200) == 200 and is_final(line["body"])


def stamped_by_node(line):
    """A batch of the load: a probe has one event, or one id."""
    return saved(line) and "sent" in line["events"][0] and line["events"][0]["id"] != line["events"][-1]["id"]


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


def ruins(kind, **fields):
    return kind, bool, lambda line: line.update(fields)


def keeps_absent_holder(faults):
    return "holders", lambda line: line["fault"] in faults, lambda line: next(iter(line["lanes"].values())).__setitem__(0, line["away"][0])


def splits_members(faults):
    return "members", lambda line: line["fault"] in faults, lambda line: next(iter(line["views"].values())).pop()


def saves_after_all(line):
    event = line["events"][0]
    line.update(status=200, body=[{"id": event["id"], "status": "saved", "earliest": line["at"], "latest": line["at"], "window": 0}])


def narrowed(line):
    return saved(line) and "narrowed" in line["body"]["clock"]


def shift_clock(line):
    """Both intervals, so that one still lies inside the other."""
    for interval, edge in itertools.product((line["body"]["clock"], line["body"]["clock"]["narrowed"]), ("earliest", "latest")):
        interval[edge] += 1_000_000


def deny(line):
    line.update(status=404, body={"status": 404, "detail": "Forged."})


class WithHistory:
    """A choice or a change that needs to see the rest of the honest history."""

    def __init__(self, make):
        self.make = make


def never_in_doubt(history):
    """Another copy that timed out would explain the record of one that is said to be refused."""
    doubtful = {identity(copy.event) for copy in history.copies if copy.receipt["status"] == "unknown"}
    return lambda line: stamped_by_node(line) and identity(line["events"][0]) not in doubtful


def call_gone(line):
    line.update(status=410, body={"status": 410, "code": "removed", "detail": "Forged."})


def call(status):
    return lambda line: line["body"]["totals"].update(status=status)


def after_loss(history):
    return lambda line: saved(line) and history.must_be_incomplete(line["window"], "totals", line["began"])


def miscount_flood(figure, amount):
    """Only promise 77 is asked, and it reads no final, so this is the same as a cluster whose logs and finals agree on the error."""
    return lambda line: add(("totals", figure), amount)(next(result for result in line["results"] if is_flood(result["key"])))


def confirm_one_more(line):
    """An event beyond the batch's last, which therefore can't be in the logs."""
    line["confirmed"] = f"{int(line['confirmed'], 16) | 1 << BATCH:x}"


def drop_one_event(field):
    """Takes the first event that is in the logs out of one of the masks of a batch in doubt."""
    def alter(line):
        logged = int(line["logged"], 16)
        line[field] = f"{int(line[field], 16) & ~(logged & -logged):x}"
    return alter


def rename_new_chunks(line):
    line["names"][line["emptied"]] = [name + "0" for name in line["names"][line["emptied"]]]


# (promise, what the forged cluster did, the type of line, which one, the change; None repeats the line)
FORGERIES = [
    (1, "lost a saved event", "audit", bool, lambda line: line.update(records=line["records"][::2])),
    (1, "changed a stamp", "post", saved, add(("body", 0, "latest"), 1)),
    (2, "saved a refused copy", "post", WithHistory(never_in_doubt), refuse),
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
    (20, "gave nothing during a stall", *fails("provisional goes on")),
    (20, "closed a window without a lane", *fails("finals wait")),
    (21, "trusted a bad clock", *fails("clock-untrusted")),
    (22, "lost a node", *fails("survived")),
    (23, "failed without saying why", "result", bool, lambda line: line.update(status=503, body="")),
    (24, "replayed another sum", "audit", bool, lambda line: add(("totals", "sum"), 1)(next(r for r in line["results"] if not is_flood(r["key"])))),
    (27, "missed a pair in the flood", "streamed", lambda line: about_flood(line) and final(line), add(("body", "pairs", "likely"), 1)),
    (27, "skipped a final in the flood", "streamed", lambda line: about_flood(line) and final(line), remove),
    (28, "stopped for a link", *fails("goes round")),
    (29, "waited for a region", *fails("does without")),
    (29, "still counted on a region", *keeps_absent_holder(catalogue.ABSENCES)),
    (60, "denied a saved event", "event", lambda line: line.get("settled"), deny),
    (60, "found an event that was never sent", "event", lambda line: line.get("never_sent"), lambda line: line.update(status=200)),
    (61, "left a subscriber waiting", *ruins("cut stream", body=None)),
    (61, "denied an event behind a cut", "event", lambda line: line.get("cut_off"), deny),
    (62, "still counted on a dead node", *keeps_absent_holder(catalogue.ATTRITION)),
    (62, "was worn down", *fails("outlives")),
    (63, "kept a stand-in for ever", *fails("work returns")),
    (64, "never became whole", *fails("whole")),
    (64, "deleted a window", "window", lambda line: line.get("settled"), lambda line: line.update(status=410)),
    (64, "called a saved event lost", "event", saved, call_gone),
    (64, "called a key's result lost", "result", saved, call_gone),
    (65, "let a replaced process run on", *ruins("woke", code=None)),
    (65, "let a replaced process save", "post", lambda line: line.get("replaced"), saves_after_all),
    (66, "crashed on SIGTERM", *ruins("terminated", code=143)),
    (66, "was slow to stop", *ruins("terminated", took=5_000_001)),
    (66, "dropped a stream without a word", *ruins("terminated", stream_ended_with=None)),
    (66, "kept a receipt to itself", "post", lambda line: line.get("handover") and saved(line), lambda line: line.update(status=None, body="")),
    (67, "moved every key", "moved", bool, lambda line: line.update(moved=line["copies"] + 1, added=1)),
    (67, "hid a new node from another", *splits_members(catalogue.ADDS)),
    (68, "left a removed node running", *fails("removed")),
    (68, "let a removed node save", "post", lambda line: line.get("replaced"), saves_after_all),
    (69, "obeyed both operators", *fails("one outcome")),
    (69, "had two lists of members", *splits_members(catalogue.RACES)),
    (70, "waited in spite of the operator's word", *fails("gone")),
    (71, "believed a jump", *ruins("jump shown", micros=0)),
    (71, "stopped for a jump", *fails("finals outlive a jump")),
    (72, "narrowed beyond its own interval", "status", narrowed, add(("body", "clock", "narrowed", "latest"), 1_000_000)),
    (72, "narrowed the true time away", "status", narrowed, shift_clock),
    (73, "followed the liars", "status", lambda line: line.get("among_liars") == "few" and narrowed(line), shift_clock),
    (74, "followed the liars too far", "status", lambda line: line.get("among_liars") == "many" and narrowed(line), shift_clock),
    (75, "was whole without an old final", "result", lambda line: line.get("whole") and saved(line), lambda line: line.update(status=503)),
    (77, "lost a batch", "poured", lambda line: line["saved"], None),
    (77, "doubled a batch", "poured", lambda line: line["saved"], remove),
    (77, "lost one event", "audit", bool, miscount_flood("signals", -1)),
    (77, "doubled one event", "audit", bool, miscount_flood("signals", 1)),
    (77, "lost one cent", "audit", bool, miscount_flood("sum", -1)),
    (77, "counted an event in doubt that is not in its logs", "settled", lambda line: line["logged"] != "0", drop_one_event("logged")),
    (77, "lost the one event that it confirmed of a batch in doubt", "settled", bool, confirm_one_more),
    (77, "saved one event that it refused", "settled", lambda line: line["logged"] != "0", drop_one_event("possible")),
    (78, "let a lane shrink", "status", lambda line: saved(line) and led_lanes(line), lambda line: led_lanes(line)[0]["holders"].pop()),
    (79, "saved with one holder of three", *fails("waits for the absent")),
    (79, "dropped a holder that it could not replace", "holders", lambda line: line["fault"] in catalogue.NO_SPARE,
     lambda line: next(iter(line["lanes"].values())).remove(line["away"][0])),
    (80, "lost its way after a restore", *fails("outlives a restore")),
    (81, "took a healthy node for gone", *fails("refuses --gone")),
    (82, "gave up the only copies without a word", *fails("guards history")),
    (9, "called a window incomplete with no loss", "result", final, call("incomplete")),
    (83, "called an incomplete window final", "result", WithHistory(after_loss), call("final")),
    (83, "stayed stalled after recover lost", *fails("forced")),
    (84, "waited for ever for dead regions", *fails("outlives half")),
    (85, "wrote over what it could not read", *fails("keeps unreadable data")),
    (86, "gave 410 with keep = 0", *fails("has its history back")),
    (87, "let idle polls delay a final", *ruins("polled", delay=polls.LONGEST_DELAY + 1)),
    (88, "reported a lag that is no number", *ruins("lag", seconds="NaN")),
    (88, "raised no alert in a stall", *fails("alert fires")),
    (92, "followed a node that was cut off", *fails("loses nothing by a stale node")),
    (93, "replayed the lanes beside a healthy owner", *fails("starts from a snapshot")),
    (93, "counted a repeat after a snapshot", "result", lambda line: line.get("caught_up"), add(("body", "totals", "count"), 1)),
    (94, "waited for a hold to end", *fails("ready under a hold")),
    (94, "missed an event at a hold's edge", "result", lambda line: line.get("under_hold"), add(("body", "totals", "count"), -1)),
    (95, "waited for entries without a word", *fails("names what finals wait for")),
    (95, "went on waiting for entries that were back", *fails("has the entries again")),
    (96, "found a snapshot that differs", *ruins("mismatches", count="1.0")),
    (97, "named a chunk otherwise on one holder", "chunks", bool, rename_new_chunks),
    (97, "left a hole among its chunks", "chunks", bool, lambda line: line["names"][line["emptied"]].pop(0)),
    (98, "left a file damaged", *fails("mends its files")),
    (99, "left files on a former holder", "keepers", bool, lambda line: max(line["series"].values(), key=len).append("another")),
    (100, "could not read across a broken link", "result", lambda line: "detour_to" in line, lambda line: line.update(status=503)),
    (100, "took a node behind a broken link for absent", *fails("reads go round")),
    (101, "copied nothing across a broken link", *fails("copies go round")),
    (102, "passed a damaged chunk", *fails("audits chunks")),
    (103, "kept a damaged journal", *fails("writes its journal anew")),
    (104, "went on without its folder", *fails("stops without its folder")),
    (105, "was whole without a chunk", *fails("is not whole without a file")),
    (106, "counted a resend while it warmed up", "result", lambda line: line.get("warming") and final(line), add(("body", "totals", "count"), 1)),
    (106, "left an event out of a final list", "listed", lambda line: saved(line) and line["body"].get("status") == "final" and line["body"]["events"],
     lambda line: line["body"]["events"].pop()),
]


def forgeries_are_caught(all_lines, honest, checked):
    by_type = defaultdict(list)
    for line in all_lines:
        by_type[line["type"]].append(line)
    for number, crime, kind, chosen, alter in (forgery for forgery in FORGERIES if forgery[0] in checked):
        chosen, alter = (each.make(honest) if isinstance(each, WithHistory) else each for each in (chosen, alter))
        lines = by_type[kind]
        at = next((at for at, line in enumerate(lines) if chosen(line) and (number == 27 or not about_flood(line))), None)
        if at is None:
            yield False, f"No line could be altered to show a cluster that {crime}."
            continue
        forged = json.loads(json.dumps(lines[at]))
        if alter:
            alter(forged)
        history = honest.with_lines(kind, [*lines[:at], forged, *lines[at + bool(alter):]])
        if kind != "post":  # the same was saved, so the slow part need not be done again
            history.copies, history.saved, history.logged, history.truth = honest.copies, honest.saved, honest.logged, honest.truth
        yield not all(kept for kept, _ in PROMISES[number][1](history)), f"Promise {number} passed a cluster that {crime}."
