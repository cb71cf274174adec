"""Owners that catch up: from a snapshot, under a hold, and when no running node has the entries that they need."""
import re
import shutil
import time

import files
import gone
import web
from cluster import Trouble
from faults import DISKS, PATIENCE
from load import KEYS
from rules import is_final
from web import SECOND, now

BACKLOG = 15  # seconds that relays keep; an owner that is further behind takes a snapshot
IN_SOCKETS = 10  # seconds for which relays may go on sending to a paused owner, which reads all that when it wakes
HOLD = web.path("holds", "restart")
UNAVAILABLE = "tidemark_lane_entries_unavailable"


def computed_keys(faults, node):
    window = faults.rules.start(now())
    return [key for key in KEYS if faults.cluster.call(node, web.path("windows", window, "keys", key, local="true")).status == 200]


def snapshots(faults, node):
    return faults.cluster.metric(node, "^tidemark_snapshots_installed_total")


def save_copies(faults, what, node, keys, name, **fields):
    """Saves an event of this name for each key, and returns the last of their windows. Each attempt has a new `sent`, so one in doubt is one more repeat."""
    def attempt():
        sent = {} if "earliest" in fields else {"sent": now()}
        events = [{"id": name, "key": key, "kind": "authorization", **sent, **fields} for key in keys]
        receipts = faults.client.post(node, events)
        return all(receipt["status"] == "saved" for receipt in receipts) and max(receipt["window"] for receipt in receipts)

    window = web.eventually(attempt, PATIENCE)
    faults.saw(what, window, [node, "saves", name])
    return window


def ask_itself(faults, node, keys, windows, **marks):
    for window in filter(None, windows):
        for key in keys:
            faults.client.result(node, key, window, wait=f"{PATIENCE}s", local="true", timeout=2 * PATIENCE, **marks)


def repeat_after_snapshot(faults):
    """An owner misses some events, first by losing its disk and then in a long pause. It catches up, and they are sent again with another amount.

    The repeat has a later `sent` and a later stamp, so an owner that lacks the first copy would count it in a later window.
    """
    cluster, (node,) = faults.cluster, faults.one()
    faults.settle()
    keys, other = computed_keys(faults, node)[:8], faults.random.choice(faults.others([node]))

    def check(name, first, installed):
        faults.serves("starts from a snapshot", node, name)
        faults.saw("starts from a snapshot", web.eventually(lambda: snapshots(faults, node) > installed, PATIENCE), [node, name, installed])
        again = save_copies(faults, "starts from a snapshot", other, keys, name, amount=70_000)
        faults.saw("starts from a snapshot", first and again and first < again < first + 2 * faults.rules.horizon, ["a repeat", first, again])
        ask_itself(faults, node, keys, [again], caught_up=True)
        faults.all_whole()
        ask_itself(faults, node, keys, [first], caught_up=True)

    cluster.kill([node])
    faults.wipe(node)
    first = save_copies(faults, "starts from a snapshot", other, keys, name := f"wiped{next(faults.probes)}", amount=1)
    time.sleep(2 * faults.rules.window / SECOND)
    cluster.start([node])
    check(name, first, 0)
    # After the shorter pause it may catch up either way, and must give the same finals.
    for seconds, installed in ((IN_SOCKETS + BACKLOG, snapshots(faults, node)), (BACKLOG, -1)):
        with faults.paused([node]):
            time.sleep(5)
            first = save_copies(faults, "starts from a snapshot", other, keys, name := f"paused{next(faults.probes)}", amount=1)
            time.sleep(seconds)
        check(name, first, installed)


def restart_under_a_hold(faults):
    """One node's frontier is held half a horizon back, for as long as another needs to restart with each kind of disk.

    Events are then saved at the hold's edge, far behind all else that the restarted node has seen, and it must count them.
    """
    cluster, (held, node) = faults.cluster, faults.random.sample(faults.cluster.names, 2)
    faults.settle()
    keys, began, edges = computed_keys(faults, node)[:8], now(), []

    def hold():
        edges.append(max(began + SECOND, now() - faults.rules.horizon // 2))
        reply = faults.client.call("hold", held, HOLD, "PUT", {"from": edges[-1]}, timeout=PATIENCE)
        faults.saw("ready under a hold", reply.status in (200, 204), [held, reply.status, reply.body])
        time.sleep(0.5)

    while now() < began + faults.rules.horizon // 2:
        hold()
    windows = []
    for disk in DISKS:
        faults.restart(node, disk)
        ready = web.eventually(lambda: hold() or cluster.status(node).get("ready"), PATIENCE)
        status = cluster.status(node)
        faults.saw("ready under a hold", ready and status["frontier"] <= edges[-1], [node, disk, edges[-1], status])
        windows.append(save_copies(faults, "ready under a hold", held, keys, f"held{next(faults.probes)}", amount=1, earliest=edges[-1], latest=edges[-1]))
        web.eventually(lambda: hold() or not cluster.unwhole(), 3 * PATIENCE)
    web.eventually(lambda: faults.client.call("hold", held, HOLD, "DELETE", timeout=PATIENCE).status in (200, 204))
    ask_itself(faults, node, keys, windows, under_hold=True)


def wait_for_entries(faults):
    """A lane's holders die in turn, with the only copies of its past. The others lose all that they have computed, and must replay that past.

    The cluster has a short horizon, so that stand-ins copy little more than the last 30 s. One that is also a relay may copy it all,
    so each chunk that could have the event is taken from the others too.
    """
    home, dead = faults.random.choice(list(gone.dispensable_holders(faults).items()))
    cluster, rest = faults.cluster, faults.others(dead)
    if not (saved := faults.save([home])):
        raise Trouble(f"{home} saves nothing, so its lane has no past to lose.")
    time.sleep(30 + 5 * faults.rules.horizon / SECOND + gone.BEYOND_RECENT)
    gone.kill_in_turn(faults, dead)
    faults.power_cut()
    for node in rest:
        for folder in (*cluster.data(node).glob("history/archive-*"), cluster.data(node) / "progress"):
            shutil.rmtree(folder)
        for chunk in files.closed(cluster, node, f"lane-{cluster.names.index(home)}"):
            if int(chunk.stem.split("_")[2]) < saved[1] + 2 * faults.rules.window:
                faults.client.note("taken", node=node, chunk=chunk.name)
                chunk.unlink()
    cluster.start(rest)
    web.eventually(lambda: all(map(cluster.status, rest)), 3 * PATIENCE)

    def complaint(node):
        found = re.search(rf"of {re.escape(home)}'s lane.*?no running node has\. Start one of \[(.*?)\]", str(cluster.call(node, "/readyz").body))
        return found and found[1].split(", ")

    def alarmed(node):
        return cluster.metric(node, rf'^{UNAVAILABLE}{{.*lane="{home}"') > 0

    for node in web.eventually(lambda: cluster.holders(rest).get(home), PATIENCE) or rest:
        named = web.eventually(lambda: complaint(node), 2 * PATIENCE)
        faults.saw("names what finals wait for", named and set(named) <= set(dead), [node, home, dead, cluster.call(node, "/readyz").body])
        faults.saw("names what finals wait for", alarmed(node) and not cluster.status(node)["ready"], [node, "raises the alert, and is not ready"])
    said = cluster.command("status").stdout
    faults.saw("names what finals wait for", re.search(rf"of {re.escape(home)}'s lane", " ".join(said.split())), said[-900:])
    reply = faults.client.result(rest[0], *saved, wait="2s", timeout=PATIENCE)
    faults.saw("names what finals wait for", reply.status != 200 or reply.body["totals"]["status"] != "final", ["a final without its events", reply.body])
    cluster.start(dead)
    faults.saw("has the entries again", cluster.await_ready() and faults.shows(rest, saved, is_final), saved)
    faults.saw("has the entries again", web.eventually(lambda: not any(map(alarmed, cluster.names)), PATIENCE), "The alert ends.")
