"""Ids that a node might confuse if it stores them packed, and pair lists that take many pages."""
import uuid

from contract_settings import listing
from rules import Truth, is_final, saved_copy, values
from visitor import same
from web import MS, SECOND


def twins(number):
    """Different ids for one number of 128 bits. They differ in case, length or dashes, or one is another's bytes."""
    dashed, plain = str(uuid.UUID(int=number)), f"{number:032x}"
    return list(dict.fromkeys([
        dashed, dashed.upper(), plain, plain.upper(), plain + "0", plain + "00", "00" + plain, plain[1:], plain[:30], plain * 2,
        dashed[:-1], dashed + "00", dashed.replace("-", "0"), dashed.replace("-", "", 1) + "-", dashed[:23] + "0" + dashed[24:],
        plain[:16], plain[:16].encode().hex(), str(uuid.UUID(bytes=plain[:16].encode())), plain[:31] + "g"]))


def ids(v):
    """All share one stamp, so that only the ids order the list. Each is sent to two nodes."""
    names = [*twins(v.random.getrandbits(128) | 0xA << 124), "0", "00", "000", "0000", "41", "A", "a", "61", "7f", "80", "ff", "fF", "-", "~"]
    nodes = v.cluster.names[:2]
    with v.held(nodes, 0) as start:
        stamp = {"earliest": start, "latest": start + 1}
        events = [v.event("ids", id=name, amount=1 << at, **stamp) for at, name in enumerate(names)] + [v.signal("ids", id=name, **stamp) for name in names]
        copies = [copy for node in nodes for copy in v.save(v.random.sample(events, len(events)), node)]
    truth = Truth(v.rules, copies)
    for when in ("fresh", "after a restart"):
        result = v.result("ids", start, wait="60s")
        yield is_final(result) and truth.agrees(result), (when, result, truth.result("ids", start))
        for limit in (7, len(names), 1000):
            yield same(f"pages of {limit}, {when}", listing(v, "ids", start, limit, wait="60s"), truth.pairs("ids", start))
        for event in events:
            found = v.get("keys", "ids", "events", event["id"], kind=event["kind"], sent=start, wait="60s").body
            yield same(f"a lookup, {when}", saved_copy(found, found), event)
        for name in names:
            yield same(f"{name}'s pairs, {when}", listing(v, "ids", start, 20, authorization=name), truth.pairs("ids", start, None, name))
        for unsent in ("00000", "000000", "FF", "Ff", "42"):
            yield same(f"a lookup of {unsent}, {when}", v.get("keys", "ids", "events", unsent, sent=start).status, 404)
        code, said, records, _ = v.cluster.audit()
        yield code == 0, said
        yield same("audit's records", sorted(sorted(r.items()) for r in records), sorted(sorted(c.items()) for c in copies))
        v.cluster.kill(v.cluster.names)
        v.cluster.up()


def crowd(v, start):
    """One key's events: a dense knot across a window's edge, and sparse ones all round. Many share a stamp."""
    pick, events = v.random, []
    for n in range(6000):
        earliest = start + (SECOND + pick.randint(-30, 30) * MS if n % 3 == 0 else pick.randrange(2000) * MS)
        width = pick.choice([0, 0, 1, 5 * MS, 20 * MS, 20 * MS + 1]) if n % 100 else 400 * MS
        fields = {"id": pick.choice(twins(pick.getrandbits(128))), "device": pick.choice([None, "d1", "d2"]), "earliest": earliest, "latest": earliest + width}
        events.append(v.event("crowd", **fields) if pick.random() < 0.05 else v.signal("crowd", **fields))
    return events


def pages(v):
    """The key's events are spread among many others, out of order, so that they lie in many of an owner's pages."""
    nodes = v.cluster.names
    with v.held(nodes, 2 * SECOND + 100 * MS) as start:
        events, copies = crowd(v, start), []
        for at in range(0, len(events), 200):
            batch = events[at : at + 200] + v.random.sample(events, 20)
            padding = [v.signal("padding", earliest=event["earliest"], latest=event["latest"]) for event in batch * 20]
            copies += v.save(batch + padding, v.random.choice(nodes))[: len(batch)]
    truth = Truth(v.rules, copies)
    for when in ("fresh", "after a restart"):
        for window in (start + SECOND, start):
            result = v.result("crowd", window, wait="60s")
            yield is_final(result) and truth.agrees(result), (when, result, truth.result("crowd", window))
            for grade, limit in ((None, 1000), (None, 331), ("likely", 97), ("certain", 1000), ("certain", 150)):
                yield same(f"{grade} pairs in pages of {limit}, {when}", listing(v, "crowd", window, limit, grade=grade, wait="60s"), truth.pairs("crowd", window, grade))
        for event in v.random.sample([event for event in events if event["kind"] == "authorization" and event["latest"] < start + 2 * SECOND], 30):
            found, window = v.get("keys", "crowd", "events", event["id"], sent=event["earliest"], wait="60s").body, v.rules.reference.window_of(event)
            yield same(f"a lookup, {when}", (saved_copy(found, found), values(found["pairs"])), (event, truth.own_pairs(event)))
            yield same(f"its pairs, {when}", listing(v, "crowd", window, 50, authorization=event["id"]), truth.pairs("crowd", window, None, event["id"]))
        v.cluster.kill(nodes)
        v.cluster.up()
