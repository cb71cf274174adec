"""A recorded history, sorted into what the promises ask about."""
from collections import Counter, defaultdict, namedtuple
from functools import cached_property

from flood import is_flood
from rules import Rules, Truth, identity, is_named, saved_copy

Copy = namedtuple("Copy", "post event receipt")
NO_RECEIPT = {"status": "unknown"}


def frozen(record):
    return tuple(sorted(record.items()))


def receipts(post):
    """A call that was turned away as overloaded has refused all its events. Any other failure says nothing."""
    if post["status"] in (200, 207):
        return post["body"]
    turned_away = post["status"] == 503 and isinstance(post["body"], dict) and post["body"].get("code") == "overloaded"
    return [{**post["body"], "status": "refused"} if turned_away else NO_RECEIPT] * len(post["events"])


class History:
    def __init__(self, lines, others=None, flooded=()):
        """`others` and `flooded` are further lines that have already been sorted."""
        self.of, self.flooded = defaultdict(list, others or {}), list(flooded)
        for line in filter(None, map(self.without_flood, lines)):
            self.of[line["type"]].append(line)
        self.cluster, self.audit = self.of["cluster"][0], self.of["audit"][0]
        self.rules = Rules(self.cluster["settings"])

    def with_lines(self, kind, lines):
        """The same history, with these lines in place of all those of one type."""
        others = {other: kept for other, kept in self.of.items() if other != kind}
        return History(lines, others, (each for each in self.flooded if each[0]["type"] != kind))

    def without_flood(self, line):
        """Moves the flood's results to `flooded`, as (the line, a result in it), since we have no record of its events."""
        if line["type"] == "streamed" and is_flood(line["body"].get("key", "")):
            self.flooded.append((line, line["body"]))
            return None
        if line["type"] == "audit" or line["type"] == "window" and line["status"] == 200:
            part = "results" if line["type"] == "audit" else "body"
            self.flooded += [(line, result) for result in line[part] if is_flood(result["key"])]
            return {**line, part: [result for result in line[part] if not is_flood(result["key"])]}
        return line

    def planned(self, faults):
        return any(name in faults for name in self.cluster["faults"])

    def answered(self, kind):
        return [line for line in self.of[kind] if line["status"] in (200, 207)]

    @cached_property
    def copies(self):
        """Every copy that left a producer."""
        return [Copy(post, event, receipt) for post in self.of["post"] for event, receipt in zip(post["events"], receipts(post))]

    @cached_property
    def saved(self):
        return [copy for copy in self.copies if copy.receipt["status"] == "saved"]

    @cached_property
    def unreceipted(self):
        """(record, whether a copy in doubt explains it) for each logged copy that no `saved` receipt describes."""
        extra = Counter(map(frozen, self.audit["records"]))
        for record in filter(self.may_be_salvaged, self.audit["records"]):
            extra[frozen(record)] = 1
        extra.subtract(frozen(saved_copy(copy.event, copy.receipt)) for copy in self.saved)
        doubtful = defaultdict(list)
        for copy in self.copies:
            if copy.receipt["status"] == "unknown":
                doubtful[identity(copy.event)].append(copy.event)
        found = []
        for record in map(dict, extra.elements()):
            candidates = doubtful[identity(record)]
            match = next((event for event in candidates if saved_copy(event, {**record, **event}) == record), None)
            if match:
                candidates.remove(match)
            found.append((record, match is not None))
        return found

    def may_be_salvaged(self, record):
        """An accepted loss saves again what the owners have of its time, so the logs may have exact duplicates there."""
        return any(loss["near_from"] <= record["earliest"] <= loss["at"] for loss in self.of["given up"])

    @cached_property
    def logged(self):
        """What was saved: our own receipts, and those copies in doubt that the logs turn out to hold."""
        return [saved_copy(copy.event, copy.receipt) for copy in self.saved] + [r for r, explained in self.unreceipted if explained]

    @cached_property
    def truth(self):
        return Truth(self.rules, self.logged)

    @cached_property
    def results(self):
        """(the line, a result in it) for every result that any client was given."""
        single = self.answered("result") + [line for line in self.of["streamed"] if "totals" in line["body"]]
        return [(line, line["body"]) for line in single] + [(line, r) for line in self.answered("window") for r in line["body"]]

    def may_be_incomplete(self, window, part, at):
        """Whether a `recover` that had begun by then has named it."""
        return any(loss["began"] < at and is_named(loss["spans"], window, part) for loss in self.of["given up"])

    def must_be_incomplete(self, window, part, asked_at):
        """Whether one that had ended by then has."""
        return any(loss["at"] < asked_at and is_named(loss["spans"], window, part) for loss in self.of["given up"])

    def clock_is_good(self, post):
        return not any(post["node"] in bad["nodes"] and post["began"] <= bad["at"] and bad["began"] <= post["at"]
                       for bad in self.of["bad clock"])

    def misled(self, line):
        """Whether more clocks lied during this call than `clock_faults` allows for."""
        return any(line["began"] <= lie["at"] and lie["began"] <= line["at"] for lie in self.of["lie"] if lie["too_many"])

    def is_calm(self, began, ended):
        return not any(began <= fault["at"] and fault["began"] <= ended for fault in self.of["fault"])
