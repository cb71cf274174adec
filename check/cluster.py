"""A real local cluster, driven only by ./tidemark, signals and its nodes.json."""
import contextlib
import hashlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import web

WRONG_CODE = 3  # the exit code of `recover`
ROOT = Path(__file__).resolve().parent.parent


class Trouble(Exception):
    """The cluster did something that leaves no way to go on."""


def tidemark(*arguments, timeout=600, variables=None):
    command = [ROOT / "tidemark", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL, env={**os.environ, **(variables or {})})


def each_ndjson(file):
    with open(file) as lines:
        yield from map(json.loads, lines)


def read_ndjson(file):
    return list(each_ndjson(file))


def read_urls(folder):
    return {node["name"]: node["http"] for node in json.loads((folder / "nodes.json").read_text())}


@contextlib.contextmanager
def piped(command, file):
    """A named pipe that leads through a command into the file."""
    os.mkfifo(pipe := file.with_suffix(".pipe"))
    with open(file, "w") as out, subprocess.Popen([*command, pipe], stdout=out), open(pipe, "w"):
        yield pipe
    pipe.unlink()


def contents(folder):
    """{each file under the folder: its SHA-256}"""
    return {str(file.relative_to(folder)): hashlib.sha256(file.read_bytes()).hexdigest() for file in folder.rglob("*") if file.is_file()}


def code_in(shown: subprocess.CompletedProcess[str]) -> str:
    return json.loads(shown.stdout)["plans"][0]["code"]


class Cluster:
    def __init__(self, folder, nodes, port=None, settings=(), flags=(), variables=None):
        self.folder, self.port, self.variables = Path(folder), port, variables
        self.settings = dict(setting.split("=") for setting in settings)
        self.arguments = ["--nodes", nodes, *flags, *(["--port", port] if port else [])]
        self.arguments += [word for setting in settings for word in ("--set", setting)]

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.command("down")
            raise
        self.arguments = []  # from now on the folder says what the cluster is
        return self

    def __exit__(self, *_):
        self.command("down")

    @property
    def urls(self):
        return read_urls(self.folder)

    @property
    def names(self):
        return list(self.urls)

    def regions(self):
        """{region: its nodes}"""
        nodes = self.nodes()
        return {region: [node["name"] for node in nodes if node["region"] == region] for region in sorted({node["region"] for node in nodes})}

    def command(self, name, *arguments, **options):
        return tidemark(*name.split(), "--dir", self.folder, *arguments, variables=self.variables, **options)

    def begin(self, name, *arguments):
        """Starts a command, and returns its process."""
        command = [ROOT / "tidemark", *name.split(), "--dir", self.folder, *map(str, arguments)]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def recover(self, *plan: str, **options: float) -> subprocess.CompletedProcess[str]:
        """Has `recover` show a plan, and accepts it. It looks again if the cost has changed meanwhile."""
        for _ in range(5):
            done = self.command("recover", *plan, "--json", **options)
            if done.returncode == 0:
                done = self.command("recover", *plan, "--accept", code_in(done), **options)
            if done.returncode != WRONG_CODE:
                break
        return done

    def must_recover(self, *plan: str) -> None:
        if (done := self.recover(*plan)).returncode:
            raise Trouble(f"recover {plan} exited with {done.returncode}: {done.stderr[-800:]}")

    def begin_recovery(self, *plan: str) -> subprocess.Popen[str]:
        """Starts to carry a plan out, and returns that process."""
        shown = self.command("recover", *plan, "--json")
        return self.begin("recover", *plan, "--accept", code_in(shown) if shown.returncode == 0 else "none")

    @contextlib.contextmanager
    def by_hand(self, name, config=None):
        """Runs a stopped node as our own child, so that its exit code can be seen."""
        command = [ROOT / "tidemark", "node", "--config", config or self.folder / "cluster.toml", "--name", name]
        with open(self.folder / f"logs/{name}.by-hand.log", "a") as log, subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=log) as process:
            try:
                yield process
            finally:
                process.kill()

    def elsewhere(self, name, data):
        """(a cluster file that puts the node on another machine, with this data folder; its URL there)"""
        with socket.socket() as first, socket.socket() as second:
            for each in (first, second):
                each.bind(("127.0.0.1", 0))
            client, peer = (self.port + 48, self.port + 49) if self.port else (first.getsockname()[1], second.getsockname()[1])
        moved = f'\\1peer = "127.0.0.1:{peer}"\nclient = "127.0.0.1:{client}"\ndata = "{data}"'
        text, count = re.subn(rf'(name = "{name}"\nregion = .*\n)peer = .*\nclient = .*\ndata = .*', moved, (self.folder / "cluster.toml").read_text())
        if count != 1:
            raise Trouble(f"The cluster file has {count} entries for {name}.")
        (config := self.folder / "elsewhere.toml").write_text(text)
        return config, f"http://127.0.0.1:{client}"

    def must(self, name, *arguments):
        done = self.command(name, *arguments)
        if done.returncode:
            raise Trouble(f"{name} {arguments} exited with {done.returncode}: {done.stderr[-800:]}")

    def up(self):
        self.must("up", *self.arguments, "--detach")

    def nodes(self):
        return json.loads((self.folder / "nodes.json").read_text())

    def node(self, name):
        return next(node for node in self.nodes() if node["name"] == name)

    def data(self, name):
        return Path(self.node(name)["data"])

    def call(self, name, *arguments, **options):
        return web.call(self.urls[name], *arguments, **options)

    def status(self, name):
        reply = self.call(name, "/v1/status", timeout=5)
        return reply.body if reply.status == 200 else {}

    def unready(self):
        return [name for name in self.names if not self.status(name).get("ready")]

    def await_ready(self):
        return web.eventually(lambda: not self.unready(), 90)

    def unwhole(self):
        return [name for name in self.names if not self.status(name).get("whole")]

    def await_whole(self):
        return web.eventually(lambda: not self.unwhole(), 90)

    def members(self, name):
        reply = self.call(name, "/v1/members", timeout=10)
        return reply.body if reply.status == 200 else {}

    def spare_copies(self, owners):
        """How many more copies of partitions are being computed than `owners` of each; None if the first node can't say."""
        partitions, nodes = self.status(self.names[0]).get("settings", {}).get("partitions"), self.members(self.names[0]).get("nodes")
        return partitions and nodes and sum(node.get("partitions", 0) for node in nodes) - owners * int(partitions)

    def holders(self, nodes=None):
        """{a lane's home: the nodes that vote in it}, as its leader among `nodes` says."""
        lanes = [lane for node in nodes or self.names for lane in self.status(node).get("lanes", [])]
        return {lane["lane"]: sorted(lane["holders"]) for lane in lanes if lane["leads"]}

    def metric(self, name, pattern):
        """The sum of this node's samples whose name and labels match."""
        lines = self.call(name, "/metrics").body.splitlines()
        return sum(float(line.split()[-1]) for line in lines if line[0] != "#" and re.search(pattern, line))

    def sample(self, name, metric):
        """The text of this node's value for a metric, or None if it gives none."""
        reply = self.call(name, "/metrics")
        found = reply.status == 200 and re.search(rf"^{metric}(?:{{.*}})? (\S+)", reply.body, re.MULTILINE)
        return found[1] if found else None

    def alive(self, name):
        return self.running(self.node(name))

    def running(self, node):
        """A pid may have gone to another process since. One that nobody has reaped counts as dead once its last thread has gone."""
        said = subprocess.run(["ps", "-ww", "-o", "stat=,args=", "-p", str(node["pid"])], capture_output=True, text=True).stdout
        state, *arguments = said.split() or [""]
        ours = node["name"] in arguments and any(word.endswith(f"{self.folder}/cluster.toml") for word in arguments)
        exiting = arguments[:1] == ["[java]"]  # its arguments are gone, but it may still hold its files and ports
        return (ours or exiting) and not (state.startswith("Z") and "l" not in state)

    def signal(self, names, number):
        for name in names:
            os.kill(self.node(name)["pid"], number)

    def kill(self, names):
        for name in filter(self.alive, names):
            with contextlib.suppress(ProcessLookupError):  # it was dying already, and has gone since we looked
                self.signal([name], signal.SIGKILL)
        web.eventually(lambda: not any(map(self.alive, names)))

    def start(self, names):
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda name: self.must("start", name), list(names)))

    def wipe(self, name):
        if self.data(name).exists():  # a node that died young may not have made it yet
            shutil.rmtree(self.data(name))

    def audit_report(self):
        return json.loads(self.command("audit", "--json", timeout=1800).stdout.splitlines()[-1])

    def incomplete(self):
        """The spans of incomplete windows, which all members must name alike once they are ready."""
        def agreed():
            states = [self.status(node) for node in self.names]
            return all(each.get("ready") and each["incomplete"] == states[0]["incomplete"] for each in states) and states[0]

        if not (status := web.eventually(agreed, 90)):
            raise Trouble("The members are not ready, or name different windows as incomplete.")
        return status["incomplete"]

    def outlast_incomplete(self):
        """Returns them, once no new stamp can lie in one. The last may end two horizons after a loss."""
        spans = self.incomplete()
        web.sleep_until(max((span["until"] + web.SECOND for span in spans), default=0))
        return spans

    def audit(self, sieve=None):
        """(exit code, what it said, saved copies, replayed results). The copies pass through the command `sieve`, and are read lazily."""
        files = self.folder / "records.ndjson", self.folder / "results.ndjson"
        with piped(sieve, files[0]) if sieve else contextlib.nullcontext(files[0]) as records:
            done = self.command("audit", "--records", records, "--results", files[1], timeout=1800)
        records, results = (each_ndjson(file) if file.exists() else [] for file in files)
        return done.returncode, (done.stdout + done.stderr)[-1500:], records, list(results)
