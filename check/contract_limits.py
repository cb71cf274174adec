"""What limits.md promises, on a secure cluster whose limits are set low."""
import contextlib
import http.client
import json
import socket
import ssl
from collections import Counter
from urllib.parse import urlsplit

import web
from visitor import same
from web import SECOND, now

STRANGERS, STREAMS, CONNECTIONS = 256, 8, 64
OPTIONS = {"TIDEMARK_JAVA_OPTS": f"-Dtidemark.limit.unauthenticated_connections={STRANGERS} -Dtidemark.limit.streams={STREAMS} "
                                 f"-Dtidemark.limit.connections={CONNECTIONS}"}
DEADLINE = 10 + 5  # seconds for a first request: the document's, and time to notice


def is_closed(line):
    """Reads whatever has come, without waiting."""
    line.setblocking(False)
    try:
        while line.recv(65536):
            pass
    except (BlockingIOError, ssl.SSLWantReadError):
        return False
    except OSError:
        pass
    return True


def floods(v):
    cluster, address = v.cluster, urlsplit(v.cluster.urls[v.node])
    trusting = ssl.create_default_context(cafile=cluster.folder / "tls/ca.pem")
    tokens = {right: (cluster.folder / f"tokens/{right}.token").read_text().strip() for right in ("send", "hold", "read", "administer")}

    def begin(token, method, target, body=None, headers=None):
        connection = http.client.HTTPSConnection(address.netloc, timeout=30, context=trusting)
        connection.request(method, target, body and json.dumps(body), {"Authorization": f"Bearer {tokens[token]}", **(headers or {})})
        return connection, connection.getresponse()

    def call(*arguments):
        connection, response = begin(*arguments)
        with contextlib.closing(connection):
            return response.status, json.loads(response.read())

    def serves(when):
        status, receipts = call("send", "POST", "/v1/events", [v.event()])
        yield same(f"saving {when}", status, 200)
        _, result = call("administer", "GET", web.path("windows", receipts[0]["window"], "keys", "k", wait="20s"))
        yield same(f"a final {when}", result["totals"]["status"], "final")

    with contextlib.ExitStack() as held:
        idle = [held.enter_context(socket.create_connection((address.hostname, address.port), 30)) for _ in range(8 * STRANGERS)]
        unfinished = held.enter_context(trusting.wrap_socket(socket.create_connection((address.hostname, address.port), 30), server_hostname=address.hostname))
        unfinished.sendall(b"GET /v1/status HTTP/1.1\r\nHost: x\r\n")
        began = now()
        yield from serves("among idle strangers")
        yield (still := sum(not is_closed(line) for line in idle)) <= STRANGERS, f"{still} strangers' connections are open"
        web.sleep_until(began + DEADLINE * SECOND)
        yield same("open after the deadline", sum(not is_closed(line) for line in [*idle, unfinished]), 0)
    with contextlib.ExitStack() as held:
        streams = [begin("read", "GET", "/v1/results?from=0") for _ in range(4 * STREAMS)]
        for connection, _ in streams:
            held.callback(connection.close)
        yield same("answers to one token's streams", set(Counter(response.status for _, response in streams)), {200, 429})
        yield from ((response.getheader("Retry-After") and json.loads(response.read())["code"] == "overloaded", response.getheaders())
                    for _, response in streams if response.status == 429)
        still = sum(response.status == 200 and not is_closed(connection.sock) for connection, response in streams)
        yield still <= STREAMS * 3 // 4, f"one token has {still} of {STREAMS} streams"
        connection, response = begin("administer", "GET", "/v1/results")
        held.callback(connection.close)
        yield same("another token's stream", response.status, 200)
        yield from serves("among unread streams")
    yield same("a body that could never fit", call("send", "POST", "/v1/events", None, {"Content-Length": str(2**25 + 1)})[0], 413)
    yield same("a hold", call("hold", "PUT", "/v1/holds/mine", {"from": now() + SECOND})[0], 200)
    yield same("who placed it", call("read", "GET", "/v1/status")[1]["holds_placed_by"], {"mine": "hold"})
    yield same("stopped nodes", [node for node in cluster.names if not cluster.alive(node)], [])
