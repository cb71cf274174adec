#!/usr/bin/env python3
"""Floods one node of a local cluster with TLS and tokens, and reports what an honest client saw meanwhile.

In the project's root: bench/probes/floods.py [--port P] [FLOOD...]
Each flood gets a new cluster of three nodes, each with a 2 GB heap and 2,048 files. docs/reference/limits.md has the limits
that these floods run into. The exit code is 1 if the node stopped or the honest client was refused.
"""
import argparse, contextlib, http.client, json, os, pathlib, re, resource, shutil, socket, ssl, struct, subprocess, sys, tempfile, threading, time

FILES = 2048


class Cluster:
    def __init__(self, port):
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="floods-"))
        self.port = port
        subprocess.run(["./tidemark", "up", "--dir", self.folder, "--nodes", "3", "--port", str(port), "--secure", "--detach"],
                       env={**os.environ, "TIDEMARK_JAVA_OPTS": "-Xmx2g"}, check=True, capture_output=True,
                       preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES)))
        self.pid = json.loads((self.folder / "nodes.json").read_text())[0]["pid"]
        self.peer_port = int(re.search(r'peer = ".*:(\d+)"', (self.folder / "cluster.toml").read_text())[1])
        self.tls = ssl.create_default_context(cafile=self.folder / "tls/ca.pem")
        self.sockets = []

    def close(self):
        for each in self.sockets:
            each.close()
        subprocess.run(["./tidemark", "down", "--dir", self.folder], capture_output=True)
        shutil.rmtree(self.folder)

    def token(self, right):
        return (self.folder / f"tokens/{right}.token").read_text().strip()

    def call(self, path, body=None):
        """The honest client: a new connection for each call, with a token of its own."""
        with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", self.port, timeout=10, context=self.tls)) as node:
            try:
                node.request("POST" if body else "GET", path, body and json.dumps(body), {"Authorization": "Bearer " + self.token("administer")})
                reply = node.getresponse()
                return reply.status, reply.read()
            except (OSError, http.client.HTTPException) as error:
                return None, repr(error).encode()

    def open(self, count, says=None, port=None, tls=True):
        """Opens connections that say something, and then neither say nor read any more."""
        for _ in range(count):
            with contextlib.suppress(OSError):
                plain = socket.socket()
                plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                plain.settimeout(0.5 if says else 0.05)
                plain.connect(("127.0.0.1", port or self.port))
                self.sockets.append(self.tls.wrap_socket(plain, server_hostname="127.0.0.1") if says and tls else plain)
                self.sockets[-1].sendall(says or b"")

    def head(self, line, right, more=""):
        return f"{line} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self.token(right)}\r\n{more}\r\n".encode()

    def history(self):
        """Saves 30 batches of 20,000 keys each, and returns the first window."""
        windows = []
        for batch in range(30):
            sent = time.time_ns() // 1000
            events = [{"id": f"h{batch}", "key": f"merchant-with-a-long-name-{key}", "kind": "authorization", "amount": key, "sent": sent} for key in range(20_000)]
            windows += [receipt["window"] for receipt in json.loads(self.call("/v1/events", events)[1])[:1] if "window" in receipt]
            time.sleep(0.7)
        return windows[0]

    def files(self):
        with contextlib.suppress(OSError):
            return len(os.listdir(f"/proc/{self.pid}/fd"))


def idle(cluster):
    return lambda: cluster.open(2500)


def idle_on_peer_port(cluster):
    return lambda: [cluster.open(2500, port=cluster.peer_port) for _ in range(3)]


def unfinished_headers(cluster):
    return lambda: cluster.open(2200, b"GET /healthz HTTP/1.1\r\n" + b"a:b\r\n" * 20)


def many_headers(cluster):
    return lambda: cluster.open(1500, b"GET /healthz HTTP/1.1\r\n" + b"a:b\r\n" * 20_000)


def handshakes(cluster):
    """Replays one TLS hello, which costs the sender nothing, from another address."""
    hello = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        cluster.tls.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="127.0.0.1").do_handshake()
    hello = hello.read()

    def flood():
        recent, until = [], time.monotonic() + 20
        while time.monotonic() < until:
            with contextlib.suppress(OSError):
                recent.append(socket.create_connection(("127.0.0.1", cluster.port), 0.05, ("127.0.0.2", 0)))
                recent[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                recent[-1].sendall(hello)
            if len(recent) > 6000:
                recent.pop(0).close()
    return flood


def unread_streams(cluster):
    request = cluster.head(f"GET /v1/results?from={cluster.history()}", "read")
    return lambda: cluster.open(300, request)


def asks(cluster, query, count, owners=1):
    """A hello in the binary protocol, and then one query many times, for each partition and some of its owners."""
    def number(value):
        return bytes([value & 127 | 128, value >> 7] if value > 127 else [value])

    def frame(kind, call, body):
        rest = bytes([kind]) + number(call) + body
        return struct.pack("<i", len(rest)) + rest
    token, partitions = cluster.token("read").encode(), len({path.name for path in cluster.folder.glob("data/*/history/archive-*")})
    return b"\xb7TDM" + frame(1, 0, bytes([2, 1, len(token)]) + token) + b"".join(
        frame(7, call, bytes([call % owners, 0, call // owners % partitions]) + query) for call in range(1, count + 1))


def unread_answers(cluster):
    """The same over the binary protocol: each connection asks for the history 1,000 times."""
    says = asks(cluster, b"\0" + struct.pack("<q", cluster.history()) + b"\2\0\1\0", 1000)
    return lambda: cluster.open(300, says)


def costly_queries(cluster):
    """Each query makes an owner read 2 MB of history to find no key, so no answer is large."""
    says = asks(cluster, b"\0" + struct.pack("<q", cluster.history()) + b"\2\0\0\1\1x\0", 12_000, owners=3)

    def flood():
        for _ in range(30):
            cluster.open(1, says)
            time.sleep(1)
            while cluster.sockets:
                cluster.sockets.pop().close()
    return flood


def unread_receipts(cluster):
    """A body of 1 MB that is no events gets 500,000 refusals."""
    body = b"[" + b"1," * 499_999 + b"1]"
    return lambda: cluster.open(100, cluster.head("POST /v1/events", "send", f"Content-Length: {len(body)}\r\n") + body)


def suffer(cluster, flood):
    attack = threading.Thread(target=flood(cluster), daemon=True)
    attack.start()
    seconds, failures, most_files, started, ended = [], 0, 0, time.monotonic(), None
    while cluster.files() and time.monotonic() < (ended or started + 60) + 15:
        ended = ended or (None if attack.is_alive() else time.monotonic())
        before = time.monotonic()
        status, receipts = cluster.call("/v1/events", [{"id": f"p{before}", "key": "honest", "kind": "authorization", "amount": 1, "sent": time.time_ns() // 1000}])
        status, result = cluster.call(f"/v1/windows/{json.loads(receipts)[0]['window']}/keys/honest?wait=8s") if status == 200 else (status, receipts)
        if status == 200 and json.loads(result)["pairs"]["status"] == "final":
            seconds.append(time.monotonic() - before)
        else:
            failures += 1
            print(f"    {before - started:.0f} s in: {status} {result[:300].decode()}", flush=True)
            time.sleep(0.5)
        most_files = max(most_files, cluster.files() or 0)
    limits = [line for line in cluster.call("/metrics")[1].decode().splitlines() if line.startswith("tidemark_client_") and "_total" in line and not line.endswith(" 0.0")]
    print(f"{flood.__name__}: the node {'runs' if cluster.files() else 'HAS STOPPED'}; files: at most {most_files}, then {cluster.files()};",
          f"an event's way to its final: {len(seconds)} times, in at most {max(seconds, default=0):.1f} s, and {failures} failures", *[f"\n    {line}" for line in limits], flush=True)
    return cluster.files() and not failures


FLOODS = {flood.__name__: flood for flood in (idle, idle_on_peer_port, unfinished_headers, many_headers, handshakes,
                                              unread_streams, unread_answers, costly_queries, unread_receipts)}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7600)
    parser.add_argument("floods", nargs="*", help=", ".join(FLOODS))
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    survived = []
    for name in options.floods or FLOODS:
        with contextlib.closing(Cluster(options.port)) as cluster:
            survived.append(suffer(cluster, FLOODS[name]))
    sys.exit(not all(survived))
