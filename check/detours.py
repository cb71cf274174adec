"""Faults in which only a way round a broken link leads to an answer. They are written for three replicas."""
import time

import web
from faults import PATIENCE, UNTIL_REPLACED
from rules import is_final


def reads_go_round(faults):
    """A node loses its links to two owners of a key, and the third dies. Stand-ins have no old windows, so only a detour leads to one."""
    cluster, client = faults.cluster, faults.client
    faults.settle()
    saved = faults.save(cluster.names)
    faults.shows(cluster.names, saved, is_final)
    time.sleep(3 * faults.rules.horizon / web.SECOND)  # until a snapshot no longer has that window
    dead, *ends = owners = [node for node in cluster.names if client.result(node, *saved, local="true", wait="5s", timeout=PATIENCE).status == 200]
    asker = faults.random.choice(faults.others(owners))
    between = faults.others([asker, *owners])

    def forwarded():
        return sum(cluster.metric(node, "^tidemark_messages_forwarded_total") for node in between)

    before, holders = forwarded(), cluster.holders()
    faults.control(ends, "cut", nodes=[asker])
    time.sleep(UNTIL_REPLACED)
    faults.saw("reads go round", forwarded() > before, "Other nodes pass messages on.")
    faults.saw("reads go round", cluster.holders() == holders, ["Nobody is taken for absent.", asker, ends, holders, cluster.holders()])
    for node in (asker, *ends):
        def silent():
            return [each["name"] for each in cluster.members(node).get("nodes", [{"name": node}]) if not each.get("answered")]
        faults.saw("reads go round", web.eventually(lambda: not silent(), PATIENCE), [node, "hears from all members", silent()])
        moment = web.now()
        faults.saw("reads go round", web.eventually(lambda: (cluster.status(node).get("frontier") or 0) > moment, PATIENCE), [node, "learns the frontier"])
    cluster.kill([dead])
    faults.shows([asker], saved, is_final)
    client.result(asker, *saved, wait="10s", timeout=PATIENCE, detour_to=ends)
    cluster.start([dead])
    faults.control(ends, "cut", nodes=[])


def copies_go_round(faults):
    """A holder that reaches no other holder of a lane loses its disk. It must become whole while the links are still broken."""
    node, *ends = faults.random.sample(faults.holders()[faults.one()[0]], 3)
    faults.control(ends, "cut", nodes=[node])
    faults.restart(node, "an empty")
    faults.serves("copies go round", node, ends)
    faults.saw("copies go round", faults.cluster.await_whole(), [node, ends, faults.cluster.status(node).get("missing")])
    faults.control(ends, "cut", nodes=[])
