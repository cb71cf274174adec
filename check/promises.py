"""The promises that a history can break, numbered as in PROMISES.md.

Each yields (kept, what was seen) once for each piece of evidence.
"""
import bisect
import itertools
import math
from collections import Counter, defaultdict

import catalogue
import flood
import polls
from clocks import LIE_MS
from history import frozen
from load import LAST
from rules import SETTLED, STATE_CODES, identity, is_final, is_named, is_settled, saved_copy, values
from web import MS, SECOND

PROMISES = {}


def promise(number, title):
    def register(check):
        PROMISES[number] = title, check
        return check
    return register


def brief(copy):
    return copy.post["node"], copy.post["began"], copy.event, copy.receipt


def seen(history, *whats):
    return ((line["ok"], line) for line in history.of["saw"] if line["what"] in whats)


@promise(1, "A saved event is never lost, and its stamp never changes")
def never_lost(history):
    logged = Counter(map(frozen, history.audit["records"]))
    for copy in history.saved:
        logged[record := frozen(saved_copy(copy.event, copy.receipt))] -= 1
        yield logged[record] >= 0, brief(copy)


@promise(2, "A refused copy is not saved, and nothing is invented")
def nothing_else_saved(history):
    yield from ((explained, record) for record, explained in history.unreceipted)
    yield from ((copy.receipt.get("code") and copy.receipt.get("detail"), brief(copy))
                for copy in history.copies if copy.receipt["status"] == "refused")


@promise(3, "Every final is what the saved events give: one window each, once")
def finals_are_right(history):
    for line, result in history.results:
        if result["totals"]["status"] in SETTLED:
            asked = all(line.get(name, result[name]) == result[name] for name in ("key", "window"))
            yield asked and history.truth.agrees(result), (line["node"], line["at"], result, history.truth.result(result["key"], result["window"]))


@promise(4, "Finals never change, and all nodes agree on them")
def finals_agree(history):
    first = {}
    for (_, result), part in itertools.product(history.results, ("totals", "pairs")):
        if result[part]["status"] == "final":
            before = first.setdefault((result["key"], result["window"], part), result)
            if before is not result:
                yield before[part] == result[part], (before, result)


@promise(5, "An event with `sent` or its own stamp counts once, however it is resent")
def counts_once(history):
    for copy in history.saved:
        if "sent" in copy.event:
            yield abs(copy.receipt["earliest"] - copy.event["sent"]) <= history.rules.horizon, brief(copy)
    for name, count in Counter(map(identity, history.logged)).items():
        if count > 1:
            yield len(history.truth.counted[name]) == 1, history.truth.counted[name]


@promise(6, "Receipts come in order, under 200 or 207, and name the midpoint's window")
def receipts_are_right(history):
    for post in history.answered("post"):
        in_order = len(post["events"]) == len(post["body"]) and all(
            receipt["id"] == event["id"] or receipt.get("code") == "malformed" for event, receipt in zip(post["events"], post["body"]))
        yield in_order and (post["status"] == 200) == all(r["status"] == "saved" for r in post["body"]), post
    for copy in history.saved:
        kept = all(copy.event.get(end, copy.receipt[end]) == copy.receipt[end] for end in ("earliest", "latest"))
        yield kept and copy.receipt["window"] == history.rules.reference.window_of(copy.receipt), brief(copy)


@promise(7, "A stamp holds the true time of arrival, and is never too wide")
def stamps_are_true(history):
    for copy in history.saved:
        post, event, stamp = copy
        true = "earliest" in event or stamp["earliest"] <= post["at"] and post["began"] <= stamp["latest"]
        narrow = 0 <= stamp["latest"] - stamp["earliest"] <= history.rules.max_uncertainty
        yield narrow and (true or not history.clock_is_good(post) or history.misled(post)), brief(copy)


@promise(8, "Bad events are refused with their code, and good ones beside them are not")
def refusals_are_right(history):
    for post in history.answered("post"):
        for event, receipt, code in zip(post["events"], post["body"], post.get("bad") or itertools.repeat(None)):
            got = receipt.get("code")
            if code:
                right = got == code or got in STATE_CODES or got and not history.clock_is_good(post)
            else:
                late = got == "past-horizon" and post["at"] - event.get("sent", event.get("earliest", post["at"])) > history.rules.horizon - SECOND
                timed = "earliest" in event and got in ("frontier-passed", "in-the-future")
                right = got is None or got in STATE_CODES or late or timed or not history.clock_is_good(post)
            yield right, (post["node"], post["began"], code, event, receipt)


@promise(9, "Results are provisional until final, never final early unless too many clocks lie, and sane meanwhile")
def provisional_until_final(history):
    filed = defaultdict(set)
    for copy in history.logged:
        filed[copy["key"], history.rules.reference.window_of(copy)].add(identity(copy))
    for line, result in history.results:
        totals, pairs = result["totals"], result["pairs"]
        sane = totals["sum_low"] <= totals["sum"] <= totals["sum_high"] and pairs["certain"] <= pairs["likely"] <= pairs["possible"]
        if totals["status"] in SETTLED:
            # More liars than `clock_faults` move every node's time, and so its frontier, by as much as they lie.
            end = result["window"] + history.rules.window
            misled = any(lie["too_many"] and lie["wrong_by"] > 0 and lie["began"] <= line["at"] <= lie["at"] for lie in history.of["lie"])
            timely = line["at"] >= end - LIE_MS * MS * misled
        else:
            timely = totals["status"] == pairs["status"] == "provisional"
        real = totals["count"] + totals["signals"] <= len(filed[result["key"], result["window"]])
        yield sane and timely and real, (line["node"], line["at"], result)
        yield ("complete_before" in result) == (pairs["status"] == "provisional"), ("complete_before", line["node"], line["at"], result)
        for part in ("totals", "pairs"):
            if result[part]["status"] == "incomplete":
                yield history.may_be_incomplete(result["window"], part, line["at"]), ("incomplete, with no loss", line["node"], line["at"], result)


@promise(10, "Every pair can be listed, in order and in pages, from any mix of nodes")
def pairs_are_listed(history):
    for line in history.of["pairs"]:
        if all(page["status"] in SETTLED for page in line["pages"]):
            listed = [pair for page in line["pages"] for pair in page["pairs"]]
            small = all(len(page["pairs"]) <= line["limit"] for page in line["pages"])
            yield small and listed == history.truth.pairs(line["key"], line["window"], **line["query"]), line


@promise(11, "Equal digests mean equal lists of pairs")
def digests_are_honest(history):
    first = {}
    for key, window, digest in {(r["key"], r["window"], r["pairs"]["digest"]) for _, r in history.results if is_final(r)}:
        other = first.setdefault(digest, (key, window))
        yield history.truth.all_pairs(key, window) == history.truth.all_pairs(*other), (digest, key, window, other)


@promise(12, "A window is never silently partial, and the whole past can be read")
def windows_are_whole(history):
    for line in history.of["window"]:
        final = line["status"] == 200 and all(map(is_settled, line["body"]))
        if line.get("settled") or final and line["body"]:
            keys = sorted(result["key"] for result in line["body"]) if final else None
            due = sorted(history.truth.keys[line["window"]])
            yield keys == due, f"{line['node']} at {line['at']}, window {line['window']}: {len(keys or ())} final keys of {len(due)}"


@promise(13, "A lookup gives the copy that counts, and its own pairs")
def lookups_are_right(history):
    logged = set(map(frozen, history.logged))
    for line in history.of["event"]:
        if line["status"] == 200:
            found = saved_copy(line["body"], line["body"])
            right = frozen(found) in logged and identity(found) == identity(line["event"])
            right = right and line["body"]["window"] == history.rules.reference.window_of(found)
            if line.get("settled") or line["body"].get("pairs", {}).get("status") == "final":
                right = right and found in history.truth.counted[identity(found)]
                right = right and (found["kind"] == "signal" or values(line["body"]["pairs"]) == history.truth.own_pairs(found))
            yield right, (line, history.truth.counted[identity(found)])
        elif line.get("settled"):
            yield False, line


@promise(14, "A subscriber misses and repeats no final, wherever it resumes")
def streams_are_exact(history):
    windows = range(history.cluster["first_window"], history.of["end"][0]["last_window"] + 1, history.rules.window) if history.of["end"] else ()
    orders = []
    for subscriber in history.of["subscribed"]:
        name, keys = subscriber["name"], subscriber["keys"]
        lines = [line for line in history.of["streamed"] if line["name"] == name]
        yield from (("totals" in line["body"] and is_settled(line["body"]) == bool(line["id"]), line) for line in lines)
        order = [(line["body"]["key"], line["body"]["window"]) for line in lines if line["id"]]
        due = {(key, window) for window in windows for key in history.truth.keys[window] if not keys or key in keys}
        got = Counter(final for final in order if final[1] in windows)
        yield from ((got[final] == 1 and final in due, (name, final, f"came {got[final]} times")) for final in due | set(got))
        orders += [] if keys else [[final for final in order if final[0] != LAST]]
    yield from ((order == orders[0], "two subscribers saw different orders") for order in orders[1:])


@promise(15, "`replicas` nodes compute each key, and the others say 421")
def owners_are_independent(history):
    answers = defaultdict(list)
    for line in history.of["result"]:
        if line["local"] and line["status"] == 200:
            yield line["body"]["computed_by"] == line["node"], line
        if line.get("settled"):
            answers[line["key"], line["window"]].append(line["status"] == 200 and is_settled(line["body"]) or line["status"])
    for asked, got in answers.items():
        yield Counter(got) == +Counter({True: history.rules.replicas, 421: len(got) - history.rules.replicas}), (asked, got)


@promise(16, "Nothing is saved behind a frontier that any node has announced")
def frontiers_are_kept(history):
    told = [line for line in history.answered("status") if line["body"]["frontier"] is not None]
    times, highest = [line["at"] for line in told], list(itertools.accumulate((line["body"]["frontier"] for line in told), max))
    for copy in history.saved:
        if known := bisect.bisect_left(times, copy.post["began"]):
            yield copy.receipt["earliest"] >= highest[known - 1], (highest[known - 1], brief(copy))


@promise(17, "A hold keeps a working node's frontier back")
def holds_hold(history):
    for post in history.answered("post"):
        if post.get("held_since") and history.is_calm(post["held_since"], post["at"]):
            yield all(receipt.get("code") != "frontier-passed" for receipt in post["body"]), post


@promise(18, "Without a node or a region, or with their clocks wrong, saving and finals go on")
def goes_on(history):
    return seen(history, "goes on")


@promise(19, "A node that is cut off saves nothing")
def needs_majority(history):
    return seen(history, "needs a majority")


@promise(20, "Without a lane's quorum finals wait, provisional results go on, and status says why")
def waits_openly(history):
    return seen(history, "finals wait", "provisional goes on", "names the missing", "finals resume")


@promise(21, "A node with a wrong or wide clock refuses events")
def bad_clocks_refuse(history):
    yield from seen(history, "clock-untrusted")
    for copy in history.saved:
        if not history.clock_is_good(copy.post):
            yield copy.post["began"] - 60 * SECOND < copy.receipt["earliest"] < copy.post["at"] + 60 * SECOND, brief(copy)


@promise(22, "No node dies by itself, and each is ready again after every fault")
def recovers(history):
    yield from seen(history, "survived", "recovered")
    yield from ((False, line["detail"]) for line in history.of["trouble"])


@promise(23, "A call that fails is an RFC 9457 problem, and never a 500")
def failures_are_problems(history):
    for kind in ("post", "result", "window", "page", "event", "status", "hold", "ended"):
        for line in history.of[kind]:
            if (line["status"] or 0) >= 400:
                problem = isinstance(line["body"], dict) and line["body"].get("status") == line["status"] and line["body"].get("detail")
                yield problem and line["status"] not in (400, 500), line


@promise(24, "The audit finds nothing, and its replay gives the same results")
def replay_agrees(history):
    report = history.audit["report"]
    yield history.audit["code"] == 0, report or history.audit["said"]
    for loss in history.of["given up"][-1:]:
        yield report["incomplete"] == loss["spans"], (report["incomplete"], loss)
    replayed = {(result["key"], result["window"]): result for result in history.audit["results"]}
    for key, window in set(replayed) | {(key, window) for window, keys in history.truth.keys.items() for key in keys}:
        yield replayed.get((key, window)) == history.truth.result(key, window), (key, window, replayed.get((key, window)))


@promise(25, "A node with a full disk says so")
def full_disks_refuse(history):
    return seen(history, "disk-full")


@promise(27, "Under a flood, all nodes and the replay agree, and each final is streamed once")
def flood_is_agreed(history):
    replayed = {(r["key"], r["window"]): r for line, r in history.flooded if line["type"] == "audit"}
    streamed, first = defaultdict(Counter), {}
    for line, result in history.flooded:
        if line["type"] != "audit" and is_settled(result):
            name = result["key"], result["window"]
            digest = first.setdefault(name, result["pairs"]["digest"])
            right = name in replayed and all(values(result[part]) == replayed[name][part] for part in ("totals", "pairs"))
            yield right and digest == result["pairs"]["digest"], (line["node"], line["at"], result, replayed.get(name))
            streamed[line.get("name")][name] += 1
    due = Counter(name for name in replayed if name[1] <= history.of["end"][0]["last_window"]) if history.of["end"] else Counter()
    for name in (line["name"] for line in history.of["subscribed"] if not line["keys"]):
        for final in due:
            came = streamed[name][final]
            yield came == 1, (name, final, f"came {came} times")


@promise(77, "Under a flood, each saved event counts once, and no refused one counts at all")
def flood_adds_up(history):
    """The logs say which events of each batch in doubt were saved, so the totals must be exact."""
    doubts = history.of["settled"]
    logged = {batch["name"]: int(batch["logged"], 16) for batch in doubts}
    for batch in doubts:
        lost, invented = int(batch["confirmed"], 16) & ~logged[batch["name"]], logged[batch["name"]] & ~int(batch["possible"], 16)
        yield not lost and not invented, f"Batch {batch['name']}: {lost.bit_count()} saved events are lost, {invented.bit_count()} refused ones are logged."
    saved, totals = [batch for batch in history.of["poured"] if batch["saved"]], defaultdict(Counter)
    for line, result in history.flooded:
        if line["type"] == "audit":
            totals[result["key"]].update(result["totals"])
    for (key, kind), events in flood.masks_by_place().items():
        counts = [(flood.EACH, batch) for batch in saved] + [((logged[batch["name"]] & events).bit_count(), batch) for batch in doubts]
        count, cents = sum(count for count, _ in counts), sum(count * batch["amount"] for count, batch in counts)
        for figure, due in ({"count": count, "sum": cents} if kind == "authorization" else {"signals": count}).items():
            yield totals[key][figure] == due, f"{key}: {figure} is {totals[key][figure]}, and should be {due}."


def flood_summary(batches):
    saved, seconds = sum(batch["saved"] for batch in batches), (batches[-1]["at"] - batches[0]["sent"]) / SECOND
    return (f"The flood: {saved * flood.BATCH:,} events saved, {saved * flood.BATCH / seconds:,.0f} a second. Of {len(batches):,} batches, "
            f"{sum(batch['tries'] > 1 for batch in batches):,} were resent, and {len(batches) - saved:,} were settled from the logs.")


@promise(28, "With links broken, their ends restart, save events and have finals")
def goes_round(history):
    return seen(history, "goes round")


def holders_are_present(history, faults):
    for line in history.of["holders"]:
        if line["fault"] in faults:
            for lane, holders in line["lanes"].items():
                yield len(holders) == line["copies"] and not set(holders) & set(line["away"]), (line["at"], line["away"], lane, holders)


@promise(29, "A region that is away is replaced in time, and the others may then restart with any disk")
def does_without(history):
    yield from holders_are_present(history, catalogue.ABSENCES)
    yield from seen(history, "does without")


@promise(60, "A look-up gives 404 only for an event that had not been saved when it began")
def denials_are_honest(history):
    receipted = {}
    for copy in history.saved:
        receipted.setdefault(identity(copy.event), copy.post["at"])
    for line in history.of["event"]:
        saved_at = receipted.get(identity(line["event"]), line["at"])
        if line["status"] == 404:
            too_old = "sent" not in line["event"] and line["at"] - saved_at > 2 * history.rules.horizon - SECOND
            yield saved_at > line["began"] or too_old, (line, "saved at", saved_at)
        elif line["status"] == 503:
            yield line["body"].get("retry") is True, line
        elif line["status"] == 200:
            yield not line.get("never_sent"), line
    denied = sum(line["status"] == 404 for line in history.of["event"] if line.get("never_sent"))
    yield denied > 0, "No event that was never sent got a 404."


@promise(61, "A node that is cut off ends its streams, and gives 503 for what it can't know")
def cut_nodes_say_so(history):
    yield from (((line["body"] or {}).get("code") == "behind", line) for line in history.of["cut stream"])
    answers = [line["status"] for line in history.of["event"] if line.get("cut_off")]
    yield 503 in answers and set(answers) <= {200, 503, None}, Counter(answers)
    for line in history.of["ended"]:
        yield line["body"]["code"] != "behind" or not history.is_calm(line["at"] - 10 * SECOND, line["at"]), line


@promise(62, "A region and then node after node may fail: each is replaced in its lanes, and all others serve")
def outlives_attrition(history):
    yield from holders_are_present(history, catalogue.ATTRITION)
    yield from seen(history, "outlives")


@promise(63, "Nodes that return get their lanes and partitions back")
def work_returns(history):
    return seen(history, "work returns")


@promise(64, "After every fault all nodes become whole, and nothing is removed before `keep` says so")
def history_stays(history):
    yield from seen(history, "whole")
    for kind in ("result", "window", "page", "event", "ended"):
        for line in history.of[kind]:
            if line["status"] == 410:
                yield False, line


def never_heard(history):
    """For the posts to a process that has been replaced or removed: nothing was confirmed, and nothing is in the logs."""
    logged = set(map(identity, history.logged))
    return ((identity(copy.event) not in logged, brief(copy)) for copy in history.copies if copy.post.get("replaced"))


@promise(65, "A process that has been replaced saves nothing when it wakes, and exits with 78")
def replaced_processes_stop(history):
    yield from ((line["code"] == 78, line) for line in history.of["woke"])
    yield from never_heard(history)
    yield from seen(history, "takes the name")


@promise(66, "On SIGTERM a node leaves no receipt in doubt, ends its streams, and exits with 0 within 5 s")
def hands_over(history):
    for line in history.of["terminated"]:
        yield line["code"] == 0 and line["took"] <= 5 * SECOND and (line["stream_ended_with"] or {}).get("status") == 503, line
    logged = set(map(identity, history.logged))
    for copy in history.copies:
        if copy.post.get("handover") and copy.receipt["status"] != "saved":
            answered_in_doubt = copy.post["status"] == 207 and copy.receipt["status"] == "unknown"
            yield identity(copy.event) not in logged and not answered_in_doubt, (*brief(copy), copy.post["body"])


def members_agree(history, faults):
    for line in history.of["members"]:
        if line["fault"] in faults:
            active = sorted(f"{node} active" for node in line["listed"])
            yield line["listed"] in line["allowed"] and all(view == active for view in line["views"].values()), line


@promise(67, "Nodes can be added with no restart, are whole and serve, and take at most 2/n of the keys each")
def grows(history):
    yield from seen(history, "added")
    yield from members_agree(history, catalogue.ADDS)
    yield from ((line["moved"] <= 2 * line["added"] / line["nodes"] * line["copies"], line) for line in history.of["moved"])


@promise(68, "Nodes can be removed with no restart; they stop, and are never heard again")
def shrinks(history):
    yield from seen(history, "removed")
    yield from members_agree(history, catalogue.REMOVALS)
    yield from never_heard(history)


@promise(69, "Operators who act at once, or a crash in the middle of a change, leave one outcome")
def changes_are_ordered(history):
    yield from seen(history, "one outcome")
    yield from members_agree(history, catalogue.RACES)


@promise(70, "After a power cut the cluster waits for a missing node, and goes on after `members remove --gone`")
def goes_on_without(history):
    yield from seen(history, "gone")
    yield from members_agree(history, catalogue.GONE | catalogue.GONE_OF_THREE)
    yield from never_heard(history)


@promise(71, "A jump of most clocks is shown and not believed, and finals go on")
def jumps_are_disbelieved(history):
    yield from seen(history, "finals outlive a jump")
    yield from ((abs((line["micros"] or 0) - line["wanted"]) < SECOND, line) for line in history.of["jump shown"])


def readings(history):
    """(a status from a node whose clock is good, its own interval, its narrowed one)"""
    return [(line, line["body"]["clock"], line["body"]["clock"]["narrowed"]) for line in history.answered("status")
            if "narrowed" in line["body"].get("clock", {}) and history.clock_is_good(line)]


def miss(line, interval):
    """By how much, at the least, an interval that was read during a call missed the true time."""
    return max(0, interval["earliest"] - line["at"], line["began"] - interval["latest"])


def width(interval):
    return interval["latest"] - interval["earliest"]


@promise(72, "A narrowed interval lies inside the node's own, and holds the true time")
def narrowing_is_sound(history):
    for line, own, narrowed in readings(history):
        inside = own["earliest"] <= narrowed["earliest"] <= narrowed["latest"] <= own["latest"]
        yield inside and (not miss(line, narrowed) or history.misled(line)), (line["node"], line["began"], line["at"], own)


@promise(73, "With `clock_faults` clocks that lie together, the others still narrow, and stay true")
def liars_are_outvoted(history):
    among = [reading for reading in readings(history) if reading[0].get("among_liars") == "few"]
    yield from ((not miss(line, narrowed), (line["node"], line["began"], line["at"], own)) for line, own, narrowed in among)
    yield any(width(narrowed) < width(own) for _, own, narrowed in among), "No node narrowed its interval."


@promise(74, "More liars do spoil stamps, but by no more than the node's own interval")
def harm_is_bounded(history):
    """That they do shows that 7, 72 and 73 can fail on real nodes."""
    misled = [reading for reading in readings(history) if history.misled(reading[0])]
    yield from ((miss(line, narrowed) <= width(own), (line["node"], line["began"], line["at"], own)) for line, own, narrowed in misled)
    yield any(miss(line, narrowed) for line, _, narrowed in misled), "The liars misled nobody, so these lies test nothing."


@promise(75, "A node that says that it is whole has its keys' old finals")
def whole_is_honest(history):
    asked = [line for line in history.of["result"] if line.get("whole")]
    yield from ((line["status"] == 421 or line["status"] == 200 and is_final(line["body"]), line) for line in asked)
    now_owned = {(line["node"], line["key"]) for line in asked if line["status"] == 200}
    yield from (((line["node"], line["key"]) not in now_owned, line) for line in asked if line["status"] == 421)
    yield bool(now_owned), "No node that had lost its disk computed any of the keys."


def led_lanes(status):
    return [lane for lane in status["body"].get("lanes", []) if lane["leads"]]


@promise(78, "No lane ever runs with fewer than `replicas` voters")
def lanes_never_shrink(history):
    for line in history.answered("status"):
        yield from ((len(set(lane["holders"])) >= history.rules.holders, (line["node"], line["at"], lane)) for lane in led_lanes(line))


@promise(79, "Without a spare node an absent holder keeps its seat, and a second node's restart waits for it")
def waits_for_the_absent(history):
    for line in history.of["holders"]:
        if line["fault"] in catalogue.NO_SPARE:
            yield from ((holders == sorted(history.cluster["names"]), (line["at"], lane, holders)) for lane, holders in line["lanes"].items())
    yield from seen(history, "waits for the absent", "resumes with the absent")


@promise(80, "An old backup may be restored after other disks have been emptied in turn")
def outlives_a_restore(history):
    return seen(history, "outlives a restore")


@promise(81, "`--gone` refuses a node that answers and has its data, and changes nothing")
def spares_the_healthy(history):
    yield from seen(history, "refuses --gone")
    yield from members_agree(history, catalogue.HEALTHY)


@promise(82, "Plain `--gone` refuses the only disks that have some old events, and names the lane and the times")
def guards_history(history):
    return seen(history, "guards history")


@promise(83, "A lane that has lost two disks waits for `recover lost`, and then for `replicas` voters. That time is incomplete")
def forces_only_when_told(history):
    yield from seen(history, "waits to be forced", "forced")
    yield from members_agree(history, catalogue.FORCED | catalogue.FORCED_EARLY)
    for (line, result), part in itertools.product(history.results, ("totals", "pairs")):
        if history.must_be_incomplete(result["window"], part, line.get("began", result["window"])):
            yield result[part]["status"] != "final", (line["node"], line["at"], result)
    for line in history.of["event"]:
        if line["status"] == 404 and history.must_be_incomplete(line["event"].get("sent", line["began"]), "totals", line["began"]):
            yield line["body"]["code"] == "incomplete" and not line["body"]["final"], line
    for subscriber, loss in itertools.product(history.of["subscribed"], history.of["given up"]):
        told = [line["span"] for line in history.of["streamed span"] if line["name"] == subscriber["name"]]
        for window in range(history.rules.start(loss["at"]), max(span["until"] for span in loss["spans"]), history.rules.window):
            yield is_named(told, window, "totals"), (subscriber["name"], "was not told of", window)


@promise(84, "With half of the regions gone, the rest can restart and go on, on the operator's word")
def outlives_half(history):
    yield from seen(history, "outlives half")
    yield from members_agree(history, catalogue.HALF)


@promise(85, "Logs that no holder can read are kept as they are, and never pass for a new lane")
def unreadable_is_not_new(history):
    return seen(history, "keeps unreadable data", "is no new lane", "reads its logs again")


@promise(86, "A node with a short `keep` in its own file refuses to start, and removes nothing")
def removal_does_not_spread(history):
    return seen(history, "refuses a keep of its own", "has its history back")


@promise(87, "Thousands of idle polls do not delay finals")
def polls_are_harmless(history):
    yield from seen(history, "takes polls")
    yield from ((line["delay"] is not None and line["delay"] <= polls.LONGEST_DELAY, line) for line in history.of["polled"])


@promise(88, "In a stall, the frontier's lag is a number on every node, and the critical alert's condition holds")
def stalls_are_measured(history):
    yield from ((line["seconds"] is not None and math.isfinite(float(line["seconds"])), line) for line in history.of["lag"])
    yield from seen(history, "alert fires")


@promise(92, "A true `--gone` gives up nothing, even on a node that was cut off and knows only the lane's old holders")
def stale_nodes_force_nothing(history):
    yield from seen(history, "loses nothing by a stale node")
    yield from members_agree(history, catalogue.STALE)


def own_finals(history, mark):
    """The answers with this mark, which must be right finals that the node that was asked has computed itself."""
    asked = [line for line in history.of["result"] if line.get(mark)]
    for line in asked:
        own = line["status"] == 200 and is_final(line["body"]) and line["body"]["computed_by"] == line["node"]
        yield own and history.truth.agrees(line["body"]), (line, history.truth.result(line["key"], line["window"]))
    yield bool(asked), "The node computed none of the keys."


@promise(93, "An owner that is new or far behind takes a snapshot, gives the same finals, and counts no repeat of what it missed")
def snapshots_are_whole(history):
    yield from seen(history, "starts from a snapshot")
    yield from own_finals(history, "caught_up")


@promise(94, "A node that restarts under a hold gets ready, and counts what is saved at the hold's edge")
def holds_delay_no_start(history):
    yield from seen(history, "ready under a hold")
    yield from own_finals(history, "under_hold")


@promise(95, "When finals wait for entries that no running node has, status and the alert say so, until a node with them is back")
def waits_for_entries_openly(history):
    return seen(history, "names what finals wait for", "has the entries again")


@promise(96, "No owner finds that another's finals or snapshot differ from its own")
def owners_raise_no_alarm(history):
    """A loss that is accepted could raise that alarm, but here none loses an event."""
    return ((line["count"] is not None and float(line["count"]) == 0, line) for line in history.of["mismatches"])


@promise(97, "All holders close the same chunks, also after one has skipped ahead")
def chunks_are_the_same(history):
    for line in history.of["chunks"]:
        chunks = {node: [(*map(int, name.split("_")[:2]), name) for name in names] for node, names in line["names"].items()}
        common_end = min(each[-1][1] for each in chunks.values())
        new = [[name for start, end, name in each if line["after"] < start and end <= common_end] for each in chunks.values()]
        yield new[0] and all(names == new[0] for names in new), line
        for each in chunks.values():
            yield [start for start, _, _ in each] == [0, *(end for _, end, _ in each[:-1])], ("Chunks overlap, or leave a hole.", line)
        ends = {node: {end for _, end, _ in each if end <= common_end} for node, each in chunks.items()}
        emptied = ends.pop(line["emptied"])
        yield set.intersection(*ends.values()) <= emptied, ("The copies end elsewhere than the originals.", line)


@promise(98, "Chunks and segments that are damaged, cut short or deleted are mended, even if every copy has damage")
def files_are_mended(history):
    yield from seen(history, "mends its files")
    for line in history.of["result"]:
        if line.get("mended"):
            yield line["status"] == 421 or line["status"] == 200 and is_final(line["body"]), line


@promise(99, "A former holder or owner frees its disk")
def disks_are_freed(history):
    yield from seen(history, "frees its disk")
    for line in history.of["keepers"]:
        yield from ((len(nodes) <= history.rules.copies(series), (line["fault"], series, nodes)) for series, nodes in line["series"].items())


@promise(100, "Queries and gossip go round broken links")
def reads_go_round(history):
    yield from seen(history, "reads go round")
    for line in history.of["result"]:
        if "detour_to" in line:
            yield line["status"] == 200 and is_final(line["body"]) and line["body"]["computed_by"] in line["detour_to"], line


@promise(101, "An emptied node becomes whole while its links to a lane's other holders are broken")
def copies_go_round(history):
    return seen(history, "copies go round")


@promise(102, "The audit fails if one holder's closed chunk is damaged, cut short or missing")
def chunks_are_audited(history):
    return seen(history, "audits chunks")


@promise(103, "A running node whose journal is damaged or deleted writes it anew")
def journals_are_watched(history):
    return seen(history, "writes its journal anew")


@promise(104, "A node whose folder is emptied under it confirms nothing more, and exits with 70")
def emptied_nodes_stop(history):
    return seen(history, "stops without its folder")


@promise(105, "A node is not whole while a history file is missing")
def whole_has_its_files(history):
    return seen(history, "is not whole without a file")


@promise(106, "An owner that warms up gives no wrong final, and a final list of events has just those that count")
def warming_owners_are_honest(history):
    finals = [line for line in history.answered("result") if line.get("warming") and line["body"]["totals"]["status"] == "final"]
    yield from ((history.truth.agrees(line["body"]), line) for line in finals)
    lists = [line for line in history.answered("listed") if line["body"].get("status") != "provisional"]
    for line in lists:
        due = [event for event in history.truth.near[line["key"], line["window"]] if history.rules.reference.window_of(event) == line["window"]]
        got = [saved_copy({"key": line["key"], **event}, event) for event in line["body"]["events"]]
        yield Counter(map(frozen, got)) == Counter(map(frozen, due)), (line, due)
    yield bool(finals and lists), "The owners gave no final, or no final list."


def delays(history):
    """{fault: the longest time from a window's end until a subscriber had all its finals}, for single failures."""
    had = defaultdict(dict)
    whole = {line["name"] for line in history.of["subscribed"] if not line["keys"]}
    for line in history.of["streamed"]:
        if line["id"] and line["name"] in whole:
            had[line["body"]["window"] + history.rules.window][line["name"]] = line["at"]
    worst = defaultdict(int)
    for end, times in had.items():
        during = [line["name"] for line in history.of["endured"] if line["began"] - SECOND <= end <= line["at"]]
        for name in during or ["no fault"] * history.is_calm(end - 3 * SECOND, end + 3 * SECOND):
            worst[name] = max(worst[name], min(times.values()) - end - history.rules.grace)
    return worst


def timely(history):
    return ((delay <= 2 * SECOND, (name, delay)) for name, delay in delays(history).items())
