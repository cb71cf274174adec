"""Every kind of answer against the reference, under other settings and cluster sizes."""
import web
from rules import Truth, is_final, saved_copy, values
from visitor import outcome, problem, same
from web import MS, SECOND, now

VARIANTS = [(1, (), ()), (3, (), ()), (4, (), ()), (6, (), ()), (3, ("match_device=true",), ()), (3, ("window=100ms",), ()),
            (1, ("replicas=5",), ()), (5, ("replicas=5",), ()), (6, ("replicas=5",), ()), (3, ("window=2s", "within=300ms"), ()),
            (3, ("within=0",), ()), (14, (), ("--per-process", 5, "--wan"))]
RENAMED = ("max_uncertainty=300ms", "authorization_kind=order", "signal_kind=click")


def scatter(v, start, span, keys):
    """Stamps on a grid of half the join's bound, give or take 1 us, so that many meet a bound exactly."""
    pick, step, events = v.random, max(v.rules.within // 2, 1), []
    for _ in range(400):
        edge = start + pick.choice([span // 2, span // 2, pick.randrange(span)]) // v.rules.window * v.rules.window
        width = min(pick.choice([0, 1, step, 2 * step, 4 * step, 99_999, 500 * MS]), 500 * MS)
        earliest = edge + pick.choice([0, -width // 2, -width]) + pick.randint(-3, 3) * step + pick.randint(-1, 1)
        earliest = min(max(earliest, start), start + span)
        fields = {"earliest": earliest, "latest": earliest + width, "device": pick.choice([None, "d1", "d2"])}
        events.append(v.signal(pick.choice(keys), **fields) if pick.random() < 0.5 else v.event(pick.choice(keys), amount=pick.randint(-500, 900), **fields))
    return events


def listing(v, key, window, limit, **query):
    pairs, cursor = [], None
    while True:
        page = v.get("windows", window, "keys", key, "pairs", limit=limit, cursor=cursor, **query).body
        pairs += page["pairs"] if page["status"] == "final" and len(page["pairs"]) <= limit else [page]
        if (cursor := page["next"]) is None:
            return pairs


def answers(v):
    keys, names, span = ["ka", "kb", "kc"], v.cluster.names, 2 * max(v.rules.window, 500 * MS)
    with v.held(names[:3], span) as start:
        events = scatter(v, start, span, keys)
        copies = [copy for at, node in enumerate(names[:3]) for copy in v.save(events[at::2], node)] + v.save(events[1::2])
    truth, windows = Truth(v.rules, copies), range(start, start + span + 500 * MS + 1, v.rules.window)
    for window in reversed(windows):
        reply = v.get("windows", window, wait="60s")
        results = [result for result in reply.body if result["key"] in keys]
        yield same("a window's keys", (reply.media, sorted(r["key"] for r in results)), ("application/x-ndjson", sorted(truth.keys[window])))
        yield from ((is_final(r) and truth.agrees(r), (r, truth.result(r["key"], window))) for r in results)
        key = v.random.choice(keys)
        replies = {node: v.get("windows", window, "keys", key, node=node, local="true", wait="60s") for node in names}
        own = {node: reply.body for node, reply in replies.items() if reply.status == 200}
        yield same("owners", len(own), min(v.rules.replicas, len(names)))
        yield same("digests", len({result["pairs"]["digest"] for result in own.values()}), 1)
        yield from ((r["computed_by"] == node and is_final(r) and truth.agrees(r), r) for node, r in own.items())
        yield from (problem("not an owner", reply, 421) for node, reply in replies.items() if node not in own)
        for grade in (None, "likely", "certain"):
            wanted = truth.pairs(key, window, grade)
            yield same(f"{grade} pairs", listing(v, key, window, len(wanted) // 4 + 1, grade=grade), wanted)
    for event in [event for event in events if event["kind"] == "authorization"][:20]:
        found, window = v.get("keys", event["key"], "events", event["id"], wait="60s").body, v.rules.reference.window_of(event)
        yield same("a lookup", (saved_copy(found, found), found["window"], values(found["pairs"])), (event, window, truth.own_pairs(event)))
        yield same("its pairs", listing(v, event["key"], window, 9, authorization=event["id"]), truth.pairs(event["key"], window, None, event["id"]))
    due = sorted((window, key) for window in windows for key in truth.keys[window])
    finals = v.finals(len(due), from_=start, key=keys)
    yield same("a stream", sorted((r["window"], r["key"]) for _, r in finals if is_final(r) and truth.agrees(r)), due)
    for (last_id, _), (next_id, _) in zip(finals, finals[1:8]):
        yield same("a resumed stream", [found for found, _ in v.finals(1, last_id, key=keys)], [next_id])
    code, said, records, results = v.cluster.audit()
    yield code == 0, said
    yield same("audit's records", sorted(sorted(r.items()) for r in records if r["key"] in keys), sorted(sorted(c.items()) for c in copies))
    yield same("audit's results", [r for r in results if r["key"] in keys], [truth.result(key, window) for window, key in sorted(due, key=lambda d: d[::-1])])


def grace(v):
    t = now()
    yield same("1.5 s late, at once after the start", outcome(v.send(v.event(earliest=t - 1500 * MS, latest=t - 1500 * MS))), "saved")
    yield same("5 s late", outcome(v.send(v.event(earliest=t - 5 * SECOND, latest=t - 5 * SECOND))), "frontier-passed")
    window = v.send(v.event())["window"]
    yield same("final after the grace", (is_final(v.result("k", window, wait="60s")), now() >= window + 4 * SECOND), (True, True))


def horizon(v):
    first = v.save([v.event(id="again", sent=(sent := now()))])[0]
    v.hold(held := now() + 500 * MS)
    yield same("a hold lapses", (is_final(v.result("k", v.rules.start(held), wait="20s")), now() > held + 2 * SECOND), (True, True))
    yield same("a late resend", outcome(v.send(v.event(id="again", sent=sent))), "past-horizon")
    copies = [first, *v.save([v.event(id="again", amount=7), v.event(id="chain")])]
    for pause in (4, 4):
        web.sleep_until(now() + pause * SECOND)
        copies += v.save([v.event(id="chain")])
    copies += v.save([v.event(id="again", amount=9)])
    truth = Truth(v.rules, copies)
    yield same("the plan of this test", [len(found) for found in truth.counted.values()], [2, 1])
    for window in {v.rules.reference.window_of(copy) for copy in copies}:
        result = v.result("k", window, wait="60s")
        yield is_final(result) and truth.agrees(result), (result, truth.result("k", window))
    found = v.get("keys", "k", "events", "again", sent=sent).body
    yield same("a lookup by sent", saved_copy(found, found), first)


def renamed(v):
    with v.held([v.node], 0) as start:
        batch = [v.event(kind="order", earliest=start, latest=start + width) for width in (300 * MS, 300 * MS + 1)]
        batch += [v.event(kind="click", amount=None, earliest=start, latest=start), v.event()]
        yield same("receipts", list(map(outcome, v.post(batch).body)), ["saved", "too-uncertain", "saved", "malformed"])
    yield same("a pair", v.result("k", start, wait="60s")["pairs"]["possible"], 1)
    yield same("a lookup", v.get("keys", "k", "events", batch[2]["id"], kind="click").body["kind"], "click")
