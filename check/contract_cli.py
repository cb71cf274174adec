"""Section 3 of the contract: the command line."""
import json
import signal
import subprocess
import sys
from collections import Counter

import web
from cluster import ROOT, tidemark
from rules import is_final
from visitor import outcome, same
from web import MS, SECOND, now

LATENCIES = ["ack_ms", "totals_final_ms", "pairs_final_ms", "authorization_final_ms", "provisional_ms"]
FIGURES = ["offered_per_s", "saved_per_s", "refused", "cpu_s_per_million", "peak_rss_mb", "messages_per_node_s",
           "connections_per_node", "gossip_bytes_per_node_s"]


def exits(what, done, wanted):
    plain = "\tat " not in done.stderr
    return plain and (done.returncode != 0 if wanted is None else done.returncode == wanted), f"{what}: exit {done.returncode}, {done.stderr[-500:]}"


def save_everywhere(v):
    """Saves an event at each node, and returns the final results that hold them."""
    copies = [copy for node in v.cluster.names for copy in v.save([v.event(node)], node)]
    return [v.result(copy["key"], v.rules.reference.window_of(copy), wait="60s") for copy in copies]


def unchanged(v, what, results):
    """At once, three owners or more give each old final, and a stand-in may lack it. Once the stand-ins have gone, exactly three do."""
    def answers(old):
        replies = [v.get("windows", old["window"], "keys", old["key"], node=node, local="true", wait="60s") for node in v.cluster.names]
        return Counter("right" if (reply.body.get("totals"), reply.body.get("pairs")) == (old["totals"], old["pairs"]) else reply.status
                       for reply in replies if reply.status != 421)

    owners = min(3, len(v.cluster.names))
    for got in map(answers, results):
        yield got["right"] >= owners and set(got) <= {"right", 503}, f"{what}, at once: {got}"
    yield same("no stand-in is left", web.eventually(lambda: v.cluster.spare_copies(owners) == 0), True)
    yield from (same(what, answers(old), {"right": owners}) for old in results)


def lifecycle(v):
    cluster, nodes = v.cluster, v.cluster.nodes()
    yield from ((set(node) >= {"name", "region", "http", "pid", "data"} and node["http"].startswith("http://127.0.0.1:"), node) for node in nodes)
    yield same("regions and processes", [len({node[f] for node in nodes}) for f in ("region", "pid")], [min(6, len(nodes)), len(nodes)])
    yield same("not ready after up", cluster.unready(), [])
    yield same("--port", nodes[0]["http"].endswith(f":{v.port}") or not v.port, True)
    for node in cluster.names:
        began, (stamp,) = now(), v.save([v.event()], node)
        yield began - 200 * MS <= stamp["earliest"] and stamp["latest"] <= now() + 200 * MS, f"a clock beyond 100 ms: {stamp}"
    results = save_everywhere(v)
    cluster.command("start", v.node)
    yield same("start on a running node", (cluster.nodes(), cluster.alive(v.node)), (nodes, True))
    for node in cluster.names[:2]:
        cluster.kill([node])
        cluster.wipe(node)
        yield exits("start", cluster.command("start", node), 0)
        yield same("the new pid", cluster.alive(node), True)
        yield same("ready on a new disk", cluster.await_ready(), True)
        yield from unchanged(v, "on a new disk", results)
    cluster.kill([v.node])
    reused = [{**node, "pid": cluster.nodes()[-1]["pid"]} if node["name"] == v.node else node for node in cluster.nodes()]
    (cluster.folder / "nodes.json").write_text(json.dumps(reused))
    yield exits("start", cluster.command("start", v.node), 0)
    yield same("start, when the dead node's pid has gone to another node", web.eventually(lambda: bool(cluster.status(v.node)), 30), True)
    cluster.up()
    yield same("up on a running cluster", cluster.unready(), [])
    results += save_everywhere(v)
    cluster.signal([v.node], signal.SIGSTOP)
    for _ in range(2):
        yield exits("down", cluster.command("down"), 0)
    yield same("alive after down", list(filter(cluster.alive, cluster.names)), [])
    cluster.wipe(cluster.names[-1])
    yield exits("up with only --dir", cluster.command("up", "--detach"), 0)
    yield same("the same cluster", [(n["name"], n["http"]) for n in cluster.nodes()], [(n["name"], n["http"]) for n in nodes])
    yield from unchanged(v, "after a restart", results + save_everywhere(v))
    yield exits("audit", cluster.command("audit"), 0)
    cluster.must("down")
    with subprocess.Popen([ROOT / "tidemark", "up", "--dir", cluster.folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as up:
        yield same("up in the foreground", (cluster.await_ready(), up.poll()), (True, None))
        up.terminate()
    yield same("its end stops the nodes", web.eventually(lambda: not any(map(cluster.alive, cluster.names))), True)


def fault(v):
    cluster, other = v.cluster, v.cluster.names[1]

    def becomes(code):
        return same(f"becomes {code}", web.eventually(lambda: outcome(v.send(v.event(), other)) == code, 30), True)

    for flags in (["--jump-ms", 3_600_000], ["--jump-ms", -5000], ["--drift-ppm", -500_000], ["--freeze"]):
        yield exits(flags, cluster.command("fault", "clock", other, *flags), 0)
        yield becomes("clock-untrusted")
        for fields in ({"sent": 0}, {"earliest": now(), "latest": now() + SECOND}, {"earliest": 2 * now(), "latest": 2 * now()}):
            yield same("before any other time rule", outcome(v.send(v.event(**fields), other)), "clock-untrusted")
        yield same("ready with a bad clock", cluster.status(other)["ready"], False)
        yield exits("--reset", cluster.command("fault", "clock", other, "--reset"), 0)
        yield becomes("saved")
    yield exits("cut", cluster.command("fault", "cut", f"{v.node},{other}"), 0)
    yield same("a cut node still hears clients", cluster.status(other)["node"], other)
    yield same("no final across a cut", is_final(v.result("k", v.rules.start(now()), wait="3s")), False)
    cluster.kill([other])
    yield exits("heal with a node down", cluster.command("fault", "heal"), 0)
    cluster.start([other])
    yield same("ready after heal", cluster.await_ready(), True)
    yield becomes("saved")
    for node in cluster.names:
        cluster.must("fault", "clock", node, "--jump-ms", v.random.randint(-3000, 3000))
    for node in cluster.names:
        v.send(v.event(node), node)
        cluster.must("fault", "clock", node, "--reset")
    yield same("ready after every clock lied", cluster.await_ready(), True)
    yield from unchanged(v, "after every clock lied", save_everywhere(v))
    yield exits("audit", cluster.command("audit"), 0)
    for arguments in (["fault", "clock", "nobody", "--freeze"], ["fault", "cut", "nobody"], ["start", "nobody"]):
        yield exits(arguments, cluster.command(*arguments), None)


def audit(v):
    cluster = v.cluster
    for node in cluster.names:
        v.save([make(f"k{n % 9}", device=f"d{n}" if n % 2 else None) for n in range(300) for make in (v.event, v.signal)], node)
    save_everywhere(v)
    web.sleep_until(now() + 2 * SECOND)
    for state in ("running", "stopped"):
        code, said, _, _ = cluster.audit()
        yield code == 0, (state, said)
        cluster.must("down")
    with open(cluster.folder / "records.ndjson") as records:
        reference = subprocess.run([sys.executable, ROOT / "reference/results.py"], stdin=records, capture_output=True, text=True)
    yield same("the exports", (cluster.folder / "results.ndjson").read_text(), reference.stdout)
    for pattern in ("lanes/*.log", "history/archive-*/**/*.[ho]*"):
        file = max(cluster.data(v.node).glob(pattern), key=lambda file: file.stat().st_size)
        whole = file.read_bytes()
        flipped = [whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :] for at in (0, len(whole) // 3, len(whole) // 2)]
        for how, content in enumerate([*flipped, whole[: len(whole) // 2], None]):
            file.write_bytes(content) if content else file.unlink()
            yield exits(f"damage {how} to {file}", cluster.command("audit"), 1)
        file.write_bytes(whole)
    yield exits("mended", cluster.command("audit"), 0)


def node(v):
    cluster, results = v.cluster, save_everywhere(v)
    config, other = cluster.folder / "cluster.toml", cluster.folder / "other.toml"
    other.write_text(config.read_text().replace('"20ms"', '"30ms"'))
    cluster.kill([v.node])
    for differs_from in ("disk", "peers"):
        done = tidemark("node", "--config", other, "--name", v.node, timeout=120)
        yield done.returncode == 78 and "within" in done.stderr, f"differs from its {differs_from}: {done.returncode} {done.stderr[-500:]}"
        if differs_from == "disk":
            cluster.wipe(v.node)
    yield same("the others go on", cluster.unready(), [v.node])
    command = [ROOT / "tidemark", "node", "--config", config, "--name", v.node]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            yield same("a node run by hand, on the disk that a refused start left", cluster.await_ready(), True)
            yield from unchanged(v, "by hand", results)
        finally:
            process.terminate()
        yield same("logs on stdout", process.stdout.read(), b"")
    cluster.must("down")
    done = cluster.command("up", "--nodes", 3, "--set", "window=2s", "--detach")
    yield done.returncode != 0 and "window" in done.stderr, f"up with another window: {done.returncode} {done.stderr[-500:]}"
    cluster.up()
    yield from unchanged(v, "after a refused up", results)


def last_line(done):
    return json.loads(done.stdout.splitlines()[-1])


def tools(v):
    nowhere, port = v.cluster.folder.parent / "nowhere", ["--port", v.port + 10] if v.port else []
    for arguments in (["--nodes", 0], ["--nodes", 3, "--set", "colour=red"], ["--nodes", 3, "--set", "window=0"],
                      ["--nodes", 3, "--set", "grace=31s"], ["--nodes", 3, "--set", "replicas=0"]):
        yield exits(arguments, tidemark("up", "--dir", nowhere, *arguments, *port, "--detach"), None)
        tidemark("down", "--dir", nowhere)
    for arguments in (["frobnicate"], ["audit", "--dir", nowhere], ["bench", nowhere], ["simulate", "--seeds", "x"]):
        yield exits(arguments, tidemark(*arguments), None)
    runs = [tidemark("simulate", "--seeds", seeds, "--nodes", 5) for seeds in ("1..2", "1..2", "3..4")]
    yield from (exits("simulate", done, 0) for done in runs)
    first, again, other = map(last_line, runs)
    yield same("simulate's report", (first["seeds"], first["violations"], first["messages_per_node_s"] > 0), (2, 0, True))
    yield same("traces", (first["trace"] == again["trace"], first["trace"] == other["trace"]), (True, False))
    done = tidemark("bench", ROOT / "workloads/steady.json", "--nodes", 6, "--per-process", 3, "--rate", 5000, "--seconds", 12,
                    "--wan", "--seed", 7, "--set", "grace=100ms", *port)
    yield exits("bench", done, 0)
    report = last_line(done)
    yield same("missing figures", [name for name in FIGURES if report.get(name) is None], [])
    yield from (same(name, report[name]["p50"] <= report[name]["p99"] <= report[name]["max"], True) for name in LATENCIES)
    yield same("bench's verdict", [report[name] for name in ("wrong", "lost", "doubled", "disagreements")], [0] * 4)
    done = tidemark("demo", "--seconds", 5, *port)
    yield done.returncode == 0 and "http://127.0.0.1:" in done.stdout + done.stderr, f"demo: {done.returncode} {done.stderr[-500:]}"
