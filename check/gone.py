"""What `members remove --gone` must refuse, and the stalls that an operator must be able to end with it."""
import itertools
import re
import signal
import subprocess
import time
from datetime import datetime

import members
import web
from cluster import Trouble, piped, tidemark
from faults import PATIENCE, STALL
from rules import is_named

LONGEST = 3 * PATIENCE  # seconds for one command
BETWEEN_LOSSES = 2  # seconds; long enough for the third holder to have all that was saved, and too short for a stand-in to be called
RECENT = 109  # seconds of a lane's past that stand-ins copy at once with the default settings, by docs/internals/storage.md
BEYOND_RECENT = 45  # seconds; that span ends at the stored windows, which lag, and stand-ins round it up to whole files
ON_THE_EDGE = 120  # seconds; stand-ins may or may not have copied an event of this age
MARGIN = 5  # seconds; how far a frontier lags, and a stamp, its pairs and a clock's error reach, in whole windows
TIME = r"\d{4}-\d\d-\d\dT[\d:.]+Z"


def finish(process):
    """(the command's exit code, or None if it had to be ended; all that it said)"""
    try:
        said = process.communicate(timeout=LONGEST)
    except subprocess.TimeoutExpired:
        process.kill()
        return None, "".join(process.communicate())
    return process.returncode, "".join(said)


def declare(faults, nodes, accepts_loss=False):
    if accepts_loss:
        done = faults.cluster.recover("lost", *nodes, timeout=LONGEST)
        return done.returncode, done.stdout + done.stderr
    return finish(faults.cluster.begin("members remove", "--gone", *nodes))


def all_serve(faults, what, nodes, detail):
    """Ends the trial at the first node that does not, since each of the others would take as long to say the same."""
    for node in nodes:
        if not faults.serves(what, node, detail):
            raise Trouble(f"{node} does not serve after '{faults.name}'.")


def none_removed(faults, before):
    faults.all_whole()
    faults.settle()
    members.agree(faults, before, [node["name"] for node in before])


def healthy(faults):
    """The operator names a running node by mistake: alone, in `recover lost`, and beside one that is really down."""
    cluster, before = faults.cluster, faults.cluster.nodes()
    well, down = faults.random.sample(cluster.names, 2)

    def refuses(nodes, accepts_loss=False):
        code, said = declare(faults, nodes, accepts_loss)
        faults.saw("refuses --gone", code == 1 and well in said, [nodes, accepts_loss, code, said[-600:]])
        if code == 0:
            raise Trouble(f"{well} was declared gone while it ran.")

    refuses([well])
    refuses([well], accepts_loss=True)
    cluster.kill([down])
    refuses([down, well])
    cluster.start([down])
    all_serve(faults, "refuses --gone", [down, well], "is still a member")
    faults.restart(well, "its own")
    all_serve(faults, "refuses --gone", [well], "may still use its disk")
    none_removed(faults, before)


def await_stand_ins(faults, away):
    def replaced():
        holders = faults.cluster.holders(faults.others(away))
        return all(home in holders and not set(away) & set(holders[home]) for home in faults.cluster.names)
    if not web.eventually(replaced, PATIENCE):
        raise Trouble(f"{away} were not replaced in their lanes.")
    time.sleep(STALL / 2)


def kill_in_turn(faults, victims, away=()):
    """Each is replaced in its lanes before the next dies. Some other nodes may be `away` already."""
    for at, victim in enumerate(victims):
        faults.cluster.kill([victim])
        await_stand_ins(faults, [*away, *victims[: at + 1]])


def dispensable_holders(faults):
    """{a lane's home: its holders}, for the lanes without whose holders most regions still have a node."""
    regions = faults.cluster.regions().values()
    return {home: holders for home, holders in faults.holders().items() if 2 * sum(set(nodes) <= set(holders) for nodes in regions) < len(regions)}


def beside_a_cut_node(faults):
    """A holder is cut off, and the other two die in turn and are truly gone. The lane runs on stand-ins, but the first does not know it.

    The operator reaches that node too. The command may refuse while the cut lasts, but the node must not take the lane back to its own past.
    """
    cluster, before = faults.cluster, faults.cluster.nodes()
    cut, *victims = faults.random.sample(faults.random.choice(list(dispensable_holders(faults).values())), 3)
    rest = faults.others(victims)
    faults.control(cluster.names, "cut", nodes=[cut])
    await_stand_ins(faults, [cut])
    kill_in_turn(faults, victims, [cut])
    for node in victims:
        cluster.wipe(node)
    command = cluster.begin("members remove", "--gone", *victims)
    time.sleep(2 * STALL)
    faults.control(rest, "cut", nodes=[])
    code, said = finish(command)
    if code == 1:
        all_serve(faults, "loses nothing by a stale node", [cut], said[-600:])
        time.sleep(STALL)
        code, said = declare(faults, victims)
    faults.saw("loses nothing by a stale node", code == 0, [cut, victims, code, said[-600:]])
    if code != 0:
        raise Trouble(f"--gone {victims} ended with {code}.")
    all_serve(faults, "loses nothing by a stale node", rest, [cut, victims])
    faults.all_whole()
    time.sleep(STALL)  # the node that was cut off takes its partitions back, and only then is the new placement noted
    members.agree(faults, before, rest)


def names_as_at_risk(said, home, window, length):
    """Whether a refusal names some time of that window in the lane of `home`."""
    def micros(text, otherwise):
        return datetime.strptime(text[:19] + "Z", "%Y-%m-%dT%H:%M:%S%z").timestamp() * web.SECOND if text else otherwise

    spans = re.findall(rf"the lane of {re.escape(home)}, from (?:its beginning|({TIME})) (?:on|until ({TIME}))", said)
    return any((start or end) and micros(start, 0) < window + length and window <= micros(end, window) for start, end in spans)


def note_incomplete(faults, what, failed_at, accepted_at):
    """Only the windows from the failure until two horizons after the command may have become incomplete."""
    spans, rules = faults.cluster.incomplete(), faults.rules
    first = (faults.first_loss_at or failed_at) - MARGIN * web.SECOND
    last = web.now() + 2 * rules.horizon + MARGIN * web.SECOND
    faults.saw(what, all(first <= span["from"] and span["until"] <= last for span in spans), ["incomplete only near the loss", first, last, spans])
    faults.first_loss_at = faults.first_loss_at or failed_at
    faults.client.note("given up", spans=spans, began=accepted_at, near_from=failed_at - MARGIN * web.SECOND)
    faults.cluster.outlast_incomplete()


def is_logged(faults, nodes, key):
    """Whether these nodes' folders have an event of that key, whatever else they lack."""
    with piped(["grep", f'"{key}"'], found := faults.cluster.folder / "found.ndjson") as records:
        tidemark("audit", "--data", *map(faults.cluster.data, nodes), "--records", records)
    return bool(found.read_text())


def only_copies(faults):
    """All three holders of a lane die in turn. Their stand-ins run it, but have not copied its past."""
    cluster, (home,) = faults.cluster, faults.one()
    victims = faults.holders()[home]
    if not (saved := faults.save([home])):
        raise Trouble(f"{home} saves nothing, so its lane has no past to lose.")
    aged = web.now() + (RECENT + BEYOND_RECENT) * web.SECOND  # from this event on, since the home may have just been added
    web.sleep_until(aged - ON_THE_EDGE * web.SECOND)
    later = faults.save([home])
    web.sleep_until(aged)
    kill_in_turn(faults, victims)
    code, said = declare(faults, victims)
    faults.saw("guards history", code == 1 and names_as_at_risk(said, home, saved[1], faults.rules.window), [home, saved, victims, code, said[-600:]])
    if code != 1:
        raise Trouble(f"{victims} were declared gone with the only copies of a lane's past.")
    faults.saw("guards history", later and (names_as_at_risk(said, home, later[1], faults.rules.window) or is_logged(faults, faults.others(victims), later[0])),
               [home, later, "is neither named nor on another disk", said[-600:]])
    cluster.start(victims)
    all_serve(faults, "guards history", victims, "is still a member")


def half_of_the_regions(faults):
    """They die in turn, and then the rest have a power cut. Some holder of each lane survives, so nothing need be lost."""
    cluster, before, lanes, regions = faults.cluster, faults.cluster.nodes(), faults.holders().values(), faults.cluster.regions().values()
    halves = [sum(half, []) for half in itertools.combinations(regions, len(regions) // 2)]
    victims = faults.random.choice([half for half in halves if not any(set(holders) <= set(half) for holders in lanes)])
    rest, failed_at = faults.others(victims), web.now()
    kill_in_turn(faults, victims)
    faults.power_cut()
    for node in victims:
        cluster.wipe(node)
    cluster.start(rest)
    web.eventually(lambda: all(map(cluster.status, rest)), 3 * PATIENCE)
    code, said = declare(faults, victims)
    accepted_at = web.now() if code == 1 and "recover lost" in said else None
    if accepted_at:
        code, said = declare(faults, victims, accepts_loss=True)
    faults.saw("outlives half", code == 0, [victims, code, said[-600:]])
    if code != 0:
        raise Trouble(f"--gone {victims} ended with {code}.")
    if accepted_at:
        note_incomplete(faults, "outlives half", failed_at, accepted_at)
    members.agree(faults, before, rest)
    all_serve(faults, "outlives half", rest, victims)
    members.top_up(faults)


def one_of_three(faults):
    """After a power cut one of three machines is missing. Plain --gone lets two go on, until a new machine takes its name."""
    cluster, before, missing = faults.cluster, faults.cluster.nodes(), faults.one()
    rest = faults.others(missing)
    faults.power_cut()
    cluster.wipe(*missing)
    cluster.start(rest)
    faults.stalls("gone", rest, saving=False)
    code, said = declare(faults, missing)
    faults.saw("gone", code == 0, [missing, code, said[-600:]])
    all_serve(faults, "gone", rest, said[-600:])
    faults.restart(rest[0], "its own")
    all_serve(faults, "gone", rest, "no start waits for a node that is gone")
    cluster.start(missing)
    all_serve(faults, "gone", missing, "a new machine has its name")
    none_removed(faults, before)


def accept_loss(faults, machines_first):
    """Two holders of a lane lose their disks, and are replaced by empty machines, before or after the operator accepts the loss.

    The second dies a little after the first. So the third has every saved event, and each must be in every answer as ever.
    But the cluster can't know that, so it must call the time without a majority incomplete.
    """
    cluster, before = faults.cluster, faults.cluster.nodes()
    names, victims = cluster.names, faults.random.sample(faults.holders()[faults.one()[0]], 2)
    saving, failed_at = len(names) > faults.rules.holders, web.now()
    cluster.signal(victims[:1], signal.SIGKILL)
    time.sleep(BETWEEN_LOSSES)
    cluster.signal(victims[1:], signal.SIGKILL)
    cluster.kill(victims)
    for node in victims:
        cluster.wipe(node)
    if machines_first:
        cluster.start(victims)
    running = names if machines_first else faults.others(victims)
    web.eventually(lambda: all(map(cluster.status, running)), 3 * PATIENCE)
    code, said = declare(faults, victims)
    faults.saw("waits to be forced", code == 1 and "recover lost" in said, [victims, code, said[-600:]])
    faults.stalls("waits to be forced", running, saving)
    accepted = web.now()
    command = cluster.begin_recovery("lost", *victims)
    if not machines_first:
        faults.stalls("waits to be forced", running, saving)
        cluster.start(victims)
    code, said = finish(command)
    faults.saw("forced", code == 0, [victims, code, said[-600:]])
    faults.saw("forced", cluster.names == names, ["the empty machines stay members", cluster.names])
    note_incomplete(faults, "forced", failed_at, accepted)
    second_lost = faults.rules.start(failed_at + BETWEEN_LOSSES * web.SECOND) + faults.rules.window
    faults.saw("forced", is_named(cluster.incomplete(), second_lost, "totals"), ["it must be incomplete", second_lost])
    all_serve(faults, "forced", cluster.names, said[-600:])
    none_removed(faults, before)
