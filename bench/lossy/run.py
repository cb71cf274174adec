#!/usr/bin/env python3
"""Runs `tidemark bench` on real TCP, with the regions' distances and lost packets beneath it.

Each region is a network namespace of its own, which no packet leaves but through forward.c. It needs Linux,
root, gcc and iproute2. It prints bench's report, and then each window's times and the nodes' counts of losses.

    bench/lossy/run.py workloads/everyday.json --nodes 48 --per-process 4 --rate 240000 --lose-one-in 8000
"""

import argparse
import contextlib
import ctypes
import fcntl
import os
import re
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TIDEMARK = ROOT / "tidemark"
REGIONS = 6
CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
COUNTERS = ["tcp_retransmissions", "tail_probes", "spare_bytes_sent", "spare_first_arrivals"]
LIBC = ctypes.CDLL(None, use_errno=True)


def run(*command: object) -> None:
    subprocess.run([str(word) for word in command], check=True, stdout=sys.stderr)


class Region:
    """A network namespace with a TUN device. It ends with the last process that uses it."""

    def __init__(self, number: int, mtu: int, sysctls: list[str]) -> None:
        if LIBC.unshare(CLONE_NEWNET):
            sys.exit(f"Can't make a network namespace: {os.strerror(ctypes.get_errno())}. Run this as root.")
        self.namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
        self.device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN | IFF_NO_PI))
        run("ip", "link", "set", "lo", "up")
        run("ip", "link", "set", "wan", "up", "mtu", mtu, "txqueuelen", 20_000)
        run("ip", "address", "add", f"10.9.{number}.1/32", "dev", "wan")
        run("ip", "route", "add", "10.8.0.0/16", "dev", "wan")
        for setting in sysctls:
            name, value = setting.split("=")
            Path("/proc/sys/net/ipv4", name).write_text(value)

    def enter(self) -> None:
        """Moves this process here, and so the processes that it starts next."""
        if LIBC.setns(self.namespace, CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "setns")


class Trial(contextlib.ExitStack):
    """One cluster under one load. All its processes are killed when it closes."""

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__()
        self.options = options
        self.folder = Path(options.keep or self.enter_context(tempfile.TemporaryDirectory(prefix="lossy-"))).resolve()
        self.folder.mkdir(exist_ok=not options.keep)
        self.config = self.folder / "cluster.toml"
        self.write_cluster_file()
        self.cluster = tomllib.loads(self.config.read_text())
        self.regions = [Region(number, options.mtu, options.sysctl) for number in range(REGIONS)]

    def write_cluster_file(self) -> None:
        hosts = ",".join(f"10.8.{node % REGIONS}.1" for node in range(self.options.nodes))
        security = ""
        if self.options.secure:
            run(TIDEMARK, "init", "--dir", self.folder, "--hosts", hosts)
            security = "".join("\n\n" + part for part in self.config.read_text().split("\n\n") if "[security" in part)
        run(TIDEMARK, "bench", "cluster-file", self.options.workload, "--hosts", hosts, "--out", self.config)
        self.config.write_text(self.config.read_text().replace("[[node]]", '[[node]]\nlisten = "0.0.0.0"') + security)

    def start(self, log: str, *command: object, keep_open: tuple[int, ...] = ()) -> subprocess.Popen[bytes]:
        with open(self.folder / f"{log}.log", "wb") as out:
            process = subprocess.Popen([str(word) for word in command], stdout=out, stderr=out, pass_fds=keep_open)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_network(self) -> None:
        program = self.folder / "forward"
        run("gcc", "-O2", "-Wall", "-pthread", "-o", program, Path(__file__).with_name("forward.c"))
        loss = 1 / self.options.lose_one_in if self.options.lose_one_in else 0
        devices = tuple(region.device for region in self.regions)
        round_trips = [ms for row in self.cluster["regions"]["round_trip_ms"] for ms in row]
        self.start("forward", program, loss, REGIONS, *devices, *round_trips, keep_open=devices)

    def start_nodes(self) -> None:
        sharing = self.options.per_process
        processes = -(-self.options.nodes // sharing)
        threads = len(os.sched_getaffinity(0)) // processes + 1
        os.environ["TIDEMARK_JAVA_OPTS"] = (
            f"-Dtidemark.processes={processes} -Xms{384 * sharing}m -Xmx{1024 * sharing}m"
            f" -XX:ParallelGCThreads={threads} -XX:ConcGCThreads=1 -XX:CICompilerCount=2 "
            + os.environ.get("TIDEMARK_JAVA_OPTS", "")
        )
        for number, region in enumerate(self.regions):
            region.enter()
            names = [node["name"] for node in self.cluster["node"][number::REGIONS]]
            for first in range(0, len(names), sharing):
                group = [f"--name={name}" for name in names[first : first + sharing]]
                self.start(names[first], TIDEMARK, "node", "--config", self.config, "--insecure", *group)
        self.ask_all("/metrics")
        run(TIDEMARK, "found", "--dir", self.folder)
        self.ask_all("/readyz")

    def ask(self, address: str) -> str:
        request, tls = urllib.request.Request(f"http://{address}"), None
        if self.options.secure:
            token = (self.folder / "tokens/administer.token").read_text().strip()
            request = urllib.request.Request(f"https://{address}", headers={"Authorization": f"Bearer {token}"})
            tls = ssl.create_default_context(cafile=self.folder / "tls/ca.pem")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        return str(opener.open(request, timeout=5).read().decode())

    def ask_all(self, path: str) -> str:
        """Every node's answer. It waits for those that give none yet."""
        deadline = time.monotonic() + 60
        answers: list[str] = []
        while len(answers) < self.options.nodes:
            node = self.cluster["node"][len(answers)]
            try:
                answers.append(self.ask(node["client"] + path))
            except OSError as error:
                if time.monotonic() > deadline:
                    sys.exit(f"{node['name']} does not answer {path}: {error}. --keep saves its log.")
                time.sleep(0.2)
            self.regions[len(answers) % REGIONS].enter()
        return "\n".join(answers)

    def offer_load(self) -> list[Path]:
        flags = ["--cluster", self.config, "--rate", self.options.rate, "--seconds", self.options.seconds]
        flags += ["--start-at", int(time.time()) + 8]
        files = [self.folder / f"{number}.part" for number in range(REGIONS)]
        parts = []
        for number, region in enumerate(self.regions):
            region.enter()
            own = ["--part", f"{number}/{REGIONS}", "--out", files[number]]
            parts.append(self.start(f"part-{number}", TIDEMARK, "bench", self.options.workload, *flags, *own))
        for number, part in enumerate(parts):
            if part.wait():
                sys.stderr.write((self.folder / f"part-{number}.log").read_text())
        return files

    def report(self, parts: list[Path]) -> int:
        metrics = self.ask_all("/metrics")
        windows = self.folder / "windows.csv"
        code = subprocess.call([TIDEMARK, "bench", "merge", "--windows", windows, *parts])
        if windows.exists():
            rows = [line.split(",") for line in windows.read_text().splitlines()]
            for column in (1, 2):
                print(*(row[column].split(".")[0] for row in rows), file=sys.stderr)
        for name in COUNTERS:
            counts = re.findall(rf"^tidemark_{name}_total (\S+)$", metrics, re.MULTILINE)
            print(name, round(sum(map(float, counts))), file=sys.stderr)
        return code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--per-process", type=int, default=2, help="nodes of one region that share a JVM")
    parser.add_argument("--rate", type=int, default=60_000, help="events a second")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--lose-one-in", type=int, default=0, metavar="PACKETS", help="default: lose none")
    # Off by default, so that figures compare with earlier ones. It shows what TLS adds to a loss, and has no gain to
    # measure. Turn it on after a change to the transport. See journal/lost-packets.md.
    parser.add_argument("--secure", action="store_true", help="with TLS and tokens")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--sysctl", action="append", default=[], help="of net.ipv4, as tcp_slow_start_after_idle=0")
    parser.add_argument("--keep", metavar="FOLDER", help="a new folder, in which the data and the logs stay")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with Trial(parser.parse_args()) as trial:
        trial.start_network()
        trial.start_nodes()
        return trial.report(trial.offer_load())


if __name__ == "__main__":
    sys.exit(main())
