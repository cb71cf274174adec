"""The stories of upgrade.py in which a cluster has TLS, load, views, a cold store, a hold and subscribers."""

import json
import shutil
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

from machines import Machines, Producer, Subscriber, await_that, send
from record_release import SECOND, Json, json_lines, now

HORIZON_SECONDS = 60
VIEWS = ["spend", "regraded", "regrouped", "cut_short"]


def expect(promise: str, is_kept: bool, seen: object = "") -> None:
    print(f"{'ok    ' if is_kept else 'BROKEN'} {promise}", flush=True)
    if not is_kept:
        sys.exit(str(seen))


def has_all_of(new: Any, old: Any) -> bool:
    """A later release may add members to an object."""
    if isinstance(old, dict) and isinstance(new, dict):
        return all(name in new and has_all_of(new[name], value) for name, value in old.items())
    if isinstance(old, list) and isinstance(new, list):
        return len(new) == len(old) and all(map(has_all_of, new, old))
    return bool(new == old)


def expect_same(promise: str, new: list[Any], old: list[Any]) -> None:
    differing = [(one, other) for one, other in zip(new, old, strict=False) if not has_all_of(one, other)]
    expect(f"{promise} ({len(old)})", bool(old) and has_all_of(new, old), (len(new), len(old), differing[:2]))


def view(name: str, by: str, having: str, step: int = 1, size: int = 20) -> str:
    return f"""CREATE OR REPLACE VIEW {name} AS SELECT {by}, SUM(amount) AS total, COUNT(DISTINCT card) AS cards,
      SUM(amount) FILTER (WHERE amount < 0) AS refunded
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '{step}' SECOND, INTERVAL '{size}' SECONDS))
      GROUP BY {by}, window_start, window_end HAVING {having};"""


def sql(cluster: Machines, *statements: str) -> None:
    cluster.run("sql", *cluster.remote, "-", text="\n".join(statements))


def this_window() -> int:
    return now() // SECOND * SECOND


def finals(cluster: Machines, start: int, end: int) -> list[Json]:
    results = [one for window in range(start, end, SECOND) for one in cluster.read(f"/v1/windows/{window}?wait=50s")]
    if any(one["pairs"]["status"] != "final" for one in results):
        sys.exit(f"Some windows before {end} are not final.")
    return in_order(results)


def in_order(results: list[Json]) -> list[Json]:
    return sorted(results, key=lambda one: (one["window"], one["key"]))


def alerts(cluster: Machines, name: str, end: int) -> list[Json]:
    return [one for _, one in cluster.stream(f"/v1/views/{name}/alerts?from=0&to={end}") if one]


def lists(cluster: Machines, results: list[Json]) -> dict[str, list[Any]]:
    """Some lists of the busiest key, each with the page that its cursor leads to."""
    pages = {}
    for window in [one["window"] for one in results if one["key"] == "m1"][::3]:
        for name in ("pairs", "events"):
            path = f"/v1/windows/{window}/keys/m1/{name}?limit=20"
            pages[path] = cluster.read(path)
            if cursor := pages[path][0].pop("next", None):
                pages[f"{path}&cursor={cursor}"] = cluster.read(f"{path}&cursor={cursor}")
                pages[f"{path}&cursor={cursor}"][0].pop("next")
    return pages


def audit(cluster: Machines, name: str, *options: object) -> list[Json]:
    """Returns the results that it has replayed."""
    results = cluster.folder / "results.ndjson"
    done = cluster.run("audit", *options, "--results", results, check=False)
    expect(f"the audit of {name} passes", done.returncode == 0, done.stdout + done.stderr)
    return json_lines(results.read_text())


def upload(cluster: Machines, end: int) -> None:
    def is_stored() -> bool:
        late = [n for n in cluster.urls if (cluster.read("/v1/status", n)[0]["cold"].get("stored_before") or 0) < end]
        for node in late:
            cluster.open("/v1/cold/upload", node, "POST").close()
        return not late

    await_that("the cold store has all", is_stored)


def change_views(cluster: Machines) -> None:
    """Each is changed while it has raised keys."""
    time.sleep(4)
    sql(cluster, view("regraded", "card", "total > 30000"), view("regrouped", "key", "cards > 3"), "DROP VIEW dropped;")
    time.sleep(2)
    sql(cluster, view("cut_short", "key", "total > 20000"))
    time.sleep(4)


def hold_all(cluster: Machines) -> int:
    """Set twice, a hold outlives a restart by a horizon."""
    start = this_window() + 2 * SECOND
    for moved in (start, start + 1):
        for node in cluster.urls:
            cluster.read("/v1/holds/till", node, "PUT", {"from": moved})
        time.sleep(1.5)
    return start + 1


def expect_counted_once(results: list[Json], events: list[Json]) -> None:
    wanted: Counter[tuple[str, str]] = Counter()
    found: Counter[tuple[str, str]] = Counter()
    for event in events:
        wanted[event["key"], "signals" if event["kind"] == "signal" else "count"] += 1
        wanted[event["key"], "sum"] += event.get("amount", 0)
    for result in results:
        found.update({(result["key"], name): result["totals"][name] for name in ("count", "sum", "signals")})
    expect(f"all {len(events)} events count once", found == wanted, (found - wanted, wanted - found))


def in_use(old: Path, new: Path, folder: Path) -> None:
    """A cluster is upgraded while its producer and subscribers run on, gets a gateway, and is restored."""
    has_views = (old / "views").exists()
    store = f"file:{folder}/cold"
    cold = [f"cold={store}", "keep_local=0"] if has_views else []
    cluster = Machines(old, folder, f"horizon={HORIZON_SECONDS}s", *cold)
    try:
        cluster.start()
        if cluster.has("found"):
            cluster.run("found", "--dir", folder)
        cluster.await_all("/readyz")
        if has_views:
            sql(
                cluster,
                "ALTER TABLE events ADD COLUMN card STRING;",
                view("spend", "key", "total > 25000", size=600),
                *(view(name, "card", "total > 12000") for name in ("regraded", "regrouped", "dropped")),
                view("cut_short", "key", "total > 9000", step=3600, size=3600),
            )
        upgrade_under_load(cluster, new, store if has_views else "")
    finally:
        cluster.stop()


def upgrade_under_load(cluster: Machines, new: Path, store: str) -> None:
    folder, views = cluster.folder, VIEWS if store else []
    gave_replaced_views = " 0.2.0" not in cluster.run("--version", check=False).stdout
    start = this_window() + SECOND
    time.sleep(1.2)
    subscriber = Subscriber(cluster, f"/v1/results?from={start}")
    watchers = {name: Subscriber(cluster, f"/v1/views/{name}/alerts?from=0") for name in views[:2]}
    producer = Producer(cluster, has_cards=bool(views))
    if views:
        change_views(cluster)
    else:
        time.sleep(8)
    middle = this_window()
    old_finals = finals(cluster, start, middle)
    old_lists = lists(cluster, old_finals)
    old_alerts = {name: alerts(cluster, name, middle) for name in views}
    checkpoint: list[object] = []
    if store:
        upload(cluster, middle)
        (folder / "checkpoint").write_text(cluster.run("checkpoint", *cluster.remote).stdout)
        checkpoint = ["--checkpoint", folder / "checkpoint"]
    old_audit = [one for one in audit(cluster, "the old release", "--dir", folder) if one["window"] < middle]

    held = hold_all(cluster)
    repeated, stopped = producer.made[-1000:], time.monotonic()
    expect("all nodes exit with 0 on SIGTERM", not any(codes := cluster.stop()), codes)
    cluster.release = new
    cluster.start()
    cluster.await_all("/readyz")
    print(f"       The outage took {time.monotonic() - stopped:.0f} s.")
    late = {"id": "late", "key": "till", "kind": "authorization", "amount": 7, "earliest": held, "latest": held}
    await_that("the held window takes its event", lambda: not send(cluster, [late]), seconds=15)
    await_that("events that were saved before are saved again", lambda: not send(cluster, repeated), seconds=15)
    for node in cluster.urls:
        cluster.read("/v1/holds/till", node, "DELETE")
    cluster.await_all("/wholez")
    if views:
        sql(cluster, view("regraded", "key", "total > 50000"))
    producer.target = cluster.add_gateway()
    cluster.run("configure", *cluster.remote, "keep=30d")
    time.sleep(3)
    producer.finish()
    end = this_window() + 2 * SECOND
    time.sleep(2)

    new_finals = finals(cluster, start, end)
    expect_same("finals and digests are as they were", [f for f in new_finals if f["window"] < middle], old_finals)
    expect_same("so are lists and their cursors", [cluster.read(path) for path in old_lists], list(old_lists.values()))
    expect_counted_once(new_finals, [*producer.made, late])
    await_that("the subscriber has all", lambda: len(subscriber.results) >= len(new_finals), seconds=30)
    expect_same("a subscriber that ran on got each final once", new_finals, in_order(subscriber.results))
    served = {name: alerts(cluster, name, end) for name in views}
    for name, before in old_alerts.items():
        again = [one for one in served[name] if one["window_end"] < middle]
        again = again if gave_replaced_views else again[-len(before) :]
        expect_same(f"the alerts of {name} are as they were", again, before)
    for name, watcher in watchers.items():
        got = [one for one in watcher.results if one["window_end"] < end]
        expect_same(f"a subscriber that ran on got each alert of {name} once", served[name], got)
        (folder / f"{name}.alerts").write_text("".join(json.dumps(one) + "\n" for one in got))
    for one in (subscriber, *watchers.values()):
        one.is_wanted = False
    if views:
        grades = {one["key"][0]: one["grade"] for one in served["spend"]}
        raised = json_lines(cluster.run("views", "raised", "spend", *cluster.remote, "--json").stdout)
        is_listed = {one["key"][0] for one in raised} == {key for key, grade in grades.items() if grade != "none"}
        expect(f"keys that were raised before are listed ({len(raised)})", is_listed, raised)

    logs = [f"--check-alerts={folder}/{name}.alerts" for name in watchers]
    new_audit = audit(cluster, "the folders, with any checkpoint and alerts,", "--dir", folder, *checkpoint, *logs)
    expect_same("it replays what the old one did", [one for one in new_audit if one["window"] < middle], old_audit)
    if store:
        audit(cluster, "the running nodes", *cluster.remote, *checkpoint)
        upload(cluster, end + 2 * SECOND)
        cluster.stop()
        audit(cluster, "the cold store", "--cold", store, *checkpoint)
        shutil.rmtree(folder / "data")
        restore(cluster, store)
        expect_same("a restore gives the finals of both releases", finals(cluster, start, end), new_finals)
        for name in views:
            expect_same(f"and the alerts of {name}", alerts(cluster, name, end), served[name])


def restore(cluster: Machines, store: str) -> None:
    cluster.start()
    words = ["recover", "cold-store", "--cold", store, "--dir", cluster.folder]
    code = json.loads(cluster.run(*words, "--json").stdout)["plans"][0]["code"]
    cluster.run(*words, "--accept", code)
    cluster.await_all("/readyz")

    def identities() -> Any:
        return json.loads(cluster.run("identities", "--cold", store, "--json").stdout)["identities"]

    await_that("the store lists the new identity", lambda: len(identities()) == 2)
    [heir] = [one for one in identities() if one["parent"]]
    cluster.run("identities", "--cold", store, "--end", heir["parent"], "--heir", heir["identity"])


def imported(old: Path, new: Path, folder: Path) -> None:
    """The events of a release whose folders don't open are exported, imported and served."""
    cluster = Machines(old, folder / "old")
    try:
        cluster.start()
        cluster.await_all("/readyz")
        start = this_window()
        producer = Producer(cluster, has_cards=False)
        time.sleep(8)
        producer.finish()
        await_that("repeats are saved", lambda: not send(cluster, producer.made[-500:]))
        end = this_window() + 2 * SECOND
        time.sleep(2)
        old_finals = finals(cluster, start, end)
        cluster.stop()
        records, store = folder / "saved.ndjson", f"file:{folder}/cold"
        audit(cluster, "the old release", "--data", *(folder / "old/data").iterdir(), "--records", records)

        cluster = Machines(new, folder / "new", f"cold={store}")
        cluster.run("import", "--records", records, "--cold", store, "--dir", cluster.folder, "--whole")
        restore(cluster, store)
        new_finals = finals(cluster, start, end - SECOND)
        expect_same("finals and digests are as they were", new_finals, old_finals)
        expect_counted_once(new_finals, producer.made)
        audit(cluster, "the cold store", "--cold", store)
    finally:
        cluster.stop()
