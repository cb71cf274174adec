"""A cluster as an operator runs it, from `init` and `node` with TLS and tokens, and clients that outlive its nodes."""

import http.client
import json
import os
import random
import socket
import ssl
import subprocess
import sys
import threading
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from record_release import Json, json_lines, now

REGIONS = ["virginia", "london", "frankfurt", "tokyo"]
BROKEN_CONNECTION = (OSError, http.client.HTTPException)


def await_that(what: str, holds: Callable[[], object], seconds: int = 150) -> None:
    deadline = time.monotonic() + seconds
    while True:
        try:
            if holds():
                return
        except BROKEN_CONNECTION:
            pass
        if time.monotonic() > deadline:
            sys.exit(f"Waited {seconds} s in vain until {what}.")
        time.sleep(0.3)


def free_ports(count: int) -> int:
    """The first of so many, in the range of TIDEMARK_PORTS."""
    lowest, highest = map(int, os.environ.get("TIDEMARK_PORTS", "23000-31999").split("-"))
    while True:
        first = random.randrange(lowest, highest - count)
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            continue


class Machines:
    """Four nodes on loopback. `release` is the folder whose launcher runs them and all commands."""

    def __init__(self, release: Path, folder: Path, *settings: str) -> None:
        self.release, self.folder = release, folder
        self.processes: list[subprocess.Popen[bytes]] = []
        hosts = ",".join(f"127.0.0.1@{region}" for region in REGIONS)
        options = [f"--hosts={hosts}", f"--port={free_ports(2 * len(REGIONS))}", "--clock-bound=20ms"]
        self.run("init", "--dir", folder, *options, *(f"--set={one}" for one in settings))
        nodes = tomllib.loads((folder / "cluster.toml").read_text())["node"]
        self.urls = {node["name"]: f"https://{node['client']}" for node in nodes}
        self.gateways: dict[str, str] = {}
        self.token = (folder / "tokens/administer.token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=folder / "tls/ca.pem")
        self.remote = ["--url", ",".join(self.urls.values()), "--ca", folder / "tls/ca.pem", "--token", self.token]

    def run(self, *words: object, check: bool = True, text: str = "") -> subprocess.CompletedProcess[str]:
        command = [str(word) for word in (self.release / "tidemark", *words)]
        done = subprocess.run(command, input=text, capture_output=True, text=True, timeout=300)
        if check and done.returncode != 0:
            sys.exit(f"{command} failed:\n{done.stdout}{done.stderr}")
        return done

    def has(self, command: str) -> bool:
        return f"\n  {command} " in self.run("--help").stdout

    def start(self) -> None:
        for name in self.urls:
            self.launch("node", name)
        self.await_all("/healthz")

    def launch(self, role: str, name: str) -> None:
        own = {"TIDEMARK_NOTE_DIR": str(self.folder / "notes"), "TIDEMARK_JAVA_OPTS": "-Xmx600m"}
        command = [f"{self.release}/tidemark", role, f"--config={self.folder}/cluster.toml", f"--name={name}"]
        with (self.folder / f"{name}.log").open("ab") as log:
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | own))

    def add_gateway(self) -> str:
        """Returns its name."""
        self.run("init", "--dir", self.folder, "--gateways=127.0.0.1@london", f"--port={free_ports(1)}")
        [gateway] = tomllib.loads((self.folder / "gateways.toml").read_text())["gateway"]
        name: str = gateway["name"]
        self.gateways[name] = f"https://{gateway['client']}"
        self.launch("gateway", name)
        await_that("the gateway is ready", lambda: self.open("/readyz", name).status == 200)
        return name

    def await_all(self, probe: str) -> None:
        await_that(f"all pass {probe}", lambda: all(self.open(probe, name).status == 200 for name in self.urls))

    def stop(self) -> list[int]:
        """Sends SIGTERM to all at once, and returns their exit codes."""
        stopping, self.processes = self.processes, []
        for process in stopping:
            process.terminate()
        return [process.wait() for process in stopping]

    def open(self, path: str, node: str = "", method: str = "GET", body: object = None, last_id: str = "") -> Any:
        url = (self.urls | self.gateways)[node or random.choice(list(self.urls))] + path
        headers = {"Authorization": f"Bearer {self.token}"} | ({"Last-Event-ID": last_id} if last_id else {})
        request = urllib.request.Request(url, json.dumps(body).encode() if body else None, headers, method=method)
        try:
            return urllib.request.urlopen(request, timeout=60, context=self.tls)
        except urllib.error.HTTPError as problem:
            return problem

    def read(self, path: str, node: str = "", method: str = "GET", body: object = None) -> list[Any]:
        """The answer's lines, without what differs between owners. A 503 is asked again."""
        for _ in range(60):
            with self.open(path, node, method, body) as reply:
                text = reply.read().decode()
            if reply.status != 503:
                break
            time.sleep(1)
        if reply.status >= 300:
            sys.exit(f"{method} {path} gave {reply.status}: {text}")
        lines = json_lines(text)
        for line in lines:
            if isinstance(line, dict):
                line.pop("computed_by", None)
        return lines

    def stream(self, path: str, last_id: str = "") -> Iterator[tuple[str, Json | None]]:
        """Each event's id, and its result if it is one."""
        fields: dict[str, str] = {}
        with self.open(path, last_id=last_id) as reply:
            for line in reply if reply.status == 200 else []:
                name, _, value = line.decode().partition(":")
                if line != b"\n":
                    fields[name] = value.strip()
                    continue
                result = json.loads(fields["data"]) if "data" in fields and "event" not in fields else None
                if result:
                    result.pop("computed_by", None)
                if "id" in fields or result:
                    yield fields.get("id", ""), result
                fields = {}


class Subscriber(threading.Thread):
    """Follows one stream by `Last-Event-ID`, from node to node."""

    def __init__(self, cluster: Machines, path: str) -> None:
        super().__init__(daemon=True)
        self.cluster, self.path = cluster, path
        self.results: list[Json] = []
        self.is_wanted = True
        self.start()

    def run(self) -> None:
        last_id = ""
        while self.is_wanted:
            try:
                for place, result in self.cluster.stream(self.path, last_id):
                    last_id = place or last_id
                    self.results += [result] if result else []
            except BROKEN_CONNECTION:
                pass
            time.sleep(0.3)


class Producer(threading.Thread):
    """Sends some hundred events a second on uneven keys, and sends each again, unchanged, until it is saved."""

    def __init__(self, cluster: Machines, has_cards: bool) -> None:
        super().__init__(daemon=True)
        self.cluster, self.has_cards = cluster, has_cards
        self.random = random.Random(1)
        self.made: list[Json] = []
        self.unsaved: list[Json] = []
        self.is_making = True
        self.target = ""
        self.start()

    def make(self) -> None:
        key = f"m{int(self.random.paretovariate(0.7)) % 300}"
        event: Json = {"id": f"e{len(self.made)}", "key": key, "kind": "signal", "sent": now()}
        if self.random.random() < 0.6:
            event |= {"kind": "authorization", "amount": self.random.randint(1, 9_000)}
        if self.has_cards:
            event["card"] = f"c{self.random.randrange(400)}"
        self.made.append(event)
        self.unsaved.append(event)

    def run(self) -> None:
        while self.is_making or self.unsaved:
            time.sleep(0.1)
            for _ in range(50 if self.is_making else 0):
                self.make()
            try:
                self.unsaved = send(self.cluster, self.unsaved[:2000], self.target) + self.unsaved[2000:]
            except BROKEN_CONNECTION:
                continue

    def finish(self) -> None:
        self.is_making = False
        await_that("every event has its receipt", lambda: not self.is_alive(), seconds=60)


def send(cluster: Machines, events: list[Json], node: str = "") -> list[Json]:
    """Returns those that are not known to be saved."""
    with cluster.open("/v1/events", node, "POST", events) as reply:
        receipts = json.load(reply)
    if reply.status >= 300:
        return events
    return [event for event, receipt in zip(events, receipts, strict=True) if receipt["status"] != "saved"]
