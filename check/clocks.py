"""Faults of several clocks at once: lies that are too small to be seen, and jumps that are too large to be believed."""
import time

import web
from cluster import Trouble
from faults import PATIENCE
from rules import is_final
from web import MS, SECOND, now

YEAR_MS = 365 * 86_400_000
LIE_MS = 15  # inside every honest interval, and more than a call takes
REMEMBERED = 5 + 2  # seconds for which a witness's reading counts, and some slack


def error(cluster, node):
    """How far the middle of the node's own interval is from the true time, from the quickest of several calls."""
    def sample():
        began, clock, ended = now(), cluster.status(node)["clock"], now()
        return ended - began, (clock["earliest"] + clock["latest"] - began - ended) // 2
    return min(sample() for _ in range(20))[1]


def lie(faults, extra):
    """`clock_faults` + `extra` clocks claim to be within 1 ms, and agree on a time that is a little ahead; then a little behind.

    Among 2 `clock_faults` + 2 nodes, each has all of them as witnesses. The honest clocks are first set right, with bounds
    of 40 to 100 ms: many have the true time at an edge of their intervals, which would rule the lie out.
    """
    cluster, client = faults.cluster, faults.client
    liars = faults.random.sample(cluster.names, faults.rules.clock_faults(len(faults.region())) + extra)
    for node in faults.others(liars):
        faults.control([node], "clock", widen_ms=200)
        faults.control([node], "clock", jump_ms=-round(error(cluster, node) / MS))
        faults.control([node], "clock", widen_ms=faults.random.randint(40, 100))
    for wrong_by in (LIE_MS, -LIE_MS):
        began = now()
        for node in liars:
            faults.control([node], "clock", jump_ms=wrong_by - round(error(cluster, node) / MS), widen_ms=1)
        lying_since, errors = now(), [error(cluster, node) for node in liars]
        if any(abs(each - wrong_by * MS) > 5 * MS for each in errors):
            raise Trouble(f"{liars} should be {wrong_by} ms wrong, but are {errors} us.")
        while now() < lying_since + 8 * SECOND:
            for node in faults.others(liars):
                client.call("status", node, "/v1/status", among_liars="many" if extra else "few")
            time.sleep(0.05)
        faults.goes_on(liars)
        faults.control(liars, "clock", reset=True)
        time.sleep(REMEMBERED)
        client.note("bad clock", nodes=liars, began=began)
        client.note("lie", nodes=liars, began=began, too_many=extra > 0, wrong_by=wrong_by)
    faults.control(cluster.names, "clock", reset=True)


def jump_most(faults, years):
    """Most regions' clocks jump by a year, and stay there for 30 s. One node restarts meanwhile, and its clock jumps again."""
    cluster, client, began = faults.cluster, faults.client, now()
    regions = list(cluster.regions().values())
    jumped = [node for nodes in faults.random.sample(regions, len(regions) // 2 + 1) for node in nodes]
    faults.control(jumped, "clock", jump_ms=years * YEAR_MS)

    def disbelieves():
        faults.refuses(cluster.names, "clock-untrusted")
        window = faults.rules.start(now())
        for node in cluster.names:
            faults.saw("finals outlive a jump", faults.shows([node], ("idle", window), is_final), node)
            client.note("jump shown", node=node, micros=cluster.status(node).get("clock_jump"), wanted=years * YEAR_MS * MS)

    disbelieves()
    faults.restart(jumped[0], "its own")
    web.eventually(lambda: cluster.call(jumped[0], "/v1/faults/clock", "POST", {"jump_ms": years * YEAR_MS}).status == 204, PATIENCE)
    web.sleep_until(began + 30 * SECOND)
    disbelieves()
    faults.control(jumped, "clock", reset=True)
    faults.goes_on([])
    cluster.await_ready()
    client.note("bad clock", nodes=cluster.names, began=began)
