"""What deployment.md promises under Security, and that neither strangers nor one token can fill a node's heap."""
import contextlib
import http.client
import itertools
import json
import re
import shutil
import socket
import ssl
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import web
from cluster import ROOT, tidemark
from contract_attacks import all_alive, dial, peer_urls
from contract_cli import exits
from contract_refusals import on_own_ports, run_node
from faults import PATIENCE, STALL
from polls import ASK, ERROR, WELCOME, frame, hello, number, read_frame
from visitor import same
from web import SECOND, now

SMALL_HEAP = {"TIDEMARK_JAVA_OPTS": "-Xmx384m"}
CROWD = 400_000  # events of one key, all within 5 ms, so that each authorization pairs with each signal


def token(v, right):
    return (v.cluster.folder / f"tokens/{right}.token").read_text().strip()


def call(v, node, method, target, body=None, right="administer"):
    """(status, body), or (None, the error)"""
    trusting = ssl.create_default_context(cafile=v.cluster.folder / "tls/ca.pem")
    try:
        with contextlib.closing(http.client.HTTPSConnection(urlsplit(v.cluster.urls[node]).netloc, timeout=PATIENCE, context=trusting)) as connection:
            connection.request(method, target, body, {"Authorization": f"Bearer {token(v, right)}"})
            response = connection.getresponse()
            return response.status, response.read()
    except web.BROKEN as error:
        return None, repr(error)


def serves(v, node):
    status, receipts = call(v, node, "POST", "/v1/events", json.dumps([v.event()]))
    return status == 200 and b"provisional" not in call(v, node, "GET", web.path("windows", json.loads(receipts)[0]["window"], "keys", "k", wait="20s"))[1]


def other_authority(v):
    """The certificate and key of a node of the same name and host, from another authority."""
    folder = v.cluster.folder.parent / "other-authority"
    tidemark("init", "--dir", folder, "--hosts", "127.0.0.1@virginia")
    return folder / f"tls/{v.node}.pem", folder / f"tls/{v.node}.key"


def certificate(v, node):
    return v.cluster.folder / f"tls/{node}.pem", v.cluster.folder / f"tls/{node}.key"


def peers(v):
    cluster, (_, second, third) = v.cluster, v.cluster.names

    def admitted(files, version):
        """In TLS 1.3 a refusal comes after the handshake, and a peer has 5 s to say who it is."""
        context = ssl.create_default_context(cafile=cluster.folder / "tls/ca.pem")
        context.check_hostname, context.minimum_version, context.maximum_version = False, version, version
        if files:
            context.load_cert_chain(*files)
        try:
            with context.wrap_socket(dial(peer_urls(cluster)[1])) as line:
                line.settimeout(3)
                with contextlib.suppress(TimeoutError):
                    return bool(line.recv(1))
                return True
        except OSError:
            return False

    new, old = ssl.TLSVersion.TLSv1_3, ssl.TLSVersion.TLSv1_2
    for what, files, version, wanted in (("a node's certificate", certificate(v, v.node), new, True), ("TLS 1.2", certificate(v, v.node), old, False),
                                         ("no certificate", None, new, False), ("another authority's", other_authority(v), new, False)):
        yield same(f"the peer port admits {what}", admitted(files, version), wanted)
    cluster.kill([third])
    for source, target in zip(certificate(v, second), certificate(v, third)):
        shutil.copyfile(source, target)
    with cluster.by_hand(third) as process:
        web.eventually(lambda: process.poll() is not None or call(v, third, "GET", "/healthz")[0] == 200)
        yield same("ready with another node's certificate", web.eventually(lambda: call(v, third, "GET", "/readyz")[0] == 200, 2 * STALL), False)
    yield same("the others go on", web.eventually(lambda: serves(v, v.node)), True)


def overhear(host, files, command):
    """All that a command sends to an impostor at this host, who has this certificate, or speaks in clear. `command` gets its address."""
    heard, context = [], ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    if files:
        context.load_cert_chain(*files)
    with socket.create_server((host, 0)) as server:
        server.settimeout(0.2)
        with subprocess.Popen(command(f"{host}:{server.getsockname()[1]}"), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            deadline = time.monotonic() + PATIENCE
            while process.poll() is None and len(heard) < 2 and time.monotonic() < deadline:
                with contextlib.suppress(OSError), server.accept()[0] as plain:
                    heard.append(b"")
                    plain.settimeout(3)
                    with context.wrap_socket(plain, server_side=True) if files else plain as line:
                        while data := line.recv(65536):
                            heard[-1] += data
                            line.settimeout(0.5)
            process.kill()
    return b"".join(heard)


def impostors(v):
    """`send` speaks through the Java client, and `get` speaks HTTP. The first case shows that a token would be seen."""
    secret, own, file = token(v, "administer"), certificate(v, v.node), v.cluster.folder / "one.ndjson"
    file.write_text(json.dumps(v.event(sent=None)) + "\n")
    cases = [("a true node", "https://", "127.0.0.1", own, True), ("another authority", "https://", "127.0.0.1", other_authority(v), False),
             ("another host", "https://", "127.0.0.2", own, False), ("http://", "http://", "127.0.0.1", None, False), ("no scheme", "", "127.0.0.1", None, False)]
    for words in (["send", file], ["get", "k"]):
        for what, scheme, host, files, wanted in cases:
            heard = overhear(host, files, lambda address: [ROOT / "tidemark", *words, "--url", scheme + address, "--ca", v.cluster.folder / "tls/ca.pem", "--token", secret])
            yield same(f"{words[0]} gives its token to {what}", secret.encode() in heard, wanted)


def unsecured(v):
    folder = v.cluster.folder.parent / "unsecured"
    yield exits("init", tidemark("init", "--dir", folder, "--insecure", "--clock-bound", "5ms"), 0)
    text = on_own_ports(v, (config := folder / "cluster.toml").read_text())
    name, address = re.search(r'\[\[node]]\nname = "(.*)"', text)[1], re.search(r'client = "(.*)"', text)[1]
    for port in ("client", "peer"):
        config.write_text(text.replace(f'{port} = "127.0.0.1', f'{port} = "0.0.0.0', 1))
        done = run_node(config, name)
        yield done.returncode == 78 and "--insecure" in done.stderr, f"a {port} port beyond loopback: {done.returncode} {done.stderr[-400:]}"
    config.write_text(text)
    with subprocess.Popen([ROOT / "tidemark", "node", "--config", config, "--name", name], stderr=subprocess.DEVNULL) as process:
        try:
            yield same("it runs on loopback", web.eventually(lambda: web.call(f"http://{address}", "/healthz").status == 200), True)
            for fault, body in (("cut", {"nodes": []}), ("clock", {"reset": True}), ("slow", {"ms": 0})):
                yield same(f"the control {fault}, though not simulated", web.call(f"http://{address}", f"/v1/faults/{fault}", "POST", body).status, 404)
        finally:
            process.kill()


def client_hello():
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="127.0.0.1").do_handshake()
    return outgoing.read()


def heap_stays_bounded(v):
    """Each attack offers one node several times its heap."""
    url, hello, done = v.cluster.urls[v.node], client_hello(), threading.Event()
    trusting = ssl.create_default_context(cafile=v.cluster.folder / "tls/ca.pem")

    def long_names(turn):
        return b"[" + b",".join(b'{"%09d%s":1}' % (turn * 1000 + n, b"x" * 49_990) for n in range(145)) + b"]"

    def stranger(target, junk):
        while not done.is_set():
            with contextlib.suppress(OSError), dial(target) as line:
                line.settimeout(2)
                line.sendall(hello)
                while junk and not done.is_set():
                    line.sendall(junk)
                line.recv(1)

    def abandon(body):
        with contextlib.suppress(OSError), trusting.wrap_socket(dial(url), server_hostname="127.0.0.1") as line:
            line.sendall(f"POST /v1/events HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token(v, 'send')}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)

    def survived(what):
        yield all_alive(v, f"after {what}")
        yield same(f"serves after {what}", web.eventually(lambda: serves(v, v.node), PATIENCE), True)

    for turn in range(100):
        yield (status := call(v, v.node, "POST", "/v1/events", long_names(turn))[0]) in (207, 400, 413, 429, 503), f"long names get {status}"
    yield from survived("long names")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(abandon, [b"[" + b"{}," * 2_000_000 + b"{}]"] * 200))
    yield from survived("abandoned bodies")
    for target in (url, peer_urls(v.cluster)[0]):
        done.clear()
        with ThreadPoolExecutor(240) as pool:
            for junk in [b""] * 210 + [bytes(2**20)] * 30:
                pool.submit(stranger, target, junk)
            time.sleep(STALL)
            done.set()
        yield from survived(f"bytes behind hellos at {target}")


def reads_stay_bounded(v):
    """One token asks one owner through every node, and then reads a crowded window, open and final. Each attack asks for more than a heap."""
    cluster, trusting = v.cluster, ssl.create_default_context(cafile=v.cluster.folder / "tls/ca.pem")
    later = struct.pack("<q", v.rules.start(now()) + 3600 * SECOND)

    def text(data):
        return number(len(data)) + data

    def finals_of(keys):
        return b"\0" + later + b"\2\0\0" + number(len(keys)) + b"".join(map(text, keys)) + number(0)

    def ask(node, query, done):
        """Node 0 is asked for every partition, so it owns some. No answer is read."""
        while not done.is_set():
            with contextlib.suppress(OSError), trusting.wrap_socket(dial(cluster.urls[node]), server_hostname="127.0.0.1") as line:
                line.settimeout(STALL)
                line.sendall(hello(token(v, "read").encode()))
                for call_number in itertools.takewhile(lambda _: not done.wait(0.01), itertools.count(1)):
                    line.sendall(frame(ASK, call_number, number(0) + number(60 * SECOND) + number(call_number % 8) + query))

    def read(node, target, done):
        while not done.wait(0.01):
            statuses.add(call(v, node, "GET", target, right="read")[0])

    def flood(what, attack, requests):
        done = threading.Event()
        with ThreadPoolExecutor(len(requests) * len(cluster.names)) as pool:
            attacks = [pool.submit(attack, node, request, done) for request in requests for node in cluster.names]
            try:
                time.sleep(2 * STALL)
                served = [web.eventually(lambda: call(v, node, "POST", "/v1/events", json.dumps([v.event()]))[0] == 200, PATIENCE) for node in cluster.names]
                served += [web.eventually(lambda: call(v, node, "GET", web.path("windows", old, "keys", "k"))[0] == 200, PATIENCE) for node in cluster.names]
            finally:
                done.set()
            for each in attacks:
                each.result()
        yield all(served), f"Another token saves and reads during {what}: {served}"
        yield all_alive(v, f"after {what}")

    with trusting.wrap_socket(dial(cluster.urls[v.node]), server_hostname="127.0.0.1") as line:
        line.sendall(hello(token(v, "read").encode()))
        yield same("a welcome, without which no ask is read", read_frame(line)[0], WELCOME)
        line.sendall(frame(ASK, 1, number(0) + number(0) + number(0) + finals_of([b"k"])))
        yield (reply := read_frame(line))[0] != ERROR, f"Asks that can't be read would test nothing: {reply}"
    statuses, old = set(), v.rules.start(now())
    yield from flood("asks with long keys", ask, [b"\3" + text(b"\xff" * 2**18) + later])
    yield from flood("asks with many keys", ask, [finals_of([b"%064d" % n for n in range(16_000)]), finals_of([b"%c" % (32 + n % 95) for n in range(500_000)])])
    window = v.rules.start(now()) + 2 * v.rules.window
    yield same("a hold", call(v, v.node, "PUT", "/v1/holds/crowd", json.dumps({"from": window}))[0], 200)
    web.sleep_until(window + v.rules.window)
    for batch in range(CROWD // 10_000):
        events = [make("crowd", id=f"{batch}-{n}", earliest=window + n, latest=window + n) for make in (v.event, v.signal) for n in range(5000)]
        yield same("the crowd is saved", web.eventually(lambda: call(v, v.node, "POST", "/v1/events", json.dumps(events))[0] == 200), True)
    crowd = "windows", window, "keys", "crowd"
    reads = [web.path(*crowd), web.path(*crowd, "pairs", limit=10_000), web.path(*crowd, "pairs", grade="certain"), web.path(*crowd, "events", limit=10_000)] * 8
    yield from flood("reads of an open window", read, reads)
    call(v, v.node, "DELETE", "/v1/holds/crowd")
    yield from flood("reads of a final window", read, reads)
    yield 200 in statuses and statuses <= {200, 429, 503, None}, f"The reads got {statuses}."
    result = json.loads(call(v, v.node, "GET", web.path(*crowd, wait="25s"))[1])
    yield same("the crowd's final", [result["totals"]["count"], result["pairs"]["status"], result["pairs"]["certain"]], [CROWD // 2, "final", (CROWD // 2) ** 2])
