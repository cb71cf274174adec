"""Sections 1 and 2 of the contract, at their edges, with the default settings."""
import json
import re
import socket
from collections import Counter
from itertools import islice

import web
from rules import saved_copy, values
from visitor import outcome, problem, same
from web import MS, SECOND, now

BAD_NAMES = ["", "x" * 257, "\u00e9" * 129, "a\x85", "a\ufffd", "a\nb", "a\x7f", "a\x00", "\ud800", 7, True, ["a"], {"a": 1}]
ODD_NAMES = ["x", "y" * 64, " ", "a b", "a/b", "a+b", "%2F", "?#&=", '"\\', ".", "..", "a,b", "a;b", "pairs"]


def events(v):
    t = now()
    bad = [v.event(**{field: name}) for field in ("id", "key", "device") for name in BAD_NAMES]
    bad += [v.event(id=name) for name in ("x" * 65, "caf\u00e9")]
    bad += [v.event(**{field: None}) for field in ("id", "key", "kind", "amount", "sent")]
    bad += [v.event(amount=amount) for amount in (10**11, -(10**11), 2**63, -(2**63), 10**30, 1.5, 1.0, 1e20, "1", True, [1])]
    bad += [v.event(kind=kind) for kind in ("refund", "Authorization", "", 1)] + [v.event(kind="signal", amount=5)]
    bad += [v.event(earliest=t), v.event(latest=t), v.event(earliest=t, latest=t - 1), v.event(earliest=str(t), latest=t),
            v.event(earliest=t + 0.5, latest=t + 1), v.event(sent="now"), v.event(sent=1.5), v.event(sent=2**64)]
    bad += [v.event(note={"a": [1]}), v.event(currency="JPY"), v.event(Amount=5)]
    bad += [None, 5, "event", [], {}, [v.event()]]
    batch = [event for pair in zip(bad, iter(v.event, None)) for event in pair]
    reply = v.post(batch)
    yield same("a mixed batch", (reply.status, reply.media, len(reply.body)), (207, "application/json", len(batch)))
    for event, receipt, wanted in zip(batch, reply.body, ["malformed", "saved"] * len(bad)):
        yield same(event, outcome(receipt), wanted)
    yield same("a refusal's id", v.send(v.event(id="mine", amount="x"))["id"], "mine")
    yield same("an event with no time is told what to add", '"sent"' in v.send(v.event(sent=None)).get("detail", ""), True)
    for event in (v.event(amount=10**11 - 1), v.event(amount=1 - 10**11), v.event(amount=0), v.signal(device="d" * 64)):
        yield same(event, set(v.send(event)) >= {"id", "status", "earliest", "latest", "window"}, True)
    for body in (b"", b"{}", b"null", b"5", b'"x"', b"[", b'[{"id":"a"},', b"[] x", b"[][]", b"\xff\xfe\x00", b"[1,]", b"[" * 100_000):
        yield problem(body[:20], v.post(body), 400)
    yield problem("a batch that breaks off", v.post(json.dumps([v.event("broken", id="half")]).encode()[:-1]), 400)
    yield same("an empty batch", ((reply := v.post(b"[]")).status, reply.body), (200, []))
    yield same("curl's content type", v.post([v.event()], headers={"Content-Type": "application/x-www-form-urlencoded"}).status, 200)
    yield same("a large batch", Counter(map(outcome, v.post([v.event(f"big{n % 500}") for n in range(20_000)]).body)), {"saved": 20_000})
    for copy in v.save([v.event(name, id=name, device=name) for name in ODD_NAMES]):
        name, window = copy["key"], v.rules.reference.window_of(copy)
        result, found = v.result(name, window, wait="60s"), v.get("keys", name, "events", name, wait="60s").body
        yield same("an odd key's result", (result.get("key"), result.get("totals", {}).get("count")), (name, 1))
        yield same("an odd id's lookup", saved_copy(found, found), copy)
        yield same("an odd key's stream", [r["key"] for _, r in v.finals(1, from_=window, key=name)], [name])
    yield problem("an event of a batch that broke off", v.get("keys", "broken", "events", "half"), 404)


def refusals(v):
    def counters():
        return Counter({code: v.cluster.metric(v.node, f"refused.*{code}") for code in ("malformed", "too-uncertain", "past-horizon", "frontier-passed", "in-the-future")})

    def stamp(earliest, width=0):
        return {"earliest": earliest, "latest": earliest + width}

    before = counters()
    with v.held([v.node], 0) as start:
        t = now()
        cases = [("saved", stamp(start, 500 * MS)), ("too-uncertain", stamp(start, 500 * MS + 1)), ("saved", stamp(start)),
                 ("frontier-passed", stamp(t - 25 * SECOND)), ("past-horizon", stamp(t - 31 * SECOND)),
                 ("past-horizon", stamp(0)), ("past-horizon", {"sent": 0}), ("past-horizon", {"sent": t - 31 * SECOND}),
                 ("saved", {"sent": t - 25 * SECOND}), ("saved", {"sent": t + 29 * SECOND}), ("malformed", stamp(start, -1)),
                 ("in-the-future", {"sent": t + 35 * SECOND}), ("in-the-future", stamp(t + 5 * SECOND)),
                 ("past-horizon", {**stamp(start), "sent": t - 31 * SECOND}), ("saved", {**stamp(start), "sent": t}),
                 ("too-uncertain", stamp(start, 3600 * SECOND))]
        for (wanted, fields), receipt in zip(cases, v.post([v.event(**fields) for _, fields in cases]).body):
            yield same(fields, outcome(receipt), wanted)
    yield same("counters", counters() - before, Counter(code for code, _ in cases if code != "saved"))
    least, most = -(2**63), 2**63 - 1
    for fields in ({"earliest": least, "latest": most}, {"earliest": start, "latest": most}, stamp(most), stamp(least), stamp(-1), {"sent": least}, {"sent": most}):
        yield same(fields, v.send(v.event(**fields))["status"], "refused")


def finality(v):
    """Walks one node's hold through a window, and watches each part become final in its turn."""
    def status(*segments, wait="500ms"):
        body = v.get(*segments, wait=wait).body
        return [body[part]["status"] for part in ("totals", "pairs") if part in body]

    def move(time):
        return same("moving a hold", v.hold(time).status in (200, 204), True)

    with v.held([v.node], SECOND + 20 * MS) as start:
        end, result = start + SECOND, ("windows", start, "keys", "held")
        early, late = ("keys", "held", "events", "early"), ("keys", "held", "events", "late")
        v.save([v.event("held", id="early", earliest=start, latest=start + 100), v.signal("held", id="s1", earliest=start, latest=start),
                v.event("held", id="late", earliest=end - 10, latest=end + 5)])
        yield same("held", status(*result), ["provisional"] * 2)
        yield same("provisional totals", web.eventually(lambda: v.get(*result).body["totals"]["count"] == 2), True)
        yield same("a provisional window", [r["totals"]["status"] for r in v.get("windows", start).body if r["key"] == "held"], ["provisional"])
        yield same("provisional pages", v.get(*result, "pairs").body["status"], "provisional")
        first = next(e for e in web.stream(v.cluster.urls[v.node], web.path("results", from_=start, key="held", provisional="true")) if e[1])
        yield same("a provisional stream", first[1]["totals"]["status"], "provisional")
        for node in v.cluster.names:
            yield same(f"held_back_by at {node}", web.eventually(lambda: v.cluster.status(node)["held_back_by"] == [v.node], 15), True)
            yield same(f"frontier at {node}", v.cluster.status(node)["frontier"] <= start, True)
        yield move(start + 100 + 10 * MS)
        yield same("a frontier at latest + within", status(*early), ["provisional"])
        yield move(start + 100 + 10 * MS + 1)
        yield same("a frontier past latest + within", status(*early, wait="20s"), ["final"])
        yield move(end - 1)
        yield same("a frontier short of the end", status(*result), ["provisional"] * 2)
        for read in (result, (*result, "pairs"), (*result, "events"), late):
            yield same(("complete_before", read), web.eventually(lambda read=read: v.get(*read).body.get("complete_before") == end - 1, 20), True)
        yield move(end)
        yield same("a frontier at the end", web.eventually(lambda: status(*result) == ["final", "provisional"], 20), True)
        yield same("an authorization near the end", status(*late), ["provisional"])
        yield same("behind the hold", outcome(v.send(v.event("held", earliest=end - 1, latest=end))), "frontier-passed")
        yield problem("a hold behind the frontier", v.hold(start, name="other"), 409)
        v.save([v.signal("held", id="s2", earliest=end + 5 + 10 * MS, latest=end + 5 + 10 * MS)])
    yield same("lifted", status(*result, wait="20s"), ["final"] * 2)
    yield same("a signal in the next window", v.get(*result, "pairs", wait="20s").body, {"status": "final", "next": None, "pairs": [
        {"authorization": "early", "signal": "s1", "grade": "certain"}, {"authorization": "late", "signal": "s2", "grade": "possible"}]})
    listed, cursor = [], None
    for node in v.cluster.names[:3]:
        page = v.cluster.call(node, web.path(*result, "events", limit=1, cursor=cursor, wait="20s")).body
        listed, cursor = listed + [event["id"] for event in page["events"]], page["next"]
    yield same("pages of events, each from another node", (listed, cursor), (["s1", "early", "late"], None))
    bounded = [event for event in islice(web.stream(v.cluster.urls[v.node], web.path("results", from_=start, to=end, key="held")), 20) if event[0]]
    yield same("a stream with an end", [data and data["window"] for _, data in bounded], [start, None])
    yield same("lifting no hold", v.lift().status, 204)
    for body in (b"", b"{}", b'{"from": "now"}', b'{"from": 1.5}', b"[]", b'{"from": null}'):
        yield problem(f"hold {body}", v.cluster.call(v.node, "/v1/holds/x", "PUT", body), 400)


def once(v):
    """The copy that should count always arrives last, and at another node."""
    def conflicts():
        return sum(v.cluster.metric(node, "conflict") for node in v.cluster.names)

    before, nodes = conflicts(), v.cluster.names[:2]
    with v.held(nodes, SECOND) as start:
        losers = {"earliest": {"earliest": start + SECOND, "latest": start + SECOND, "amount": 1}, "latest": {"latest": start + 6, "amount": 1},
                  "amount": {"amount": 101, "device": "a"}, "device": {"device": "c"}, "equal": {}}
        winners = [v.event("once", id=name, earliest=start, latest=start + 5, device="b") for name in losers]
        winners += [v.event("once", id="bare", earliest=start, latest=start + 5)]
        v.save([{**winner, **losers.get(winner["id"], {"device": " "})} for winner in winners] * 2, nodes[0])
        web.eventually(lambda: v.result("once", start)["totals"]["count"])
        v.save([*winners, v.signal("once", id="equal", earliest=start, latest=start), {**winners[0], "key": "twice"}], nodes[1])
    for key, window, count, signals in (("once", start, 6, 1), ("once", start + SECOND, 0, 0), ("twice", start, 1, 0)):
        yield same((key, window), values(v.result(key, window, wait="60s")["totals"]),
                   {"count": count, "sum": 100 * count, "sum_low": 100 * count, "sum_high": 100 * count, "signals": signals})
    yield same("a key with no counted event", [r for r in v.get("windows", start + SECOND, wait="60s").body if r["key"] == "once"], [])
    for winner in winners:
        found = v.get("keys", "once", "events", winner["id"], wait="60s").body
        yield same("the copy that counts", saved_copy(found, found), winner)
    signal = v.get("keys", "once", "events", "equal", kind="signal").body
    yield same("a signal", (signal["kind"], "pairs" in signal, "amount" in signal), ("signal", False, False))
    yield same("the metric of conflicts", web.eventually(lambda: conflicts() > before, 10), True)


def calls(v):
    past, soon = v.rules.start(now()) - SECOND, v.rules.start(now()) + 3600 * SECOND
    result = f"/v1/windows/{past}/keys/k"
    for target in (f"/v1/windows/{past + 1}/keys/k", f"/v1/windows/{past + 1}", "/v1/windows/x/keys/k", f"/v1/windows/{2**64}",
                   f"/v1/windows/{past}/keys/{'x' * 257}", f"/v1/windows/{past}/keys/%E9", f"/v1/windows/{past}/keys/%zz",
                   f"{result}?wait=soon", f"{result}?wait=-1s", f"{result}?local=maybe", f"{result}/pairs?grade=sure",
                   f"{result}/pairs?limit=0", f"{result}/pairs?limit=x", f"{result}/pairs?cursor=nonsense",
                   "/v1/keys/k/events/a?kind=refund", "/v1/keys/k/events/a?sent=x", "/v1/results?from=x",
                   f"{result}?min_sum=9", f"{result}?grade=likely", "/v1/status?verbose=true", "/metrics?x", "/readyz?x=1"):
        yield problem(target, v.cluster.call(v.node, target), 400)
    yield problem("a bad Last-Event-ID", v.cluster.call(v.node, "/v1/results", headers={"Last-Event-ID": "x"}), 400)
    for target in ("/v1/nothing", "/v1/keys/k/events/none", "/v1/keys/k/events/none?wait=200ms", "/v1/keys/k/events/none?sent=5"):
        yield problem(target, v.cluster.call(v.node, target), 404)
    for method, target in (("GET", "/v1/events"), ("POST", "/v1/status"), ("DELETE", result)):
        yield problem((method, target), v.cluster.call(v.node, target, method), 405)
    first = v.rules.start(int(v.get("windows", 0).body["detail"].split("started, at ")[1].split(".")[0]))
    for window, wait, status in ((past, "60s", "final"), (max(first, past - 20 * SECOND), None, "final"), (soon, "0s", "provisional"), (soon, None, "provisional")):
        idle = v.result("idle", window, wait=wait)
        yield same(f"an idle key in {window}", [idle.get("totals"), values(idle.get("pairs", {}))], [
            {"status": status, "count": 0, "sum": 0, "sum_low": 0, "sum_high": 0, "signals": 0}, {"certain": 0, "likely": 0, "possible": 0}])
        page = v.get("windows", window, "keys", "idle", "pairs", wait=wait).body
        if status == "provisional":
            yield same("how far its pairs are complete", past < page.pop("complete_before", 0) <= now(), True)
        yield same("its pairs", page, {"status": status, "pairs": [], "next": None})
    for window in (0, past - 86_400 * SECOND, v.rules.start(first - 5 * SECOND)):
        for rest in ((), ("keys", "idle"), ("keys", "idle", "pairs")):
            yield problem(("before the cluster's start", window, rest), v.get("windows", window, *rest), 404)
    oldest = v.finals(1, from_=0)[0][1]["window"]
    for window in (*(one for one in [max(first, oldest - 5 * SECOND)] if one < oldest), soon):
        yield same("an empty window", ((reply := v.get("windows", window)).status, reply.body), (200, []))
    for window, allowed in ((2**63 - 1, (200, 400)), (-(2**63) + SECOND, (400, 404))):
        yield same("a window at the end of time", v.get("windows", v.rules.start(window), "keys", "k").status in allowed, True)
    began = now()
    yield same("a wait that runs out", (v.result("k", soon, wait="1s")["totals"]["status"], now() - began >= 990 * MS), ("provisional", True))
    yield same("parameters left empty", v.cluster.call(v.node, f"{result}/pairs?grade=&limit=&cursor=").status, 200)
    yield same("a stream from the epoch", len(v.finals(1, from_=0)), 1)
    yield same("a stream with empty parameters", len(v.finals(1, from_=0, to="", provisional="")), 1)
    for path in ("/v1/results?key=", "/v1/results?key=k&key=", "/v1/totals?key=k&key="):
        yield problem(("an empty key", path), v.cluster.call(v.node, path), 400)
    for node in v.cluster.names:
        status = v.cluster.status(node)
        yield same("status", (status["node"], status["ready"], type(status["frontier"]), type(status["held_back_by"])), (node, True, int, list))
    metrics = v.cluster.call(v.node, "/metrics")
    yield same("metrics", metrics.media, "text/plain")
    yield from ((re.fullmatch(r"#.*|[a-zA-Z_:][\w:]*(\{.*\})? \S+", line), line) for line in metrics.body.splitlines())
    yield from plain_http(v)


def plain_http(v):
    def exchange(request):
        address = web.connect(v.cluster.urls[v.node], 30)
        with socket.create_connection((address.host, address.port), 30) as line:
            line.sendall(request)
            return re.findall(rb"HTTP/1\.[01] (\d+)", line.makefile("rb").read())

    body, close = json.dumps([v.event()]).encode(), b"GET /v1/nothing HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n"
    post = b"POST /v1/events HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n" % len(body)
    yield same("pipelined calls", exchange((post + b"\r\n" + body) * 2 + close), [b"200", b"200", b"404"])
    yield same("Expect", exchange(post + b"Expect: 100-continue\r\n\r\n" + body + close), [b"100", b"200", b"404"])
    yield same("HTTP/1.0", exchange(b"GET /v1/status HTTP/1.0\r\n\r\n"), [b"200"])
    yield same("not HTTP", exchange(b"hello there\r\n\r\n"), [b"400"])
