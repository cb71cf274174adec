"""Runs the load through the faults, and leaves all that was seen in one history file."""
import itertools
import json
import multiprocessing
import random
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import catalogue
import files
import flood
import load
import web
from client import Client
from cluster import Trouble, read_ndjson
from faults import Faults
from rules import Rules

SWEEPERS = 16  # with --wan, one reader would take longer than the faults did


def record(cluster, folder, seed, rate, flood_rate, faults, linger):
    rules, pick = Rules(cluster.settings), random.Random(seed)
    plan = SimpleNamespace(cluster_folder=cluster.folder, founders=cluster.names, settings=cluster.settings, folder=folder, seed=seed, rate=rate,
                           first_window=rules.start(web.now() - web.SECOND),
                           stop=multiprocessing.Event(), give_up=multiprocessing.Event())
    processes = {name: multiprocessing.Process(target=load.play, args=(plan, name, roles))
                 for name, roles in load.processes(cluster.names, flood_rate).items()}
    for process in processes.values():
        process.start()
    client = Client(cluster.folder, folder / "main.part")
    client.note("cluster", names=cluster.names, settings=cluster.settings, seed=seed, first_window=plan.first_window, faults=faults)
    injector = Faults(cluster, client, pick, linger)
    try:
        time.sleep(4 + linger)
        for name in pick.sample(faults, len(faults)):
            print(f"  {time.strftime('%T')} {name}", flush=True)
            injector.run(name, *catalogue.FAULTS[name])
            time.sleep(0.5 + linger)
        plan.stop.set()
        for name in processes.keys() - {"s"}:
            processes[name].join()
        injector.settle()
        sweep(client, rules, pick, plan.first_window, end(client, rules))
        processes["s"].join(60)
        files.note_keepers(injector)
    except Trouble as trouble:
        client.note("trouble", detail=str(trouble))
    finally:
        plan.stop.set()
        plan.give_up.set()
        for process in processes.values():
            process.join()
    cluster.must("down")
    doubts = [line for part in folder.glob("f*.part") for line in read_ndjson(part) if line["type"] == "poured" and not line["saved"]]
    code, said, records, results = cluster.audit(flood.sieve(doubts))
    records, logged = flood.settle(doubts, records)
    for batch in doubts:
        client.note("settled", **{field: batch[field] for field in ("name", "amount", "confirmed", "possible")}, logged=logged[batch["name"]])
    report = cluster.audit_report() if code == 1 or injector.first_loss_at else {}
    client.note("audit", code=code, said=said, report=report, records=records, results=results)
    return merge(folder)


def end(client, rules):
    """Saves one last event, in a window that no other touches, and returns the window before its first."""
    time.sleep((rules.window + rules.max_uncertainty) / web.SECOND)
    event = {"id": "last", "key": load.LAST, "kind": "signal", "sent": web.now()}
    last_window = rules.start(event["sent"] - rules.max_uncertainty // 2) - rules.window
    client.note("end", last_window=last_window)
    if not web.eventually(lambda: client.post(client.names[0], [event])[0]["status"] == "saved"):
        raise Trouble("The mended cluster saves nothing.")
    return last_window


def sweep(client, rules, pick, first_window, last_window):
    """Reads the whole past from the mended cluster. Now every answer must come, and none be provisional."""
    settled = {"wait": "60s", "timeout": 70, "settled": True}
    windows, nodes = range(first_window, last_window + 1, rules.window), itertools.cycle(client.names)

    def read(window, key):
        if client.window(next(nodes), window, **settled).status != 200:
            raise Trouble(f"The mended cluster has no answer for window {window}.")
        for node in client.names:
            client.result(node, key, window, local="true", **settled)
        client.pairs(nodes, load.EDGE, window, 7)

    keys = [pick.choice([load.EDGE, *load.KEYS]) for _ in windows]
    read(windows[-1], keys[-1])  # once the last is final, all are
    with ThreadPoolExecutor(SWEEPERS) as pool:
        list(pool.map(read, windows[:-1], keys))
    posts = [line for line in read_ndjson(client.file.name.replace("main.part", "q.part")) if line["type"] == "post"]
    saved = [event for post in posts if post["status"] == 200 for event in post["events"] if "sent" in event]

    def look_up(event):
        client.event(next(nodes), event, **{**settled, "wait": "5s"})  # all is final by now, and a lost event takes the whole wait
        if event["kind"] == "authorization":
            client.pairs(nodes, event["key"], rules.start(event["sent"]), 5, authorization=event["id"])

    with ThreadPoolExecutor(SWEEPERS) as pool:
        list(pool.map(look_up, pick.sample(saved, min(len(saved), 100))))


def merge(folder):
    parts = sorted(folder.glob("*.part"))
    history = sorted((line for part in parts for line in read_ndjson(part)), key=lambda line: line["at"])
    with open(folder / "history.ndjson", "w") as out:
        out.writelines(json.dumps(line, separators=(",", ":")) + "\n" for line in history)
    for part in parts:
        part.unlink()
    return history
