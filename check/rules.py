"""What the answers must be: reference/results.py, under a cluster's settings."""
import functools
import importlib.util
import re
from collections import defaultdict

from cluster import ROOT

UNITS = {"": 1, "us": 1, "ms": 1_000, "s": 1_000_000, "m": 60_000_000, "h": 3_600_000_000, "d": 86_400_000_000}
STATE_CODES = {"clock-untrusted", "overloaded", "disk-full", "unavailable"}
SETTLED = ("final", "incomplete")


def micros(text):
    number, unit = re.fullmatch(r"(\d+)([a-z]*)", text).groups()
    return int(number) * UNITS[unit]


def identity(event):
    return event["key"], event["kind"], event["id"]


def saved_copy(event, stamp):
    """An event as the logs hold it."""
    content = {name: event[name] for name in ("id", "key", "kind", "amount", "device") if name in event}
    return {**content, "earliest": stamp["earliest"], "latest": stamp["latest"]}


def values(part):
    """A result's totals or pairs, without their labels."""
    return {name: value for name, value in part.items() if name not in ("status", "digest")}


def is_final(result):
    return result["totals"]["status"] == result["pairs"]["status"] == "final"


def is_settled(result):
    return result["totals"]["status"] in SETTLED and result["pairs"]["status"] in SETTLED


def is_named(spans, window, part):
    """Whether spans of incomplete windows, as status, streams and the audit give them, name that part of the window."""
    return any(span["from"] <= window < span["until"] and span[part]["status"] == "incomplete" for span in spans)


def promised_holders(settings, nodes):
    """As docs/reference/placement.md has it, for nodes that are spread evenly. The cluster's own word would prove nothing."""
    survive = settings.get("survive", "auto")
    if survive != "auto":
        return 3 if survive == "one" else 5
    only_replicas = "replicas" in settings and not {"survive", "owner_regions"} & settings.keys()
    return 5 if nodes >= 10 and not only_replicas else int(settings.get("replicas", 3))


class Rules:
    window: int
    grace: int

    def __init__(self, settings):
        setting = {"window": "1s", "within": "10ms", "horizon": "30s", "max_uncertainty": "500ms", "grace": "0", **settings}
        for name in ("window", "within", "horizon", "max_uncertainty", "grace"):
            setattr(self, name, micros(setting[name]))
        self.replicas = int(setting.get("replicas", 3))
        self.holders = int(setting.get("holders", self.replicas))  # no setting: a trial notes its `promised_holders`
        self.wrong_clocks = setting.get("clock_faults", "auto")
        spec = importlib.util.spec_from_file_location("reference", ROOT / "reference" / "results.py")
        self.reference = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(self.reference)
        vars(self.reference).update(WINDOW=self.window, WITHIN=self.within, HORIZON=self.horizon,
                                    MATCH_DEVICE=setting.get("match_device") == "true")

    def copies(self, series):
        """How many nodes keep the files of a lane or of an archive."""
        return self.holders if series.startswith("lane") else self.replicas

    def clock_faults(self, region_size):
        return max(1, region_size // 10) if self.wrong_clocks == "auto" else int(self.wrong_clocks)

    def start(self, time):
        """The window that holds a time."""
        return time // self.window * self.window

    def touched(self, event, margin=0):
        return range(self.start(event["earliest"] - margin), event["latest"] + margin + 1, self.window)


class Truth:
    """The right answers for a set of saved copies. The reference sees only the events near a window."""

    def __init__(self, rules, copies):
        self.rules = rules
        self.counted, self.near, self.keys = defaultdict(list), defaultdict(list), defaultdict(set)
        for event in rules.reference.counted(copies):
            self.counted[identity(event)].append(event)
            reach = rules.max_uncertainty // 2 + rules.within + 1 if event["kind"] == "signal" else 0
            for window in rules.touched(event, reach):
                self.near[event["key"], window].append(event)
            for window in rules.touched(event):
                self.keys[window].add(event["key"])
        self.result, self.all_pairs = functools.cache(self.result), functools.cache(self.all_pairs)

    def result(self, key, window):
        return self.rules.reference.result(key, self.near[key, window], window)

    def all_pairs(self, key, window):
        return self.rules.reference.pairs(self.near[key, window], window)

    def pairs(self, key, window, grade=None, authorization=None):
        grades = self.rules.reference.GRADES
        wanted = grades[: grades.index(grade or "possible") + 1]
        return [{"authorization": a, "signal": s, "grade": g}
                for a, s, g in self.all_pairs(key, window) if g in wanted and authorization in (None, a)]

    def own_pairs(self, event):
        key, window = event["key"], self.rules.reference.window_of(event)
        return {grade: len(self.pairs(key, window, grade, event["id"])) for grade in self.rules.reference.GRADES}

    def agrees(self, result):
        """Whether each part of a result that is not provisional is right. No trial loses a saved event, so incomplete ones must be too."""
        right = self.result(result["key"], result["window"])
        return all(values(result[part]) == right[part] for part in ("totals", "pairs") if result[part]["status"] in SETTLED)
