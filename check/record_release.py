#!/usr/bin/env python3
"""Records what a release wrote and answered, for the tests that hold later builds to it.

Usage: check/record_release.py CHECKOUT OUT [CASE...]

CHECKOUT is a checkout of that release, and OUT a folder such as cli/src/test/resources/releases/926ea8bf.
Each case runs the release's own processes, and leaves CASE.zip, the cluster's folder as a power cut
would have left it, and CASE.ndjson, what the release answers when it is started from that folder.
The case `interfaces` lists its Java API and its commands' options, and copies its examples.
The clusters' ports begin at $PORT, if that is set.
"""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
import uuid
import zipfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SECOND = 1_000_000
HORIZON_SECONDS = 4
ENTRIES_IN_A_MINUTE = 1_200
KEYS = ["bakery", "m42", "kiosk"]
VIEW = """ALTER TABLE events ADD COLUMN card STRING;
CREATE VIEW spend AS SELECT key, SUM(amount) AS total, COUNT(DISTINCT card) AS cards
FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '3' SECONDS))
GROUP BY key, window_start, window_end HAVING total > 1000"""
RECORD_HEADER_BYTES = 46
RECORD_LENGTH = slice(34, 38)


class Cluster:
    """A local cluster, run by the release's own launcher."""

    def __init__(self, checkout: Path, folder: Path) -> None:
        self.checkout = checkout
        self.folder = folder
        self.random = random.Random(1)
        self.saved: list[Json] = []
        self.facts: Json = {"lost": []}
        self.store = folder / "cold"

    def run(self, *words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        name = 2 if words[0] in ("members", "views") else 1
        source = [] if "--cold" in words else ["--dir", self.folder]
        command = [self.checkout / "tidemark", *words[:name], *source, *words[name:]]
        done = subprocess.run([str(word) for word in command], capture_output=True, text=True, timeout=300)
        if check and done.returncode != 0:
            sys.exit(f"{words} failed:\n{done.stderr}")
        return done

    def up(self, nodes: int, *settings: str) -> None:
        chosen = [f"horizon={HORIZON_SECONDS}s", "partitions=2", *settings]
        port = [f"--port={os.environ['PORT']}"] if "PORT" in os.environ else []
        self.run("up", "--detach", "--nodes", nodes, *port, *(f"--set={one}" for one in chosen))

    def nodes(self) -> dict[str, Json]:
        return {node["name"]: node for node in json.loads((self.folder / "nodes.json").read_text())}

    def open(self, path: str, node: str = "", method: str = "GET", body: object = None, last_id: str = "") -> Any:
        nodes = self.nodes()
        url = nodes[node or next(iter(nodes))]["http"] + path
        headers = {"Content-Type": "application/json"} | ({"Last-Event-ID": last_id} if last_id else {})
        data = None if body is None else json.dumps(body).encode()
        try:
            return urllib.request.urlopen(urllib.request.Request(url, data, headers, method=method), timeout=60)
        except urllib.error.HTTPError as problem:
            return problem

    def call(self, path: str, node: str = "", method: str = "GET", body: object = None) -> Any:
        with self.open(path, node, method, body) as reply:
            return json.loads(reply.read() or "null")

    def send(self, node: str, stamp_from: int | None = None) -> None:
        """Saves events with each form of id, with and without a device, and a repeat."""
        events = []
        for key in KEYS[:2]:
            bits = self.random.getrandbits
            for name in (f"order-{bits(30)}", f"{bits(64):016x}", str(uuid.UUID(int=bits(128)))):
                for kind in ("authorization", "signal"):
                    event: Json = {"id": name, "key": key, "kind": kind, "sent": now()}
                    if kind == "authorization":
                        event["amount"] = self.random.randint(-5_000, 90_000_000_000)
                    if bits(1):
                        event["device"] = f"till-{bits(1)}"
                    if "view" in self.facts:
                        event["card"] = f"card-{bits(2)}"
                    if stamp_from is not None:
                        earliest = stamp_from + self.random.randrange(SECOND)
                        event |= {"earliest": earliest, "latest": earliest + self.random.randrange(SECOND // 2)}
                    events.append(event)
        events.append(events[0])
        for event, receipt in zip(events, self.call("/v1/events", node, "POST", events), strict=True):
            if receipt["status"] != "saved":
                sys.exit(f"{node} did not save an event: {receipt}")
            self.saved.append(event | receipt)

    def send_to_all(self) -> None:
        for node in self.nodes():
            self.send(node)
            time.sleep(0.3)

    def hold(self, node: str, name: str) -> int:
        start = now() + SECOND // 5
        self.call(f"/v1/holds/{name}", node, "PUT", {"from": start})
        time.sleep(1.5)
        self.call(f"/v1/holds/{name}", node, "PUT", {"from": start})
        return start

    def await_whole(self) -> None:
        if self.facts.get("may_never_be_whole"):
            time.sleep(30)
            return
        while not self.call("/v1/members")["whole"]:
            time.sleep(0.2)

    def upload(self, end: int, but: str = "") -> None:
        for node in [name for name in self.nodes() if name != but]:
            while (self.call("/v1/status", node)["cold"].get("stored_before") or 0) < end:
                self.call("/v1/cold/upload", node, "POST")
                time.sleep(2)

    def in_store(self) -> list[str]:
        """Names its history in the cold store, which may have that of a parent too."""
        identity = ["--identity", self.facts["identity"]] if "identity" in self.facts else []
        return ["--cold", f"file:{self.store}", *identity]

    def make_checkpoint(self) -> None:
        status = self.call("/v1/status")
        if status.get("parent"):
            self.facts["identity"] = status["identity"]
        self.facts["checkpoint"] = self.run("checkpoint", *self.in_store()).stdout

    def destroy(self, name: str) -> None:
        os.kill(self.nodes()[name]["pid"], signal.SIGKILL)
        time.sleep(0.5)
        shutil.rmtree(self.nodes()[name]["data"])

    def recover(self, *plan: str) -> str:
        """Returns what the command said while it carried the plan out."""
        code = json.loads(self.run("recover", *plan, "--json").stdout)["plans"][0]["code"]
        return self.run("recover", *plan, "--accept", code).stderr

    def accept_loss(self, *names: str) -> None:
        said = self.recover("lost", *names)
        self.facts["accept_loss_said"] = said.splitlines()
        self.await_whole()

    def copy_as_in_power_cut(self, to: Path, torn: str | None) -> None:
        """The node `torn` also gets the first half of the next record that its process really wrote."""
        nodes = self.nodes()
        for node in nodes.values():
            os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(0.2)
        self.facts["stopped"] = now()
        for name, node in nodes.items():
            shutil.copytree(node["data"], to / "data" / name)
        if self.store.exists():
            shutil.copytree(self.store, to / self.store.name)
        settings = (self.folder / "cluster.toml").read_text()
        (to / "cluster.toml").write_text(settings.replace(str(self.folder), str(to)))
        for node in nodes.values():
            os.kill(node["pid"], signal.SIGCONT)
        if torn:
            time.sleep(2)
            log = max(path for path in (to / "data" / torn).glob("lanes/*.log") if path.stat().st_size)
            tear(log, (self.folder / log.relative_to(to)).read_bytes())


def tear(log: Path, later: bytes) -> None:
    """Adds half of the first record that `later` has and the log lacks. Zeros may follow a log's last record."""
    before = log.read_bytes()
    start = end = 0
    while before[start:end] == later[start:end]:
        start = end
        if not any(later[start : start + RECORD_HEADER_BYTES]):
            sys.exit(f"{log} got no further record.")
        end += RECORD_HEADER_BYTES + int.from_bytes(later[start:][RECORD_LENGTH], "little")
    with log.open("r+b") as out:
        out.seek(start)
        out.write(later[start : (start + end) // 2])


def now() -> int:
    return time.time_ns() // 1000


def outlast_loss() -> None:
    """A loss bears on the windows within two horizons of it, and on their neighbours."""
    time.sleep(3 * HORIZON_SECONDS + 4)


def one_node(cluster: Cluster) -> str | None:
    cluster.up(1, "match_device=true")
    cluster.send("virginia-0")
    cluster.send("virginia-0", cluster.hold("virginia-0", "import"))
    cluster.call("/v1/holds/import", "virginia-0", "DELETE")
    time.sleep(7)
    cluster.send("virginia-0")
    return "virginia-0"


def changed_members(cluster: Cluster) -> str | None:
    """It ends under a hold, so that its last events are saved and not yet final."""
    cluster.up(4)
    cluster.send_to_all()
    cluster.run("members", "add")
    cluster.send_to_all()
    cluster.run("members", "remove", "london-0")
    cluster.send_to_all()
    time.sleep(62)  # closes the archives' first segments
    cluster.send_to_all()
    time.sleep(2)
    cluster.send("us-west-0", cluster.hold("us-west-0", "import"))
    cluster.facts["hold"] = {"node": "us-west-0", "name": "import"}
    time.sleep(1)
    return "virginia-0"


def accepted_loss(cluster: Cluster) -> str | None:
    cluster.up(4)
    lose_two_disks(cluster)
    return None


def lose_two_disks(cluster: Cluster) -> None:
    """Two nodes save events while cut off, and lose their disks. One comes back empty."""
    cluster.send_to_all()
    outlast_loss()
    cluster.send_to_all()
    start = now()
    cluster.run("fault", "cut", "london-0,frankfurt-0")
    time.sleep(0.5)
    cluster.send("london-0")
    # Its lease ends within a horizon of the cut.
    cluster.send("virginia-0")
    cluster.destroy("london-0")
    cluster.destroy("frankfurt-0")
    cluster.run("fault", "heal")
    cluster.run("start", "london-0")
    cluster.accept_loss("london-0", "frankfurt-0")
    cluster.facts["lost"].append({"from": start, "until": now()})
    cluster.send_to_all()
    outlast_loss()
    cluster.send_to_all()
    time.sleep(3)


def lost_history(cluster: Cluster) -> str | None:
    """A lane's holders go one by one, before their stand-ins have copied its older entries."""
    start = now()
    cluster.up(6, "away_after=1s")
    cluster.send_to_all()
    time.sleep(60)
    lanes = cluster.call("/v1/status", "london-0")["lanes"]
    holders = next(lane["holders"] for lane in lanes if lane["lane"] == "london-0")
    for holder in holders:
        cluster.destroy(holder)
        time.sleep(12)
    cluster.accept_loss(*holders)
    cluster.facts["lost"].append({"from": start, "until": now()})
    outlast_loss()
    cluster.send_to_all()
    time.sleep(3)
    return None


def cold_store(cluster: Cluster) -> str | None:
    """A view, an accepted loss and a checkpoint. The first events are left only in the store."""
    cluster.up(4, f"cold=file:{cluster.store}", "keep_local=0")
    statements = cluster.folder.with_suffix(".sql")
    statements.write_text(VIEW)
    cluster.run("sql", statements)
    cluster.facts["view"] = "spend"
    time.sleep(2)
    lose_two_disks(cluster)
    cluster.upload(now() + 3 * HORIZON_SECONDS * SECOND, but="frankfurt-0")
    time.sleep(30)
    cluster.make_checkpoint()
    return None


def send_until_removed(cluster: Cluster, node: str) -> None:
    """Until `keep` has deleted the first minute or more of each lane."""
    history = Path(cluster.nodes()[node]["data"], "history")

    def first_entry(lane: Path) -> int:
        names = [path.name for path in lane.rglob("*") if path.suffix in (".history", ".open")]
        return min((int(re.split(r"[_.]", name)[0]) for name in names), default=0)

    while min(map(first_entry, history.glob("lane-*")), default=0) < ENTRIES_IN_A_MINUTE:
        cluster.send(node)
        time.sleep(20)


def start_without_keep(cluster: Cluster) -> None:
    cluster.run("down")
    settings = cluster.folder / "cluster.toml"
    settings.write_text(settings.read_text().replace('keep = "10s"', 'keep = "0"'))
    cluster.run("up", "--detach")
    cluster.await_whole()
    cluster.send_to_all()
    time.sleep(3)


def removed_history(cluster: Cluster) -> str | None:
    """`keep` has removed the first events, on the disks and in the store, and is then turned off."""
    cluster.up(3, f"cold=file:{cluster.store}", "keep=10s")
    cluster.send_to_all()
    send_until_removed(cluster, "virginia-0")
    time.sleep(30)
    start_without_keep(cluster)
    time.sleep(30)
    return None


def removed_gap(cluster: Cluster) -> str | None:
    """A node is down while the others remove what it misses, and returns once `keep` is off."""
    cluster.up(3, "keep=10s")
    time.sleep(3 * HORIZON_SECONDS)
    cluster.send_to_all()
    time.sleep(5)
    cluster.facts["may_never_be_whole"] = True
    os.kill(cluster.nodes()["london-0"]["pid"], signal.SIGTERM)
    time.sleep(10)
    send_until_removed(cluster, "virginia-0")
    start_without_keep(cluster)
    return None


def changed_views(cluster: Cluster) -> str | None:
    """`spend` gets a new aggregate, shares a window with its successor, and is cut short. `again` is made twice."""

    def define(name: str, step: int, least: int, having: str = "SUM(amount) > 1000") -> None:
        hop = f"HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '{step}' SECOND, INTERVAL '1' HOUR)"
        run_sql(
            f"CREATE OR REPLACE VIEW {name} AS SELECT id, SUM(amount) AS total FROM TABLE({hop}) "
            f"WHERE amount > {least} GROUP BY id, window_start, window_end HAVING {having}"
        )
        cluster.send_to_all()

    def run_sql(text: str) -> None:
        statements = cluster.folder.with_suffix(".sql")
        statements.write_text(text)
        cluster.run("sql", statements)

    def stream(name: str) -> list[Json]:
        with cluster.open(f"/v1/views/{name}/alerts?from=0&to={now() + 2 * SECOND}") as reply:
            events = re.findall(r"(?m)^id: (.*)\n(?:data: (.*))?", reply.read().decode())
        return [{"id": place, "alert": json.loads(data or "null")} for place, data in events]

    cluster.up(1)
    define("again", 1, 0)
    cluster.facts["dropped"] = stream("again")
    run_sql("DROP VIEW again")
    define("again", 1, 1)
    define("spend", 1, 0)
    define("spend", 1, 0, "COUNT(*) > 0 AND SUM(amount) > 40000000000")
    time.sleep(-time.time() % 20)
    define("spend", 20, 1)
    define("spend", 20, 2)
    time.sleep(-time.time() % 20 + 1)
    define("spend", 3600, 3)
    define("spend", 1, 4)
    cluster.facts["alerts"] = stream("spend")
    time.sleep(3 * HORIZON_SECONDS)
    return None


def restored(cluster: Cluster) -> str | None:
    """Empty nodes have gone on from the store. Up to 0.3.0 they took it over, under the same identity."""
    cluster.up(3, f"cold=file:{cluster.store}", "keep_local=0")
    cluster.send_to_all()
    cluster.upload(now() + 3 * HORIZON_SECONDS * SECOND)
    start = now()
    for name in cluster.nodes():
        cluster.destroy(name)
    cluster.facts["accept_loss_said"] = cluster.recover("cold-store").splitlines()
    cluster.facts["lost"].append({"from": start, "until": now()})
    outlast_loss()
    cluster.send_to_all()
    cluster.upload(now() + 3 * HORIZON_SECONDS * SECOND)
    cluster.make_checkpoint()
    return None


def read(cluster: Cluster, path: str, window: int | None = None) -> Json:
    with cluster.open(path) as reply:
        return {"get": path, "window": window, "status": reply.status, "body": json_lines(reply.read().decode())}


def read_stream(cluster: Cluster, path: str, window: int, last_id: str = "") -> Json:
    """The stream's first result, and its id."""
    fields: dict[str, str] = {}
    with cluster.open(path, last_id=last_id) as reply:
        for line in reply:
            name, _, value = line.decode().strip().partition(":")
            if line == b"\n" and "data" in fields:
                if fields.pop("event", "") != "position":
                    break
                fields.clear()
            fields[name] = value.strip()
    body = json_lines(fields["data"])
    return {"stream": path, "window": window, "last_id": last_id, "id": fields["id"], "body": body}


def json_lines(text: str) -> list[Any]:
    return [json.loads(line) for line in text.splitlines() if line]


def audit(cluster: Cluster) -> Json:
    records, results = cluster.folder.with_suffix(".records"), cluster.folder.with_suffix(".results")
    source = cluster.in_store() if cluster.store.exists() else []
    done = cluster.run("audit", *source, "--json", "--records", records, "--results", results, check=False)
    return {
        "audit": json.loads(done.stdout),
        "records": json_lines(records.read_text()),
        "results": json_lines(results.read_text()),
    }


def view_answers(cluster: Cluster, view: str, saved: list[Json]) -> Iterator[Json]:
    ends = sorted({event["window"] + SECOND for event in saved})
    for end in ends:
        yield read(cluster, f"/v1/views/{view}/keys/{KEYS[0]}?window_end={end}&wait=20s", end)
    words = ["views", "alerts", view, f"--from={ends[0]}", f"--to={ends[0] + 6 * SECOND}", "--json"]
    yield {"command": words, "window": ends[0], "body": json_lines(cluster.run(*words).stdout)}


def answers(cluster: Cluster, saved: list[Json]) -> Iterator[Json]:
    windows = sorted({event["window"] for event in saved})
    cluster.call(f"/v1/windows/{windows[-1] + 2 * HORIZON_SECONDS * SECOND}/keys/{KEYS[0]}?wait=50s")
    for window in windows:
        yield read(cluster, f"/v1/windows/{window}?wait=5s", window)
        for key in KEYS:
            yield read(cluster, f"/v1/windows/{window}/keys/{key}?wait=5s", window)
        path = f"/v1/windows/{window}/keys/{KEYS[0]}"
        yield read(cluster, f"{path}/events?wait=5s", window)
        yield (page := read(cluster, f"{path}/pairs?limit=2", window))
        if cursor := page["body"][0].get("next"):
            yield read(cluster, f"{path}/pairs?cursor={cursor}", window)
    for event in saved[::11]:
        for name in (event["id"], "never-sent"):
            query = f"kind={event['kind']}&sent={event['sent']}&wait=5s"
            yield read(cluster, f"/v1/keys/{event['key']}/events/{name}?{query}", event["window"])

    # The newest window in which both keys have events, so that the stream resumes inside it.
    window = max(one for one in windows if len({event["key"] for event in saved if event["window"] == one}) > 1)
    yield (first := read_stream(cluster, f"/v1/results?from={window}", window))
    yield read_stream(cluster, "/v1/results", window, first["id"])
    for words in (
        ["get", KEYS[0], f"--window={window}", "--json"],
        ["pairs", KEYS[0], f"--window={window}", "--json"],
        ["tail", KEYS[0], f"--from={window}", "--count=1", "--json"],
    ):
        yield {"command": words, "window": window, "body": json_lines(cluster.run(*words).stdout)}
    for path in ("/v1/status", "/v1/members"):
        yield {"members_of": path, "names": sorted(cluster.call(path))}
    with cluster.open("/metrics") as reply:
        yield {"metrics": re.findall(r"# TYPE (tidemark_\w+)", reply.read().decode())}


def record(checkout: Path, out: Path, story: Callable[[Cluster], str | None]) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        first, again = Cluster(checkout, Path(scratch, "first")), Cluster(checkout, Path(scratch, "again"))
        try:
            first.copy_as_in_power_cut(again.folder, torn=story(first))
        finally:
            first.run("down")
        # The originals have run on, so `recover moved` would refuse the copies beside them.
        shutil.rmtree(first.folder)
        with zipfile.ZipFile(out.with_suffix(".zip"), "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            for path in sorted(path for path in again.folder.rglob("*") if path.is_file()):
                if path.name == "cluster.toml":
                    archive.writestr(path.name, path.read_text().replace(str(again.folder), "."))
                else:
                    archive.write(path, path.relative_to(again.folder))
        again.facts = first.facts
        lines = [first.facts | audit(again)]
        try:
            again.recover("moved")
            again.run("up", "--detach")
            again.await_whole()
            lines += answers(again, first.saved)
            if "view" in first.facts:
                lines += view_answers(again, first.facts["view"], first.saved)
        finally:
            again.run("down")
        text = "".join(json.dumps(line, separators=(",", ":")) + "\n" for line in lines)
        out.with_suffix(".ndjson").write_text(text.replace(f"{again.folder}/", "").replace(str(first.folder), "."))


GIVEN_BY_PROGRAMS = (
    r"client/\w+|event/(Event|EventWriter)|query/(Query|Interest|Position|Subscription\$Listener)"
    r"|result/KeyFilter|time/Stamp"
)
ONLY_READ_BY_PROGRAMS = (
    r"event/(AddedField|Field|Kind|Receipts?|Refusal)|query/(AlertPosition|Answer)"
    r"|result/(Grade|Pair|PairCounts|Result|ResultBlock|ResultCursor|Stage|Totals)"
    r"|result/(AlertGrade|Bounds|ViewKey|ViewOutline|ViewResult)"
)
# Public only because the client's own packages call each other.
NEVER_DOCUMENTED = {
    "io.tidemark.query.AlertPosition earliest",
    "io.tidemark.query.AlertPosition isInDroppedView",
    "io.tidemark.query.AlertPosition within",
    "io.tidemark.result.ViewOutline lastEndMicros",
}


def java_api(checkout: Path) -> Iterator[str]:
    """Class, member and descriptor of the client's API. Codecs and the constructors of answers are no part of it."""
    jars = [jar for name in ("client", "protocol") for jar in checkout.glob(f"target/dist/*/tidemark-{name}-*.jar")]
    wanted = rf"io/tidemark/({GIVEN_BY_PROGRAMS}|{ONLY_READ_BY_PROGRAMS})(\$[A-Z]\w*)*\.class"
    files = [name for jar in jars for name in zipfile.ZipFile(jar).namelist() if re.fullmatch(wanted, name)]
    classes = sorted(name.removesuffix(".class") for name in files)
    listing = subprocess.check_output(["javap", "-public", "-s", "-cp", ":".join(map(str, jars)), *classes], text=True)
    for owner, body in re.findall(r"(?ms)^public [a-z ]*(?:class|interface) ([\w.$]+)(.*?)^}", listing):
        for modifiers, name, descriptor in re.findall(r"  (public.*?) ([\w.$]+)(?:\(.*)?;\n +descriptor: (.*)", body):
            is_given = re.match(rf"io/tidemark/({GIVEN_BY_PROGRAMS})\b", owner.replace(".", "/"))
            is_internal = re.search("/wire/|EventCursor", descriptor) or f"{owner} {name}" in NEVER_DOCUMENTED
            if not is_internal and (name != owner or is_given):
                mark = " abstract" if "abstract" in modifiers else ""
                yield f"{owner} {'<init>' if name == owner else name} {descriptor}{mark}"


def options(checkout: Path, *command: str) -> Iterator[str]:
    """Each command with its options, from its help."""
    text = subprocess.run([checkout / "tidemark", *command, "--help"], capture_output=True, text=True).stdout
    if command:
        yield " ".join([*command, *re.findall(r"(?m)^ {6}(--[\w-]+)", text.replace("[no-]", ""))])
    for listed in re.findall(r"(?ms)^Commands:\n(.*?)(?:^$|\Z)", text):
        for name in re.findall(r"(?m)^  (\w+)", listed):
            if name not in ("bench", "simulate", "help"):
                yield from options(checkout, *command, name)


def record_interfaces(checkout: Path, out: Path) -> None:
    (out / "commands.txt").write_text("".join(f"{line}\n" for line in options(checkout)))
    (out / "java-api.txt").write_text("".join(f"{line}\n" for line in java_api(checkout)))
    shutil.make_archive(str(out / "examples"), "zip", checkout / "examples")


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    checkout, out = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
    out.mkdir(parents=True, exist_ok=True)
    every = [one_node, changed_members, accepted_loss, lost_history, cold_store]
    every += [removed_history, removed_gap, changed_views, restored]
    stories = {one.__name__.replace("_", "-"): one for one in every}
    for case in sys.argv[3:] or [*stories, "interfaces"]:
        if case == "interfaces":
            record_interfaces(checkout, out)
        else:
            record(checkout, out / case, stories[case])


if __name__ == "__main__":
    main()
