"""A real local cluster, driven only by ./tidemark, signals and its nodes.json."""
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import web

ROOT = Path(__file__).resolve().parent.parent


class Trouble(Exception):
    """The cluster did something that leaves no way to go on."""


def tidemark(*arguments, timeout=600):
    command = [ROOT / "tidemark", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL)


def read_ndjson(file):
    with open(file) as lines:
        return [json.loads(line) for line in lines]


@contextlib.contextmanager
def sieve(file, unwanted):
    """A pipe into the file, which drops the lines that match a pattern. They might not fit on the disk."""
    os.mkfifo(pipe := file.with_suffix(".pipe"))
    with open(file, "w") as out, subprocess.Popen(["grep", "-v", unwanted, pipe], stdout=out), open(pipe, "w"):
        yield pipe
    pipe.unlink()


class Cluster:
    def __init__(self, folder, nodes, port=None, settings=(), flags=()):
        self.folder = Path(folder)
        self.settings = dict(setting.split("=") for setting in settings)
        self.arguments = ["--nodes", nodes, *flags, *(["--port", port] if port else [])]
        self.arguments += [word for setting in settings for word in ("--set", setting)]

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.command("down")
            raise
        self.urls = {node["name"]: node["http"] for node in self.nodes()}
        self.names = list(self.urls)
        return self

    def __exit__(self, *_):
        self.command("down")

    def command(self, name, *arguments, **options):
        return tidemark(*name.split(), "--dir", self.folder, *arguments, **options)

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

    def metric(self, name, pattern):
        """The sum of this node's samples whose name and labels match."""
        lines = self.call(name, "/metrics").body.splitlines()
        return sum(float(line.split()[-1]) for line in lines if line[0] != "#" and re.search(pattern, line))

    def alive(self, name):
        """A process that nobody has reaped counts as dead once its last thread has gone."""
        state = subprocess.run(["ps", "-o", "stat=", "-p", str(self.node(name)["pid"])], capture_output=True, text=True)
        return state.returncode == 0 and not (state.stdout.startswith("Z") and "l" not in state.stdout)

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

    def audit(self, but=None):
        """(exit code, what it said, saved copies, replayed results). Copies whose key starts with `but` are left out."""
        files = self.folder / "records.ndjson", self.folder / "results.ndjson"
        with sieve(files[0], f'"key": *"{but}') if but else contextlib.nullcontext(files[0]) as records:
            done = self.command("audit", "--records", records, "--results", files[1], timeout=1800)
        exports = [read_ndjson(file) if file.exists() else [] for file in files]
        return done.returncode, (done.stdout + done.stderr)[-1500:], *exports
