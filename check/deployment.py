"""What deployment.md, audit.md and the limits in guarantees.md promise."""
import json
import re
import shutil
import ssl
import urllib.error
import urllib.request

import web
from cluster import read_ndjson, tidemark
from contract_cli import exits, save_everywhere, unchanged
from rules import is_final
from visitor import outcome, same
from web import MS, SECOND, now

# (method, target, body, the right that it needs)
CALLS = [("POST", "/v1/events", [], "send"), ("DELETE", "/v1/holds/h", None, "hold"), ("GET", "/v1/status", None, "read"),
         ("GET", "/metrics", None, "read"), ("GET", "/v1/windows/4000000000000000/keys/k", None, "read"),
         ("POST", "/v1/faults/clock", {"reset": True}, "administer"), ("POST", "/v1/clock/accept", None, "administer"),
         ("GET", "/v1/members", None, "read"), ("POST", "/v1/members/gone", {"nodes": ["london-0"], "dry_run": True, "repeated": True}, "administer")]
CHANGES = {'grace = "0"': 'grace = "200ms"', 'memory_mb = "0"': 'memory_mb = "64"', 'pace = "1"': 'pace = "2"'}


def copies(v):
    cluster, backup = v.cluster, v.cluster.folder.parent / "backup"
    for _ in range(3):
        save_everywhere(v)
    cluster.must("down")
    *_, results = cluster.audit()
    folders = [shutil.copytree(cluster.data(node), backup / str(at)) for at, node in enumerate(cluster.names)]
    before = {file: file.read_bytes() for file in backup.rglob("*") if file.is_file()}
    windows, export = sorted({result["window"] for result in results}), backup.parent / "span.ndjson"
    for first, end in ((windows[0], windows[-1] + 1), (windows[1], windows[-1])):
        yield exits("audit of copies", tidemark("audit", "--data", *folders, "--from", first, "--to", end, "--results", export), 0)
        yield same("a span's results", read_ndjson(export), [result for result in results if first <= result["window"] < end])
    yield same("audit changes nothing", {file: file.read_bytes() for file in backup.rglob("*") if file.is_file()} == before, True)


def secure(v):
    folder, url = v.cluster.folder, v.cluster.urls[v.node]
    trusting = ssl.create_default_context(cafile=folder / "tls/ca.pem")
    tokens = {right: (folder / f"tokens/{right}.token").read_text().strip() for right in ("send", "hold", "read", "administer")}

    def status(method, target, body=None, token=None, context=trusting):
        headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {token}"} if token else {})}
        request = urllib.request.Request(url + target, None if body is None else json.dumps(body).encode(), headers, method=method)
        try:
            with urllib.request.urlopen(request, timeout=30, context=context) as response:
                return response.status
        except urllib.error.HTTPError as error:
            return error.code
        except web.BROKEN as error:
            return repr(error)

    def allows(rights):
        for *call, needed in CALLS:
            yield same(f"{call} with no token, and a wrong one", [status(*call), status(*call, "0" * 64)], [401, 401])
            for name, token in tokens.items():
                got = status(*call, token)
                yield got in ((200, 204) if needed in rights[name] else (403,)), f"{call} with the token to {name}: {got}"

    rights = {"send": ["send"], "hold": ["send", "hold", "read"], "read": ["read"], "administer": list(tokens)}
    yield from allows(rights)
    v.cluster.must("down")
    text, count = re.subn(r'(name = "hold"\n.*\nrights = ).*', r'\1["hold"]', (folder / "cluster.toml").read_text())
    yield same("tokens that are cut down to the right to hold", count, 1)
    (folder / "cluster.toml").write_text(text)
    v.cluster.up()
    yield from allows({**rights, "hold": ["hold"]})
    yield same("probes need no token", [status("GET", "/healthz"), status("GET", "/readyz")], [200, 200])
    yield same("without TLS", web.call(url, "/healthz").status == 200, False)
    yield same("secrets in the cluster file", [token for token in tokens.values() if token in (folder / "cluster.toml").read_text()], [])


def rolling_restart(v):
    cluster, results = v.cluster, save_everywhere(v)
    config = cluster.folder / "cluster.toml"
    for old, new in CHANGES.items():
        yield same("in the cluster file", old in config.read_text(), True)
        config.write_text(config.read_text().replace(old, new))
    for node in cluster.names:
        cluster.kill([node])
        yield exits("start with other settings", cluster.command("start", node), 0)
        yield same("ready, beside nodes that have the old settings", cluster.await_ready(), True)
        results += save_everywhere(v)
    yield exits("configure keep", cluster.command("configure", "keep=1h"), 0)
    yield same("keep on every node", {cluster.status(node)["settings"]["keep"] for node in cluster.names}, {"1h"})
    yield from unchanged(v, "after a rolling restart", results)
    yield exits("audit", cluster.command("audit"), 0)


def restart_beside_a_dead_node(v):
    """With the third holder away, the one that starts has an old disk, and the other never saw the event."""
    cluster, (old, away, behind) = v.cluster, v.cluster.names
    aside = cluster.folder.parent / "old-disk-aside"
    cluster.must("down")
    shutil.copytree(cluster.data(old), aside)
    cluster.up()
    cluster.must("fault", "cut", behind)
    web.eventually(lambda: outcome(v.send(v.event("probe"), away)) == "saved")
    window = v.rules.reference.window_of(v.save([v.event()], away)[0])
    cluster.kill([old, away])
    cluster.wipe(old)
    aside.rename(cluster.data(old))
    cluster.must("fault", "heal")
    cluster.start([old])
    web.eventually(lambda: cluster.status(old))
    web.sleep_until(now() + 5 * SECOND)
    for node in (old, behind):
        yield same("saves without the only good copy", outcome(v.send(v.event("probe"), node)) == "saved", False)
        reply = v.get("windows", window, "keys", "k", node=node, local="true")
        yield reply.status != 200 or reply.body["totals"]["status"] != "final" or reply.body["totals"]["count"] == 1, reply
    cluster.start([away])
    yield same("ready once all are back", cluster.await_ready(), True)
    results = [v.result("k", window, node=node, local="true", wait="60s") for node in cluster.names]
    yield same("the event counts", [(is_final(result), result["totals"]["count"]) for result in results], [(True, 1)] * 3)


def hold_dies(v):
    cluster, other, held = v.cluster, v.cluster.names[1], now() + 500 * MS
    yield same("a hold", v.hold(held).status in (200, 204), True)
    window = v.rules.start(held)
    yield same("final under a hold", is_final(v.result("k", window, node=other, wait="3s")), False)
    cluster.kill([v.node])
    yield same("final long before the horizon", is_final(v.result("k", window, node=other, wait="15s")), True)
    cluster.start([v.node])
    cluster.await_ready()
    yield same("what the hold was for", outcome(v.send(v.event(earliest=held, latest=held))), "frontier-passed")
