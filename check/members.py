"""Changes to the members, under load. Each leaves at least six nodes, so that they can follow each other in any order."""
import json
import shutil
import subprocess

import web
from cluster import Trouble
from faults import PATIENCE
from processes import exit_code

FEWEST = 6
LONGEST = 300  # seconds for one command
KEYS = [f"place{n}" for n in range(100)]


def outcome(process):
    """(its exit code, or None if it had to be ended; its last JSON line; the end of what else it said)"""
    try:
        out, said = process.communicate(timeout=LONGEST)
    except subprocess.TimeoutExpired:
        process.kill()
        return None, None, process.communicate()[1][-600:]
    return process.returncode, json.loads(out.splitlines()[-1]) if out.strip() else None, said[-600:]


def must(faults, what, command, *arguments):
    code, report, said = outcome(faults.cluster.begin(command, *arguments, "--json"))
    faults.saw(what, code == 0, [command, arguments, code, said])
    if code != 0:
        raise Trouble(f"{command} {arguments} exited with {code}: {said}")
    return report


def pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.nodes()}


def owners(faults):
    """Each (key, node) for which the node says that it computes the key now."""
    window = faults.rules.start(web.now())
    return {(key, node) for key in KEYS for node in faults.cluster.names
            if faults.cluster.call(node, web.path("windows", window, "keys", key, local="true")).status == 200}


def agree(faults, before, *allowed):
    """Notes whom each node, and nodes.json, takes for the members. Deletes the folders of those that have left."""
    cluster = faults.cluster
    faults.client.refresh()

    def views():
        return {node: sorted(f"{each['name']} {each['state']}" for each in cluster.members(node).get("nodes", [])) for node in cluster.names}

    web.eventually(lambda: all(view == sorted(f"{node} active" for node in cluster.names) for view in views().values()), PATIENCE)
    faults.client.note("members", fault=faults.name, listed=sorted(cluster.names), views=views(), allowed=[sorted(each) for each in allowed])
    for node in before:
        if node["name"] not in cluster.names:
            faults.saw("removed", web.eventually(lambda: not cluster.running(node), PATIENCE), [node["name"], "has stopped"])
            shutil.rmtree(node["data"], ignore_errors=True)
    faults.note_placement()


def add(faults, count=1):
    cluster, before, old_pids = faults.cluster, faults.cluster.nodes(), pids(faults.cluster)
    faults.settle()
    old_owners, began = owners(faults), web.now()
    must(faults, "added", "members add", "--count", count, "--dry-run")
    faults.saw("added", pids(cluster) == old_pids and len(cluster.members(cluster.names[0])["nodes"]) == len(before), "a dry run changes nothing")
    new = [node["name"] for node in must(faults, "added", "members add", "--count", count)["nodes"]]
    faults.saw("added", len(new) == count and all(cluster.status(node).get("whole") for node in new), [new, "whole when the command returns"])
    faults.saw("added", old_pids.items() <= pids(cluster).items(), "no other node was restarted")
    agree(faults, before, [*old_pids, *new])
    faults.client.note("endured", name=faults.name, began=began)
    faults.client.note("moved", added=count, nodes=len(before), copies=len(old_owners), moved=len(owners(faults) - old_owners))
    for node in new:
        faults.serves("added", node, "serves")


def top_up(faults):
    if (lacking := FEWEST - len(faults.cluster.names)) > 0:
        add(faults, lacking)


def stays_out(faults, node, disk, what):
    """Starts a node that is no member any more, from a disk that does not know so."""
    config, faults.client.urls[node["name"]] = disk
    with faults.cluster.by_hand(node["name"], config) as process:
        def stopped():
            event = {"id": f"late{next(faults.probes)}", "key": "late", "kind": "authorization", "amount": 1, "sent": web.now()}
            faults.client.post(node["name"], [event], replaced=True)
            return process.poll() is not None
        web.eventually(stopped, PATIENCE)
        faults.saw(what, exit_code(process) == 78, [node["name"], "came back, and exited with", process.poll()])


def remove(faults, dead):
    """Removes a node, running or `dead`, and deletes its folder. An older copy of that folder is then started."""
    cluster, before, (name,) = faults.cluster, faults.cluster.nodes(), faults.one()
    node, rest, backup, began = cluster.node(name), faults.others([name]), cluster.folder.parent / "backup-disk", web.now()
    with faults.paused([name]):
        shutil.copytree(node["data"], backup)
    disk, old_pids = cluster.elsewhere(name, backup), pids(cluster)
    if dead:
        cluster.kill([name])
    must(faults, "removed", "members remove", name)
    faults.saw("removed", pids(cluster).items() <= old_pids.items(), "no other node was restarted")
    agree(faults, before, rest)
    faults.client.note("endured", name=faults.name, began=began)
    stays_out(faults, node, disk, "removed")
    shutil.rmtree(backup)
    faults.goes_on([])
    top_up(faults)


def remove_too_many(faults):
    """Two operators each remove some regions. Either may, but both together would leave fewer than three."""
    cluster, before, regions = faults.cluster, faults.cluster.nodes(), list(faults.cluster.regions().values())
    faults.random.shuffle(regions)
    size = (len(regions) - 3) // 2 + 1
    wishes = [sum(regions[:size], []), sum(regions[size : 2 * size], [])]
    rests = [faults.others(wish) for wish in wishes]
    commands = [cluster.begin("members remove", *wish, "--json") for wish in wishes]
    outcomes = list(map(outcome, commands))
    faults.saw("one outcome", sorted(str(code) for code, *_ in outcomes) == ["0", "1"], [wishes, outcomes])
    agree(faults, before, *(rest for rest, (code, *_) in zip(rests, outcomes) if code == 0))
    top_up(faults)


def add_and_remove(faults):
    """Three operators at once: two add a node, and one removes one."""
    cluster, before, (name,) = faults.cluster, faults.cluster.nodes(), faults.one()
    rest = faults.others([name])
    commands = [cluster.begin("members remove", name, "--json"), *(cluster.begin("members add", "--json") for _ in range(2))]
    outcomes = list(map(outcome, commands))
    faults.saw("one outcome", [code for code, *_ in outcomes] == [0, 0, 0], outcomes)
    agree(faults, before, {*rest, *(node["name"] for _, report, _ in outcomes[1:] if report for node in report["nodes"])})


def interrupt(faults, state, everything):
    """Once a node is `joining` or `leaving`, kills the command, and with it one other node or `everything`. Then runs it again."""
    cluster, before, names = faults.cluster, faults.cluster.nodes(), faults.cluster.names
    leaver, victim, watcher = faults.random.sample(names, 3)
    command = ("members add",) if state == "joining" else ("members remove", leaver)

    def changing():
        if state == "leaving":
            return [leaver] * (cluster.status(leaver).get("state") == state)
        return [node["name"] for node in cluster.members(watcher).get("nodes", []) if node["name"] not in names]

    with cluster.begin(*command) as process:
        changed = web.eventually(changing, 2 * PATIENCE)
        process.kill()
    if not changed:
        raise Trouble(f"No node was seen to be {state}.")
    victims = cluster.names if everything else [victim]
    cluster.kill(victims)
    cluster.start(victims)
    web.eventually(lambda: cluster.status(watcher), 3 * PATIENCE)  # the command needs some node that answers
    report = must(faults, "one outcome", *command)
    added = {*changed, *(node["name"] for node in report["nodes"])} if state == "joining" else None
    agree(faults, before, {*names, *added} if added else set(names) - {leaver})
    top_up(faults)


def gone(faults):
    """After a power cut one machine does not come back. The others start on the operator's word, and then it does come back."""
    cluster, before, (name,) = faults.cluster, faults.cluster.nodes(), faults.one()
    node, rest, lost = cluster.node(name), faults.others([name]), cluster.folder.parent / "lost-disk"
    faults.power_cut()
    cluster.data(name).rename(lost)
    disk = cluster.elsewhere(name, lost)
    cluster.start(rest)
    faults.stalls("gone", rest)
    must(faults, "gone", "members remove", "--gone", name)
    agree(faults, before, rest)
    faults.goes_on([])
    stays_out(faults, node, disk, "gone")
    shutil.rmtree(lost)
    top_up(faults)
