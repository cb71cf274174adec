#!/usr/bin/env python3
"""Follows docs/reference/upgrading.md with real processes of two releases that share no peer version.

Each release is a checkout, an unpacked archive, or a commit of this repository, which is then built.
A story takes one to three minutes, and ends at its first broken promise. The exit code is then 1.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from record_release import SECOND, Cluster, Json, json_lines, now
from upgrade_in_use import expect, imported, in_use

ROOT = Path(__file__).resolve().parent.parent
HORIZON_SECONDS = 30
Story = Callable[[Path, Path, Path], None]


def event(serial: int) -> Json:
    return {"id": f"a{serial}", "key": "shop", "kind": "authorization", "amount": serial, "sent": now()}


def expect_counted(cluster: Cluster, saved: list[Json]) -> None:
    """Each of `saved` is an event with its receipt."""
    windows = sorted({one["window"] for one in saved})
    totals = [cluster.call(f"/v1/windows/{window}/keys/shop?wait=50s")["totals"] for window in windows]
    wanted = [("final", sum(one["amount"] for one in saved if one["window"] == window)) for window in windows]
    found = [(one["status"], one["sum"]) for one in totals]
    expect(f"all {len(saved)} events count once, in the windows of their receipts", found == wanted, (found, wanted))


def post(cluster: Cluster, events: list[Json]) -> list[Json]:
    receipts = cluster.call("/v1/events", method="POST", body=events)
    return [one | receipt for one, receipt in zip(events, receipts, strict=True)] if isinstance(receipts, list) else []


def stop(cluster: Cluster, *names: str) -> None:
    """SIGTERM, after which a node exits within six seconds."""
    for name in names:
        os.kill(cluster.nodes()[name]["pid"], signal.SIGTERM)
    time.sleep(6.5)


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def expect_refusal(promise: str, cluster: Cluster, name: str, words: str) -> None:
    folder, log = cluster.folder / "data" / name, cluster.folder / "logs" / f"{name}.log"
    before = contents(folder)
    log.write_text("")
    cluster.run("start", name)
    deadline = time.monotonic() + 60
    while "Refusing" not in log.read_text() and time.monotonic() < deadline:
        time.sleep(0.2)
    time.sleep(2)
    expect(promise, words in log.read_text(), log.read_text())
    expect("and leaves its folder as it was", contents(folder) == before)


def versions(checkout: Path, name: str) -> range:
    """Those of a format that a build reads. It writes the last. 926ea8bf has no list of them, and counts as 0."""
    file = checkout / "protocol/src/main/java/io/tidemark/wire/Format.java"
    if not file.exists():
        return range(1)
    oldest, newest = re.findall(rf" {name}\(.*?, (\d+), (\d+)\)", file.read_text())[0]
    return range(int(oldest), int(newest) + 1)


def has_risen(old: Cluster, name: str) -> bool:
    return versions(old.checkout, name)[-1] < versions(ROOT, name)[-1]


def expect_java_example_runs(old: Cluster) -> None:
    url, jars = next(iter(old.nodes().values()))["http"], next(old.checkout.glob("target/dist/*"))
    program = ["java", "-cp", f"{jars}/*", f"{old.checkout}/examples/SendAndWatch.java", url]
    done = subprocess.run(program, capture_output=True, text=True, timeout=120)
    expect("and its example gets a final", done.returncode == 0 and "4200" in done.stdout, done)


def has_command(release: Cluster, name: str) -> bool:
    return release.run(name, "--help", check=False).stdout.startswith(f"Usage: tidemark {name}")


def start_on_copies(cluster: Cluster) -> None:
    """Returns once every node answers, and has found its folder to be a copy. `up` would wait for more."""
    for name in cluster.nodes():
        cluster.run("start", name)
    deadline = time.monotonic() + 120
    for name in cluster.nodes():
        folder = None
        while folder != "copy" and time.monotonic() < deadline:
            time.sleep(0.5)
            with contextlib.suppress(OSError):
                folder = cluster.call("/v1/status", name).get("folder")
        expect(f"{name} takes its folder for a copy", folder == "copy", folder)


def way_back(old: Cluster, new: Cluster) -> None:
    """The upgrade is taken back before producers have started again, and is then repeated."""
    has_adopt, has_recover = has_command(old, "adopt"), has_command(old, "recover")
    marks, copies = old.folder / "marks", old.folder / "copies"
    settings = [f"--set=mark_dir={marks}", f"--set=cold=file:{old.store}"] if has_adopt or has_recover else []
    old.run("up", "--detach", "--nodes=4", *settings)
    saved = post(old, [event(serial) for serial in range(1, 101)])
    expect_counted(old, saved)
    old.run("down")
    copied = [folder for folder in (old.folder / "data", old.store) if folder.exists()]
    cluster_file = (old.folder / "cluster.toml").read_text()
    for folder in copied:
        shutil.copytree(folder, copies / folder.name)
    new.run("up", "--detach")
    time.sleep(12)
    new.run("down")

    for folder in copied:
        shutil.rmtree(folder)
        (copies / folder.name).rename(folder)
    (old.folder / "cluster.toml").write_text(cluster_file)
    for file in [*contents(old.folder / "notes"), *contents(marks)]:
        file.unlink()
    if has_adopt or has_recover:
        start_on_copies(old)
    else:
        old.run("up", "--detach")
    if has_adopt:
        old.run("adopt", *old.nodes())
    elif has_recover:
        [plan] = json.loads(old.run("recover", "moved", "--json").stdout)["plans"]
        old.run("recover", "moved", "--accept", plan["code"])
    old.await_whole()
    saved += post(old, [event(serial) for serial in range(101, 201)])
    expect_counted(old, saved)
    old.run("down")
    new.run("up", "--detach")
    expect_counted(new, saved)


def short_outage(old: Cluster, new: Cluster) -> None:
    """A producer of events with their own stamps goes on, and resends what has no receipt."""
    old.run("up", "--detach", "--nodes=4", f"--set=grace={HORIZON_SECONDS}s")

    def upgrade() -> float:
        time.sleep(3)
        start = time.monotonic()
        stop(old, *old.nodes())
        new.run("up", "--detach")
        return time.monotonic() - start

    queue: dict[str, Json] = {}
    saved: list[Json] = []
    with ThreadPoolExecutor() as threads:
        outage = threads.submit(upgrade)
        while queue or not outage.done():
            if not outage.done():
                made = event(len(queue) + len(saved) + 1)
                queue[made["id"]] = made | {"earliest": made["sent"] - SECOND, "latest": made["sent"] - SECOND}
            time.sleep(0.02)
            try:
                answered = post(new, list(queue.values()))
            except OSError:
                continue
            for one in answered:
                if one["status"] == "saved":
                    saved.append(queue.pop(one["id"]) | one)
                elif one.get("code") in ("past-horizon", "frontier-passed"):
                    expect("no event is late", False, one)
    print(f"       The outage took {outage.result():.0f} s.")
    expect_counted(new, saved)


def long_outage(old: Cluster, new: Cluster) -> None:
    """A producer pauses with no receipt outstanding, and sets `sent` when it first sends an event."""
    old.run("up", "--detach", "--nodes=4")
    stop(old, "london-0")
    expect_refusal(
        "a node that is upgraded alone says why it can't join", new, "london-0", "docs/reference/upgrading.md"
    )
    old.run("start", "london-0")
    old.await_whole()

    saved = post(old, [event(serial) for serial in range(1, 101)])
    stop(old, *old.nodes())
    queue = [event(serial) for serial in range(101, 1101)]
    time.sleep(HORIZON_SECONDS + 10)
    # `up` writes the new settings into the cluster file. The older commands need theirs, as a real machine keeps it.
    cluster_file = (old.folder / "cluster.toml").read_text()
    new.run("up", "--detach")
    (old.folder / "cluster.toml").write_text(cluster_file)

    late = post(new, queue[:1])
    expect("an event whose `sent` is over a horizon old is refused", late[0].get("code") == "past-horizon", late)
    saved += post(new, [one | {"sent": now()} for one in queue])
    expect("the queue is saved", [one["status"] for one in saved] == ["saved"] * 1100, saved[-1])
    expect_counted(new, saved)

    sent = old.run("send", ROOT / "examples/events.csv", check=False)
    if versions(old.checkout, "CLIENT_PROTOCOL")[-1] not in versions(ROOT, "CLIENT_PROTOCOL"):
        is_told = sent.returncode != 0 and "Upgrade the client" in sent.stderr
        expect("the older Java client is told to upgrade", is_told, sent)
    else:
        expect("the older Java client still sends", sent.returncode == 0, sent)
        expect_java_example_runs(old)
    read = json_lines(old.run("get", "shop", "--event=a1", f"--sent={saved[0]['sent']}", "--json").stdout)
    expect("the older `get` still reads, by HTTP", read[0]["amount"] == 1, read)
    new.run("down")
    if has_risen(old, "FOLDER"):
        expect_refusal("the older release refuses an upgraded folder", old, "london-0", "The data folder's format is")


def on_local_cluster(story: Callable[[Cluster, Cluster], None]) -> Story:
    def run(old_release: Path, new_release: Path, folder: Path) -> None:
        old, new = Cluster(old_release, folder), Cluster(new_release, folder)
        try:
            story(old, new)
        finally:
            new.run("down")
        audit = new.run("audit", check=False)
        expect("the audit passes", audit.returncode == 0, audit)

    run.__doc__ = story.__doc__
    return run


def built(release: str) -> Path:
    """Builds it now, since that must be no part of an outage."""
    folder = Path(release).resolve()
    if not folder.is_dir():
        folder = ROOT / "target/releases" / release
    if not folder.is_dir():
        archive = subprocess.check_output(["git", "-C", ROOT, "archive", release])
        folder.mkdir(parents=True)
        subprocess.run(["tar", "-xC", folder], input=archive, check=True)
    subprocess.run([folder / "tidemark", "--help"], stdout=subprocess.DEVNULL, check=True)
    return folder


def main() -> None:
    stories: dict[str, Story] = {one.__name__: on_local_cluster(one) for one in (way_back, short_outage, long_outage)}
    stories["in_use"] = in_use
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", nargs="*", help="the earlier releases")
    parser.add_argument("--import-from", metavar="OLD", help="a release from before 926ea8bf, whose data is imported")
    parser.add_argument("--new", default=str(ROOT), help="the later release; by default this checkout")
    parser.add_argument("--story", action="append", choices=stories, help="may be repeated; by default all")
    options = parser.parse_args()
    new = built(options.new)
    runs = [(built(old), stories[name]) for old in options.old for name in options.story or stories]
    runs += [(built(options.import_from), imported)] if options.import_from else []
    if not runs:
        parser.error("Name an earlier release.")
    for old, story in runs:
        folder = Path(tempfile.mkdtemp(prefix="upgrade-"))
        print(f"From {old.name}, in {folder}: {story.__doc__}", flush=True)
        story(old, new, folder)
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
