"""Faults that concern history files. These are known only by their names, which docs/internals/storage.md explains, and by their bytes."""
import hashlib
import os
import time

import members
import web
from cluster import Trouble
from faults import PATIENCE, UNTIL_REPLACED
from load import KEYS

LONGEST_CHUNK = 180 + PATIENCE  # seconds until a lane with events has closed a chunk
LARGE_CHUNK = 3 * 2**20  # bytes, so that its thirds lie several blocks apart
COUNTERS = {"lane": "tidemark_entries_repaired_total", "archive": "tidemark_archive_rebuilds_total"}
HARMS = ["flip", "cut", "delete"]


def files(cluster, node):
    """{a series: its closed and open files}. Files may come and go meanwhile."""
    root, found = cluster.data(node) / "history", {}
    for folder, _, names in os.walk(root):
        for file in (root / folder / name for name in names if name.endswith((".history", ".open"))):
            found.setdefault(file.relative_to(root).parts[0], []).append(file)
    return found


def positions(file):
    return tuple(map(int, file.stem.split("_")[:2]))


def closed(cluster, node, series):
    return sorted((file for file in files(cluster, node).get(series, []) if file.suffix == ".history"), key=positions)


def keepers(cluster):
    """{a series: the nodes that have files of it}"""
    found = {}
    for node in cluster.names:
        for series in files(cluster, node):
            found.setdefault(series, []).append(node)
    return found


def note_keepers(faults):
    """Once work has returned, former holders and owners must delete their files. Returns who has files then."""
    def freed():
        return time.sleep(0.5) or all(len(nodes) <= faults.rules.copies(series) for series, nodes in keepers(faults.cluster).items())
    web.eventually(freed, 3 * PATIENCE)
    faults.client.note("keepers", fault=faults.name, series=(found := keepers(faults.cluster)))
    return found


def work_moves(faults, by_growth):
    """A node is added, or one is away until its stand-ins have files. Those who then lose a series must free it."""
    cluster = faults.cluster
    faults.settle()
    before = note_keepers(faults)
    if by_growth:
        members.add(faults)
    else:
        cluster.kill(away := faults.one())
        faults.goes_on(away)
        time.sleep(UNTIL_REPLACED)
        before = keepers(cluster)
        cluster.start(away)
        faults.all_whole()
    faults.settle()
    after = note_keepers(faults)
    for kind in COUNTERS:
        freed = [series for series, nodes in before.items() if series.startswith(kind) and set(nodes) - set(after.get(series, []))]
        faults.saw("frees its disk", freed, [f"Some node has given up the files of some {kind}.", before, after])


def fullest(faults, kind):
    """(the series of this kind with the largest closed file, the nodes that have it), once each of them has a closed file."""
    cluster = faults.cluster
    faults.settle()
    note_keepers(faults)

    def find():
        time.sleep(0.5)
        sizes = [(min(max((file.stat().st_size for file in closed(cluster, node, series)), default=0) for node in nodes), series, nodes)
                 for series, nodes in keepers(cluster).items() if series.startswith(kind)]
        return sizes and max(sizes)[0] and max(sizes)[1:]

    if not (found := web.eventually(find, LONGEST_CHUNK)):
        raise Trouble(f"No {kind} has a closed file on all of its nodes.")
    return found


def same_chunks(faults):
    """One holder of a lane loses its disk, and so skips ahead. From the next chunk's end on, all must close the same chunks."""
    cluster, (series, holders) = faults.cluster, fullest(faults, "lane")
    faults.restart(emptied := faults.random.choice(holders), "an empty")
    faults.all_whole()
    faults.settle()
    after = max(int(file.stem.split("_")[0]) for node in holders for file in files(cluster, node)[series])
    # The emptied holder may not have begun its open file yet. That will start where its copied files end.
    after = max(after, positions(closed(cluster, emptied, series)[-1])[1])

    def have_closed_a_new_one():
        return time.sleep(0.5) or all(positions(closed(cluster, node, series)[-1])[0] > after for node in holders)

    web.eventually(have_closed_a_new_one, 2 * LONGEST_CHUNK)
    faults.client.note("chunks", series=series, emptied=emptied, after=after,
                       names={node: [file.stem for file in closed(cluster, node, series)] for node in holders})


def harm(file, how, at=0.5):
    """Returns what shows that the harm has been undone: that the range is in closed files again, and none has these bytes."""
    size, (start, end) = file.stat().st_size, positions(file)
    with open(file, "r+b") as content:
        content.seek(int(at * size))
        if how == "flip":
            os.pwrite(content.fileno(), bytes([content.read(1)[0] ^ 0x55]), int(at * size))
        else:
            content.truncate()
    harmed = hashlib.sha256(file.read_bytes()).digest()
    if how == "delete":
        file.unlink()

    def undone(present):
        reached = start
        for first, last in map(positions, present):
            reached = max(reached, last) if first <= reached else reached
        try:
            return reached >= end and (file not in present or hashlib.sha256(file.read_bytes()).digest() != harmed)
        except FileNotFoundError:
            return False
    return undone


def await_mending(faults, node, series, undone, detail):
    """The audit at the end then reads every byte of what was put back."""
    cluster = faults.cluster
    mended = web.eventually(lambda: time.sleep(0.3) or undone(closed(cluster, node, series)), 3 * PATIENCE)
    faults.saw("mends its files", mended, [node, series, detail, [file.name for file in closed(cluster, node, series)]])


def damage_closed_files(faults):
    """A stopped node has a chunk and a segment flipped, cut short or deleted. It must notice by itself, and mend them."""
    cluster = faults.cluster
    for kind, counter in COUNTERS.items():
        series, nodes = fullest(faults, kind)
        for node, how in zip(nodes, faults.random.sample(HARMS, len(HARMS))):
            cluster.kill([node])
            file = max(closed(cluster, node, series), key=lambda each: each.stat().st_size)
            undone = harm(file, how)
            cluster.start([node])
            await_mending(faults, node, series, undone, [how, file.name])
            faults.saw("mends its files", web.eventually(lambda: float(cluster.sample(node, counter) or 0), PATIENCE), [node, how, counter])
            cluster.await_ready()
            faults.all_whole()
            if kind == "archive":
                for key in KEYS[:16]:
                    faults.client.result(node, key, faults.rules.start(positions(file)[1] - 1), local="true", timeout=PATIENCE, mended=True)


def damage_every_copy(faults):
    """While all run, each holder's copy of a chunk is damaged in another block. They restart in turn, since a start scrubs fast."""
    cluster, (series, holders) = faults.cluster, fullest(faults, "lane")

    def common():
        time.sleep(0.5)
        each = [{file.name: file for file in closed(cluster, node, series) if file.stat().st_size > LARGE_CHUNK} for node in holders]
        return next(([found[name] for found in each] for name in each[0] if all(name in found for found in each)), None)

    if not (copies := web.eventually(common, 2 * LONGEST_CHUNK)):
        raise Trouble(f"The holders of {series} have no large chunk in common. This fault needs the flood.")
    tests = [harm(file, "flip", (turn + 0.5) / len(copies)) for turn, file in enumerate(copies)]
    for node, undone in zip(holders, tests):
        faults.restart(node, "its own")
        await_mending(faults, node, series, undone, ["every copy", copies[0].name])
        cluster.await_ready()
        faults.all_whole()


def audit_damaged_chunks(faults):
    """The audit must notice harm to one holder's closed chunk, though the others have sound copies. The chunk is then put back."""
    cluster, (series, (node, *_)) = faults.cluster, fullest(faults, "lane")
    cluster.kill([node])
    file = max(closed(cluster, node, series), key=lambda each: each.stat().st_size)
    sound = file.read_bytes()
    for how in (*HARMS, None):
        if how:
            harm(file, how)
        done = cluster.command("audit")
        faults.saw("audits chunks", done.returncode == bool(how), [node, series, file.name, how, done.returncode, done.stdout[-600:]])
        file.write_bytes(sound)
    cluster.start([node])


def corrupt_open_chunks(faults, node):
    faults.corrupt(node, "history/lane-*/*.open")


def delete_journal(faults, node):
    segments = list(faults.cluster.data(node).glob("lanes/*.log"))
    if not segments:
        raise Trouble(f"{node} has no journal to delete.")
    for file in segments:
        file.unlink()
