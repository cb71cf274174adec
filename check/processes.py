"""Faults in which the way that a process ends matters: a planned stop, and a machine that is replaced while it hangs."""
import contextlib
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import web
from cluster import Trouble
from faults import PATIENCE
from web import now

SENDERS = 4  # for each node that is stopped, so that some receipt is always owed


def exit_code(process):
    """None if it is still running after a long wait."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(PATIENCE)


def terminate(faults, choose):
    """SIGTERM, while patient producers have calls open and a subscriber is listening."""
    cluster, client, victims, done = faults.cluster, faults.client, choose(faults), threading.Event()

    def send(node):
        while not done.is_set():
            event = {"id": f"handover{next(faults.probes)}", "key": "handover", "kind": "authorization", "amount": 1, "sent": now()}
            if client.post(node, [event], timeout=PATIENCE, handover=True)[0]["status"] != "saved":
                time.sleep(0.05)

    def listen(node):
        return next((data for _, data in web.stream(cluster.urls[node], web.path("results", key="idle"), timeout=PATIENCE) if data), None)

    def stop(process):
        began = now()
        process.terminate()
        return exit_code(process), now() - began

    cluster.kill(victims)
    with ThreadPoolExecutor((SENDERS + 2) * len(victims)) as pool, contextlib.ExitStack() as stack:
        processes = [stack.enter_context(cluster.by_hand(node)) for node in victims]
        stack.callback(done.set)
        cluster.await_ready()
        faults.settle()
        senders = [pool.submit(send, node) for node in victims * SENDERS]
        streams = [pool.submit(listen, node) for node in victims]
        time.sleep(2)
        for node, (code, took), stream in zip(victims, pool.map(stop, processes), streams):
            client.note("terminated", node=node, code=code, took=took, stream_ended_with=None if code is None else stream.result())
    for sender in senders:
        sender.result()
    faults.goes_on(victims)
    cluster.start(victims)


def replace(faults, far_side):
    """A machine hangs, another takes its name with an empty disk, and then the first wakes.

    With `far_side`, it wakes where it can reach only one holder of its lane, which has been cut off for a while.
    """
    cluster, client, (node,) = faults.cluster, faults.client, faults.one()
    far, old_disk, old = faults.random.choice([n for n in faults.holders()[node] if n != node]), cluster.folder.parent / "hung-disk", f"{node} (old)"
    cluster.kill([node])
    cluster.data(node).rename(old_disk)
    config, client.urls[old] = cluster.elsewhere(node, old_disk)

    def try_old(window):
        event = {"id": f"late{next(faults.probes)}", "key": "late", "kind": "authorization", "amount": 1, "sent": now()}
        client.post(old, [event], timeout=PATIENCE, replaced=True)
        client.result(old, "late", window, timeout=PATIENCE)

    with ThreadPoolExecutor() as pool, cluster.by_hand(node, config) as hung:
        if not web.eventually(lambda: web.call(client.urls[old], "/readyz").status == 200 and faults.probe([old])[1]["status"] == "saved", 3 * PATIENCE):
            raise Trouble(f"{node} did not become ready at a new address.")
        hung.send_signal(signal.SIGSTOP)
        faults.goes_on([node])
        cluster.start([node])
        faults.serves("takes the name", node, far_side)
        faults.all_whole()
        if far_side:
            faults.control(cluster.names, "cut", nodes=[far])
        saved = list(filter(None, (faults.save(faults.others([far])) for _ in range(8))))
        for key, window in saved:
            client.result(node, key, window, wait="20s", timeout=PATIENCE)
        with faults.paused(faults.others([far]) if far_side else []):
            faults.control([far], "cut", nodes=[])
            calls = [pool.submit(try_old, saved[0][1]) for _ in range(SENDERS)]  # these wait in its socket
            time.sleep(0.5)
            hung.send_signal(signal.SIGCONT)
            deadline = now() + PATIENCE * web.SECOND
            while hung.poll() is None and now() < deadline:
                try_old(saved[0][1])
                for key, window in saved:
                    client.result(old, key, window, timeout=1)
                time.sleep(0.05)
            client.note("woke", node=node, code=hung.poll())
            time.sleep(3)
            for key, window in saved:
                client.result(far, key, window, local="true")
        faults.control(cluster.names, "cut", nodes=[])
    for call in calls:
        call.result()
    shutil.rmtree(old_disk)
    faults.serves("takes the name", node, "after the old process woke")
