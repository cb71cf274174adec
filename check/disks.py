"""Faults in which a disk misleads its node: an old backup, logs that can't be read, and history that one node has removed."""
import contextlib
import shutil
import time

import members
import web
from cluster import Trouble, contents
from faults import LONG_ABSENCE, PATIENCE, STALL
from gone import all_serve, kill_in_turn
from load import KEYS
from rules import is_final
from web import SECOND, now

SHORT_KEEP = "10s"


def empty_in_turn(faults, nodes):
    for node in nodes:
        faults.restart(node, "an empty")
        faults.all_whole()


def restore_backup(faults, regions):
    """A backup is taken during a long absence. Later the lanes move on, other disks are emptied in turn, and it is restored.

    The backup then names a majority of holders that have left the absent node's lane, and the others of those are emptied last,
    so that they have forgotten it. They are two stand-ins or, in a cluster of three, two founders that nodes in `regions` displace.
    The lane's present holders keep their disks: emptying those too hid the split that this fault is meant to find.
    """
    cluster, backup = faults.cluster, faults.cluster.folder.parent / "old-backup"
    (home,) = cluster.regions()["london"] if regions else faults.one()
    usual, began = faults.holders()[home], now()
    if regions:
        cluster.kill(away := [home])
    else:
        kill_in_turn(faults, away := [home, next(node for node in usual if node != home)])
    faults.goes_on(away)
    web.sleep_until(began + LONG_ABSENCE * SECOND)
    holders = cluster.holders(faults.others(away))[home]
    restored, *forgetful = [node for node in faults.others(away) if node in holders and (regions or node not in usual)]
    with faults.paused([restored]):
        time.sleep(0.1)
        shutil.copytree(cluster.data(restored), backup)
    cluster.start(away)
    faults.all_whole()
    for region in regions:
        members.must(faults, "outlives a restore", "members add", "--region", region)
    faults.client.refresh()
    faults.note_placement()
    if {restored, *forgetful} & set(now_held := faults.holders()[home]):
        raise Trouble(f"The lane of {home} has not moved on, so the backup tests nothing: {holders}, and then {now_held}.")
    empty_in_turn(faults, faults.others([restored, *forgetful, *now_held]) + forgetful)
    cluster.kill([restored])
    cluster.wipe(restored)
    backup.rename(cluster.data(restored))
    cluster.start([restored])
    time.sleep(2 * STALL)  # for an old configuration to come to life, if it can
    leaders = [lane["lane"] for node in cluster.names for lane in cluster.status(node).get("lanes", []) if lane["leads"]]
    faults.saw("outlives a restore", sorted(leaders) == sorted(cluster.names), ["each lane has one leader", sorted(leaders)])
    all_serve(faults, "outlives a restore", cluster.names, [away, restored])


def garble(faults, folder, pattern, noise):
    """Fills the files that match with new noise, unless they hold some of the old `noise`. Returns the hashes of both."""
    matching = {str(file.relative_to(folder)) for file in folder.glob(pattern) if file.is_file() and file.stat().st_size}
    chosen = [name for name, digest in contents(folder).items() if name in matching and digest not in noise]
    for name in chosen:
        (folder / name).write_bytes(faults.random.randbytes((folder / name).stat().st_size))
    return noise | {digest for name, digest in contents(folder).items() if name in chosen}


def unreadable_logs(faults, pattern):
    """After a power cut no node can read these files, on two starts in a row. Then the good disks are found again.

    A node may refuse to start, and must then change nothing. Or it may set the files aside, and must then keep them.
    """
    cluster, names, good = faults.cluster, faults.cluster.names, faults.cluster.folder.parent / "good-disks"
    key, window = faults.save(names)
    faults.shows(names, (key, window), is_final)
    faults.power_cut()
    for node in names:
        shutil.copytree(cluster.data(node), good / node)
    noise = {node: set() for node in names}
    for _ in range(2):
        for node in names:
            noise[node] = garble(faults, cluster.data(node), pattern, noise[node])
            if not noise[node]:
                raise Trouble(f"{node} has no file like {pattern}, so this fault tests nothing.")
        before = {node: contents(cluster.data(node)) for node in names}
        with contextlib.ExitStack() as stack:
            processes = {node: stack.enter_context(cluster.by_hand(node)) for node in names}
            web.eventually(lambda: all(processes[node].poll() is not None or cluster.status(node) for node in names), 3 * PATIENCE)
            time.sleep(STALL)
            if running := [node for node in names if processes[node].poll() is None]:
                faults.stalls("is no new lane", running, saving=False)
            for node in running:
                faults.client.result(node, key, window)
                faults.saw("is no new lane", not cluster.status(node).get("whole"), [node, "calls itself whole"])
            refused = {node: processes[node].poll() for node in names if node not in running}
        for node in names:
            after = contents(cluster.data(node))
            faults.saw("keeps unreadable data", noise[node] <= set(after.values()), [node, "has lost files", sorted(after)[:40]])
            if node in refused:
                faults.saw("keeps unreadable data", refused[node] == 78 and after == before[node],
                           [node, "exited with", refused[node], "and changed", sorted(dict(after.items() ^ before[node].items()))])
        faults.saw("is no new lane", cluster.command("audit").returncode != 0, "the audit passes")
    for node in names:
        cluster.wipe(node)
        (good / node).rename(cluster.data(node))
    cluster.must_recover("moved", *names)  # they are copies, but nothing was saved since
    cluster.start(names)
    all_serve(faults, "reads its logs again", names, pattern)


def keep_on_one_node(faults):
    """One node is started with a short `keep` in its file, and then without. The others then lose their disks in turn."""
    cluster, client, (node,) = faults.cluster, faults.client, faults.one()
    window, config = faults.rules.start(faults.born), cluster.folder / "short-keep.toml"
    config.write_text((cluster.folder / "cluster.toml").read_text().replace('keep = "0"', f'keep = "{SHORT_KEEP}"'))

    def has_history(when):
        for each in cluster.names:
            for key in KEYS[:16]:
                reply = client.result(each, key, window, local="true", timeout=PATIENCE)
                faults.saw("has its history back", reply.status == 200 and is_final(reply.body), [when, each, reply.body])

    web.sleep_until(faults.born + LONG_ABSENCE * SECOND)
    cluster.kill([node])
    with cluster.by_hand(node, config) as process:
        web.eventually(lambda: process.poll() is not None, 4 * PATIENCE)
        faults.saw("refuses a keep of its own", process.poll() == 78, [node, "exited with", process.poll()])
    cluster.start([node])
    faults.all_whole()
    has_history("with keep = 0 again")
    for other in faults.others([node]):
        empty_in_turn(faults, [other])
        has_history(f"after {other} lost its disk")
