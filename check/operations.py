"""What the documents and --help promise an operator, beyond the contract's own commands."""
import json
from collections.abc import Iterator

import web
from contract_cli import exits, last_line, save_everywhere, unchanged
from gone import MARGIN
from rules import is_named
from visitor import Visitor, same
from web import SECOND, now


def commands(v):
    cluster, file = v.cluster, v.cluster.folder / "events.ndjson"
    file.write_text(f"{json.dumps(v.event(id='a', sent=None))}\n{json.dumps(v.signal(id='s', sent=None))}\n")
    yield exits("send", cluster.command("send", file), 0)
    yield exits("a late repeat with --sent", cluster.command("send", file, "--sent", now() - 2 * v.rules.horizon), 3)
    window = v.get("keys", "k", "events", "a", wait="60s").body["window"]
    wanted = v.result("k", window, wait="60s")
    for arguments in (["get", "k", "--window", window], ["tail", "k", "--from", window, "--count", 1]):
        yield exits(arguments, done := cluster.command(*arguments, "--json"), 0)
        yield same(arguments, last_line(done)["totals"], wanted["totals"])
    yield same("pairs", last_line(cluster.command("pairs", "k", "--window", window, "--json")), v.get("windows", window, "keys", "k", "pairs").body["pairs"][0])
    yield exits("no such event", cluster.command("get", "k", "--event", "none", "--wait", "0s"), 3)
    file.write_text(json.dumps(v.event(amount="x")))
    yield exits("send of a bad event", cluster.command("send", file), 3)
    rows = cluster.folder / "rows.csv"
    rows.write_text("id,key,kind,amount,currency\nyen,k,authorization,5,JPY\n")
    yield exits("send of an unknown column", cluster.command("send", rows), None)
    yield same("it sent nothing", v.get("keys", "k", "events", "yen").status, 404)
    yield exits("--ignore", cluster.command("send", rows, "--ignore", "currency"), 0)
    yield same("it sent the row", v.get("keys", "k", "events", "yen").status, 200)
    yield exits("status", cluster.command("status"), 0)
    cluster.kill([v.node])
    yield exits("status with a node down", cluster.command("status"), 3)
    yield exits("get with a node down", cluster.command("get", "k", "--window", window), 0)
    cluster.must("down")
    yield exits("status with all down", cluster.command("status"), 1)


def keep(v):
    v.save([v.event("early", id="early", sent=(sent := now()))])
    old = save_everywhere(v)[0]
    asked = "windows", old["window"], "keys", old["key"]
    deadline, removed = now() + 180 * SECOND, set()
    while len(removed) < len(v.cluster.names) and now() < deadline:
        v.save([v.event() for _ in range(50)])
        for node in v.cluster.names:
            reply = v.get(*asked, node=node, local="true")
            yield reply.status == 410 or reply.status == 200 and reply.body["totals"] == old["totals"], reply
            yield reply.status != 410 or now() - sent >= 8 * SECOND, f"removed after {now() - sent} us"
            removed |= {node} if reply.status == 410 else set()
            yield (status := v.get("keys", "early", "events", "early", node=node, sent=sent).status) in (200, 410), f"a look-up gives {status}"
        web.sleep_until(now() + SECOND)
    yield same("removed from", removed, set(v.cluster.names))
    yield same("the whole window", v.get(*asked[:2]).status, 410)
    yield same("a look-up", v.get("keys", "early", "events", "early", sent=sent).status, 410)
    yield same("keep is turned off", v.cluster.command("configure", "keep=0").returncode, 0)
    v.cluster.kill([v.node])
    v.cluster.wipe(v.node)
    v.cluster.start([v.node])
    yield same("ready on a new disk", v.cluster.await_ready(), True)
    reply = v.get(*asked, node=v.node, local="true", wait="10s")
    yield reply.status == 410 or reply.status == 200 and reply.body["totals"] == old["totals"], reply
    yield from unchanged(v, "on a new disk", save_everywhere(v))
    v.cluster.must("down")
    yield exits("audit", v.cluster.command("audit"), 0)


def founding(v: Visitor) -> Iterator[tuple[bool, object]]:
    cluster, old = v.cluster, save_everywhere(v)[0]
    yield exits("found of a running cluster", cluster.command("found"), 3)
    cluster.must("down")
    for node in cluster.names:
        cluster.wipe(node)
    cluster.start(cluster.names)
    web.eventually(lambda: all(map(cluster.status, cluster.names)))
    web.sleep_until(now() + 8 * SECOND)
    for node in cluster.names:
        status = cluster.status(node)
        yield status["not_ready"][0].endswith(f"--code {status['found_code']}"), status
        yield same("saves while it waits", v.send(v.event(), node)["status"] == "saved", False)
        yield same("an old window", v.get("windows", old["window"], "keys", old["key"], node=node, local="true").status, 503)
    yield exits("a wrong code", cluster.command("found", "--code", "0000-0000"), 3)
    yield exits("its code", cluster.command("found", "--code", status["found_code"]), 0)
    yield exits("that code again", cluster.command("found", "--code", status["found_code"]), 3)
    yield same("ready once founded", cluster.await_ready(), True)
    yield from unchanged(v, "in the new cluster", save_everywhere(v))


def accepted_loss(v):
    cluster, results = v.cluster, save_everywhere(v)
    web.sleep_until(now() + MARGIN * SECOND)  # so that no lost signal can reach their pairs
    cluster.must("down")
    down = v.rules.start(now() + SECOND)  # a whole window in which no node runs
    web.sleep_until(down + 2 * SECOND)
    for node in cluster.names[:2]:
        cluster.wipe(node)
    cluster.start(cluster.names)
    web.eventually(lambda: all(map(cluster.status, cluster.names)))
    gone = "members remove", "--gone", *cluster.names[:2]
    web.sleep_until(now() + 2 * SECOND)
    yield exits("--gone", cluster.command(*gone), 1)  # and it must change nothing
    web.sleep_until(now() + 5 * SECOND)
    for node in cluster.names:
        yield same("saves before the loss is accepted", v.send(v.event(), node)["status"] == "saved", False)
        reply = v.get("windows", results[0]["window"], "keys", results[0]["key"], node=node, local="true")
        yield reply.status != 200 or reply.body["totals"]["status"] != "final" or reply.body["totals"] == results[0]["totals"], reply
    names = cluster.names
    yield exits("recover lost", cluster.recover("lost", *names[:2]), 0)
    yield same("nodes that came back empty stay members", cluster.names, names)
    web.eventually(lambda: all(cluster.status(node).get("whole") for node in cluster.names))
    spans = cluster.outlast_incomplete()
    yield from unchanged(v, "after the loss was accepted", results + save_everywhere(v))
    # The survivor can't know that the others saved nothing while it was down.
    yield is_named(spans, down, "totals"), (down, spans)
    yield same("an idle key at that time", v.get("windows", down, "keys", "idle").body["totals"]["status"], "incomplete")
    yield exits("audit", audit := cluster.command("audit", "--json"), 0)
    yield last_line(audit)["finals_compared"] > 0, audit
    yield same("what the audit calls incomplete", last_line(audit)["incomplete"], spans)
