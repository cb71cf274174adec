"""A cold store that loses objects, garbles a write, or is not the same on every node."""

import re
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import bucket
import web
from cluster import Cluster, Trouble, tidemark
from contract_cli import exits
from contract_views import Evidence, repeating
from faults import PATIENCE, STALL
from payments import Payments
from visitor import Visitor, same
from web import SECOND, now

QUICK = "window=100ms", "horizon=1s", "partitions=1"  # so that files close, and are due, within seconds
KEEP_LOCAL = 60  # seconds


def write_settings(cluster: Cluster, **settings: str) -> None:
    """Nodes read them when they next start."""
    file = cluster.folder / "cluster.toml"
    for name, value in settings.items():
        text, count = re.subn(rf"(?m)^{name} = .*$", f'{name} = "{value}"', file.read_text())
        if count != 1:
            raise Trouble(f"The cluster file has {count} lines for {name}.")
        file.write_text(text)


def restart_with(cluster: Cluster, **settings: str) -> None:
    cluster.must("down")
    write_settings(cluster, **settings)
    cluster.up()


def start_with_one_astray(cluster: Cluster, astray: str, its_store: str, store: str) -> None:
    for nodes, url in (([astray], its_store), ([node for node in cluster.names if node != astray], store)):
        write_settings(cluster, cold=url)
        cluster.start(nodes)
        if not web.eventually(lambda nodes=nodes: all(map(cluster.status, nodes))):
            raise Trouble(f"{nodes} did not start with {url}.")


def upload_all(cluster: Cluster, until: int) -> None:
    """As cold-store.md says to do before a cluster is stopped for good."""

    def states() -> list[dict[str, int]]:
        return [cluster.status(node).get("cold") or {} for node in cluster.names]

    def stored() -> bool:
        for node in cluster.names:
            cluster.call(node, "/v1/cold/upload", "POST")
        time.sleep(0.5)
        return all((state.get("stored_before") or 0) > until for state in states())

    if not web.eventually(stored, 2 * PATIENCE):
        raise Trouble(f"History up to {until} did not reach the store: {states()}")


def closed_files(cluster: Cluster, node: str, series: str = "*") -> set[Path]:
    while True:
        try:
            return set(cluster.data(node).glob(f"history/{series}/**/*.history"))
        except FileNotFoundError:  # a folder went meanwhile
            continue


@contextmanager
def paying(payments: Payments) -> Iterator[None]:
    def pay() -> None:
        payments.send()
        time.sleep(0.15)

    with repeating(pay):
        yield


def loses_objects(v: Visitor) -> Evidence:
    """Nodes have begun to delete files when the store loses newer objects. Later each disk is replaced in turn."""
    cluster, payments, store = v.cluster, Payments(v), v.cluster.folder.parent / "store"
    restart_with(cluster, cold=f"file:{store}", keep_local=f"{KEEP_LOCAL}s")
    with paying(payments):
        time.sleep(KEEP_LOCAL * 3 / 4)
        upload_all(cluster, first := now())
        earlier = set(store.glob("*/*/data/*/*"))
        time.sleep(2)
        upload_all(cluster, last := now())
        doomed = set(store.glob("*/*/data/*/*")) - earlier
        had = {node: closed_files(cluster, node, "archive-*") for node in cluster.names}
        deleting = web.eventually(lambda: all(had[node] - closed_files(cluster, node) for node in had), KEEP_LOCAL)
        if not deleting or now() > first + (KEEP_LOCAL - STALL) * SECOND:
            raise Trouble("The nodes did not begin to delete files in time, so this fault tests nothing.")
        kinds = {file.parts[-4].split("-")[0] for file in doomed}
        yield same("the kinds of series that lose objects", kinds, {"lane", "archive"})
        for file in doomed:
            file.unlink()
        web.sleep_until(last + (KEEP_LOCAL + PATIENCE) * SECOND)
    windows = [window for window in payments.sums if first - SECOND <= window <= last + SECOND]
    yield from payments.are_final("after keep_local", windows)
    for node in cluster.names:
        if not cluster.await_whole():
            raise Trouble(f"Not whole: {[cluster.status(node) for node in cluster.unwhole()]}")
        cluster.kill([node])
        cluster.wipe(node)
        cluster.start([node])
    yield same("whole on new disks", cluster.await_whole(), True)
    yield from payments.are_final("on new disks")
    upload_all(cluster, max(payments.sums) + SECOND)
    cluster.must("down")
    yield exits("the audit of the store", tidemark("audit", "--cold", f"file:{store}"), 0)


def garbles_writes(v: Visitor) -> Evidence:
    """One object of each kind is stored with a bit flipped. At the end, the store alone must have everything."""
    cluster, payments = v.cluster, Payments(v)
    with bucket.serving(v.port + 47 if v.port else 0) as store:
        store.to_garble.append("/cluster/")
        restart_with(cluster, cold=store.url)
        with paying(payments):
            upload_all(cluster, now())
            for kind in ("data", "manifests"):
                store.to_garble += [f"/lane-0/{kind}/", f"/archive-0/{kind}/"]
                for _ in range(2):
                    time.sleep(1)
                    upload_all(cluster, now())
                yield same("what was never written", store.to_garble, [])
        upload_all(cluster, max(payments.sums) + 4 * SECOND)
        cluster.must("down")
        yield exits("its audit", tidemark("audit", "--cold", store.url, variables=bucket.CREDENTIALS), 0)
        for node in cluster.names:
            cluster.wipe(node)
        yield exits("recover cold-store", cluster.recover("cold-store", "--cold", store.url, timeout=4 * PATIENCE), 0)
        yield from payments.are_final("after a restore")


def missing_in_a_restore(v: Visitor) -> Evidence:
    """All nodes go back to backups. The store has what came later, but the first node lacks its mount for a while."""
    cluster, payments, folder = v.cluster, Payments(v), v.cluster.folder.parent
    store = f"file:{folder}/store"
    restart_with(cluster, cold=store)
    yield from payments.go_on("before the backup", cluster.names)
    upload_all(cluster, now())
    cluster.must("down")
    shutil.copytree(cluster.folder / "data", folder / "backup")
    cluster.up()
    yield from payments.go_on("after the backup", cluster.names)
    upload_all(cluster, max(payments.sums) + 4 * SECOND)
    cluster.must("down")
    shutil.rmtree(cluster.folder / "data")
    (folder / "backup").rename(cluster.folder / "data")
    start_with_one_astray(cluster, v.node, f"file:{folder}/bare-mount-point", store)
    with cluster.begin_recovery("backup") as restore:
        web.eventually(lambda: restore.poll() is not None, PATIENCE)
        restore.kill()  # it may wait for the mount, or refuse
    cluster.kill([v.node])
    cluster.start([v.node])
    if restore.returncode:
        web.eventually(lambda: cluster.status(v.node))
        cluster.recover("backup", timeout=4 * PATIENCE)
    yield same("whole with the store", cluster.await_whole(), True)
    yield from payments.are_final("what the store had")


def one_keeps_the_old_url(v: Visitor) -> Evidence:
    """The store is moved as cold-store.md says, but one node is forgotten until the old store has been removed."""
    cluster, payments, astray = v.cluster, Payments(v), v.cluster.names[-1]
    old, new = v.cluster.folder.parent / "old-store", v.cluster.folder.parent / "new-store"
    restart_with(cluster, cold=f"file:{old}")
    upload_all(cluster, now())
    web.eventually(lambda: len(list(old.glob("*/nodes/*"))) == len(cluster.names), PATIENCE)
    cluster.must("down")
    shutil.copytree(old, new)
    write_settings(cluster, keep_local="5s")
    start_with_one_astray(cluster, astray, f"file:{old}", f"file:{new}")
    yield from payments.go_on("with two stores", cluster.names)
    before, made = closed_files(cluster, astray), set()
    with paying(payments):
        for _ in range(45):
            made |= closed_files(cluster, astray) - before
            time.sleep(1)
    yield bool(made), f"{astray} closed no file"
    yield same(f"new files that {astray} has deleted", len(made - closed_files(cluster, astray)), 0)
    cluster.must("down")
    shutil.rmtree(old)
    cluster.up()
    yield same("whole with the right URL", cluster.await_whole(), True)
    yield from payments.are_final("without the old store")
