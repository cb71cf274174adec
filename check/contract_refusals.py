"""What must never start: clusters of a size that can't keep the promises, and nodes whose folders have another format."""
import contextlib
import re
import socket
import subprocess
import tarfile
from pathlib import Path

import web
from cluster import ROOT, contents, tidemark
from contract_cli import exits, save_everywhere, unchanged
from visitor import problem, same

REGIONS = ["virginia", "us-west", "london", "frankfurt", "singapore", "tokyo"]
REFUSED = [(2, 3), (4, 1), (4, 2), (4, 4), (7, 7), (3, 5), (4, 5)]  # (nodes, replicas)
OLDER_FORMAT = Path(__file__).with_name("older-format.tar.gz")  # three nodes of commit 39d4feb, with one saved event and its final


def says_why(what, done, code=None):
    kept, seen = exits(what, done, code)
    return kept and re.search("replicas|copies|one node|single node", done.stderr), seen


def init(folder, regions, *arguments):
    hosts = ",".join(f"host{at}.example@{region}" for at, region in enumerate(regions))
    return tidemark("init", "--dir", folder, "--hosts", hosts, *arguments)


def run_node(config, name):
    """A node that should refuse to start. If it runs instead, it is ended, and its exit code is None."""
    try:
        return tidemark("node", "--config", config, "--name", name, timeout=30)
    except subprocess.TimeoutExpired as expired:
        return subprocess.CompletedProcess(expired.cmd, None, "", "It was still running after 30 s.")


def on_own_ports(v, text):
    """A cluster file's text, with ports that nothing else uses."""
    with contextlib.ExitStack() as stack:
        def free():
            return stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        ports = iter(range(v.port + 30, v.port + 48)) if v.port else iter(free, None)
        return re.sub(r"127\.0\.0\.1:\d+", lambda _: f"127.0.0.1:{next(ports)}", text)


def sizes(v):
    scratch, port = v.cluster.folder.parent / "sizes", ["--port", v.port + 30] if v.port else []
    for nodes, replicas in REFUSED:
        what, folder = f"{nodes} nodes with replicas={replicas}", scratch / f"{nodes}-{replicas}"
        yield says_why(f"init of {what}", init(folder / "init", (2 * REGIONS)[:nodes], "--set", f"replicas={replicas}"))
        done = tidemark("up", "--dir", folder / "up", "--nodes", nodes, "--per-process", nodes, "--set", f"replicas={replicas}", *port, "--detach")
        if (folder / "up/nodes.json").exists():
            tidemark("down", "--dir", folder / "up")
        yield says_why(f"up of {what}", done)
        yield same("cluster files that were written all the same", list(folder.glob("*/cluster.toml")), [])
    yield exits("init", tidemark("init", "--dir", scratch / "edited", "--insecure", "--clock-bound", "5ms"), 0)
    text = on_own_ports(v, (config := scratch / "edited/cluster.toml").read_text())
    edits = {"two nodes": text[: text.rindex("[[node]]")], **{f"replicas={n}": text.replace('replicas = "3"', f'replicas = "{n}"') for n in (2, 5)}}
    for what, edited in edits.items():
        config.write_text(edited)
        yield says_why(f"node with {what}", run_node(config, re.search(r'\[\[node]]\nname = "(.*)"', text)[1]), 78)


def warnings(v):
    """Each warning is given where it applies, and not to a cluster that needs none."""
    def said(name, regions):
        done = init(v.cluster.folder.parent / name, regions)
        return (done.stdout + done.stderr).lower() if done.returncode == 0 else ""

    three, lopsided, ample = said("three", REGIONS[:3]), said("lopsided", 4 * REGIONS[:2]), said("ample", 4 * REGIONS)
    yield "spare" in three and "witnesses" in three, f"three nodes have no spare, and their witnesses span regions: {three}"
    yield "region" in lopsided and "spare" not in lopsided and "witnesses" not in lopsided, f"two regions can't outlive one: {lopsided}"
    yield ample and not re.search("warn|spare|witnesses", ample), f"four nodes in each of six regions need no warning: {ample}"
    done = v.cluster.command("status")
    yield "witnesses" in done.stdout + done.stderr, f"status says that witnesses span regions: {done.stdout}"


def alone(v):
    """A cluster of one node can't grow."""
    cluster, results, names = v.cluster, save_everywhere(v), v.cluster.names
    for count in (1, 2):
        yield says_why(f"add {count}", cluster.command("members add", "--count", count), 1)
    newcomer = {"name": "tokyo-9", "region": "tokyo", "peer": "127.0.0.1:1", "client": "127.0.0.1:2"}
    yield problem("over HTTP", cluster.call(v.node, "/v1/members/add", "POST", {"nodes": [newcomer]}), 409)
    yield same("the members", (cluster.names, [node["name"] for node in cluster.members(v.node)["nodes"]]), (names, names))
    cluster.must("down")
    cluster.up()
    yield from unchanged(v, "after a restart", results + save_everywhere(v))


def five_stay_five(v):
    """The cluster has five nodes, and replicas=5."""
    yield says_why("remove", v.cluster.command("members remove", v.node), 1)
    yield same("the members", len(v.cluster.members(v.node)["nodes"]), 5)


def older_format(v):
    folder = v.cluster.folder.parent / "older"
    with tarfile.open(OLDER_FORMAT) as archive:
        archive.extractall(folder)
    (config := folder / "cluster.toml").write_text(on_own_ports(v, config.read_text()))
    names, before = [data.name for data in (folder / "data").iterdir()], contents(folder / "data")
    for _ in range(2):
        nodes = [subprocess.Popen([ROOT / "tidemark", "node", "--config", config, "--name", name], stderr=subprocess.PIPE, text=True) for name in names]
        web.eventually(lambda: all(node.poll() is not None for node in nodes), 30)
        for node in nodes:
            node.kill()
            said = node.communicate()[1]
            yield node.returncode == 78 and "format" in said and "\tat " not in said, f"exit {node.returncode}: {said[-400:]}"
        yield same("files that changed", sorted(dict(before.items() ^ contents(folder / "data").items())), [])
    yield exits("audit", tidemark("audit", "--data", *(folder / "data" / name for name in names)), None)
