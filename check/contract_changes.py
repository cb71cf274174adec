"""What placement.md and the contract's rule on clock jumps promise, on quiet clusters."""
import shutil
import stat

import web
from clocks import YEAR_MS
from cluster import Cluster, tidemark
from contract_cli import exits, last_line, save_everywhere, unchanged
from gone import MARGIN
from rules import is_final, is_named
from visitor import outcome, problem, same
from web import MS, SECOND, now


def all_become(v, code):
    for node in v.cluster.names:
        yield same(f"{node} becomes {code}", web.eventually(lambda: outcome(v.send(v.event("probe"), node)) == code, 30), True)


def move_clocks(v, **how):
    for node in v.cluster.names:
        v.cluster.call(node, "/v1/faults/clock", "POST", how)


def accepted_jump(v):
    """The cluster has horizon=3s and keep=90d."""
    cluster, results = v.cluster, save_everywhere(v)
    yield same("no jump to accept", cluster.call(v.node, "/v1/clock/accept", "POST").body, {"accepted_jump": 0})
    for _ in range(8):
        move_clocks(v, jump_ms=1000)
        web.sleep_until(now() + 2 * SECOND)
    yield from all_become(v, "clock-untrusted")
    for node in cluster.names:
        ahead = cluster.status(node)["frontier"] - now()
        yield ahead <= v.rules.horizon + 500 * MS, f"small jumps took {node}'s frontier {ahead} us ahead"
    move_clocks(v, reset=True)
    yield from all_become(v, "saved")
    move_clocks(v, jump_ms=YEAR_MS)
    yield from all_become(v, "clock-untrusted")
    yield exits("clock accept", cluster.command("clock accept"), 0)
    v.ahead = YEAR_MS * MS
    yield from all_become(v, "saved")
    later = save_everywhere(v)
    yield from ((is_final(result) and abs(result["window"] - now() - YEAR_MS * MS) < 70 * SECOND, result) for result in later)
    web.sleep_until(now() + 20 * SECOND)
    yield from unchanged(v, "a year later by the clocks, and a minute by running time", results + later)
    yield exits("audit", cluster.command("audit"), 0)


def listing(v):
    cluster, (first, *others) = v.cluster, v.cluster.names

    def listed():
        return last_line(cluster.command("members list", "--json"))

    def at_risk(members):
        return sorted(point["node"] for point in members["single_points_of_failure"])

    cluster.await_whole()
    well = listed()
    yield same("all well", (well["whole"], well["missing_copies"], well["stalls"], at_risk(well)), (True, [], [], []))
    yield same("states", [(node["name"], node["state"], node["whole"]) for node in well["nodes"]], [(name, "active", True) for name in cluster.names])
    for arguments in ([first], ["--dry-run", first], ["nobody"]):
        yield exits(f"remove {arguments}", cluster.command("members remove", *arguments), None)
    yield problem("too few nodes", cluster.call(first, "/v1/members/remove", "POST", {"nodes": [first]}), 409)
    yield problem("an unknown member", cluster.call(first, "/v1/members/remove", "POST", {"nodes": [first], "force": True}), 400)
    yield same("what was refused changed nothing", listed()["version"], well["version"])
    cluster.kill([first])
    hurt = listed()
    yield same("one is down", (hurt["whole"], bool(hurt["missing_copies"]), hurt["stalls"], at_risk(hurt)), (False, True, [], sorted(others)))
    cluster.kill(others[:1])
    yield same("two are down", bool(listed()["stalls"]), True)
    cluster.start([first, others[0]])
    cluster.await_whole()
    results = save_everywhere(v)
    yield exits("add", done := cluster.command("members add", "--region", cluster.node(first)["region"], "--json"), 0)
    new, leaver = last_line(done)["nodes"][0], first
    folder = cluster.data(leaver)
    yield exits("remove", cluster.command("members remove", leaver), 0)
    yield same("the file REMOVED", web.eventually((folder / "REMOVED").exists, 10), True)
    shutil.rmtree(folder)
    yield exits("the same again", cluster.command("members remove", leaver), 0)
    yield same("listed as removed", listed()["removed"], [leaver])
    yield problem("a name is used once", cluster.call(new["name"], "/v1/members/add", "POST", {"nodes": [
        {**new, "name": leaver, "peer": "127.0.0.1:1", "client": "127.0.0.1:2"}]}), 409)
    v.turns = iter(lambda: new["name"], None)
    cluster.must("down")
    cluster.wipe(new["name"])
    cluster.up()
    yield same("whole after a restart of all, with the new node's disk lost", cluster.await_whole(), True)
    yield from unchanged(v, "after the change", results + save_everywhere(v))
    yield exits("audit", cluster.command("audit"), 0)


def two_gone(v):
    """Two of a lane's three disks are gone for good. The third has all of its events, so nothing need be lost."""
    cluster, results = v.cluster, save_everywhere(v)
    gone = [v.node, next(node for node in cluster.holders()[v.node] if node != v.node)]
    rest = [node for node in cluster.names if node not in gone]
    web.sleep_until(now() + MARGIN * SECOND)  # so that no lost signal can reach their pairs
    cluster.kill(gone)
    for node in gone:
        cluster.wipe(node)
    v.node, v.turns = rest[0], iter(lambda: v.random.choice(rest), None)
    window = v.rules.start(now()) + v.rules.window
    refused = cluster.command("members remove", "--gone", *gone)
    yield exits("--gone", refused, 1)
    yield same("it names the lane", gone[0] in refused.stdout + refused.stderr, True)
    reply = v.get("windows", window, "keys", "k", wait="15s")
    yield reply.status != 200 or reply.body["totals"]["status"] != "final", ("a final without the lane", reply)
    yield exits("recover lost", cluster.recover("lost", *gone), 0)
    yield same("the members", (cluster.names, cluster.await_whole()), (rest, True))
    yield is_named(spans := cluster.outlast_incomplete(), window, "totals"), (window, spans)
    yield from unchanged(v, "after the loss was accepted", results + save_everywhere(v))
    yield exits("audit", cluster.command("audit"), 0)


def folders(v):
    cluster, results = v.cluster, save_everywhere(v)
    data, aside = cluster.data(v.node), cluster.folder.parent / "own-disk"
    cluster.must("down")
    yield same("what other users may read", [str(file) for file in data.rglob("*") if stat.S_IMODE(file.stat().st_mode) & 0o077], [])
    with Cluster(cluster.folder.parent / "stranger", len(cluster.names), v.port) as stranger:
        pass
    yield exits("an audit of two clusters", tidemark("audit", "--data", data, stranger.data(cluster.names[1])), 2)
    data.rename(aside)
    stranger.data(v.node).rename(data)
    yield exits("another cluster's folder", tidemark("node", "--config", cluster.folder / "cluster.toml", "--name", v.node, timeout=120), 78)
    shutil.rmtree(data)
    aside.rename(data)
    yield exits("audit", cluster.command("audit"), 0)
    for node in cluster.names:
        for archive in cluster.data(node).glob("history/archive-*"):
            shutil.rmtree(archive)
    yield exits("an audit with no finals to compare", cluster.command("audit"), 1)
    cluster.up()
    yield same("whole, with every final computed again", cluster.await_whole(), True)
    yield from unchanged(v, "computed again", results)
