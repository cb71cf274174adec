"""A reader that opens thousands of long polls and then only waits. It speaks just enough of docs/reference/binary-protocol.md."""
import contextlib
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import web
from faults import PATIENCE
from rules import is_final
from web import SECOND, now

POLLS = 3000  # on each node, all for one partition; within every limit of docs/reference/limits.md
WATCHED = 30  # windows
LONGEST_DELAY = 5 * SECOND  # the lag at which docs/alerts.yml calls finals stalled
MAGIC, ERROR, HELLO, WELCOME, ASK = b"\xb7TDM", 0, 1, 2, 7
VERSION = 2  # of the protocol


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def frame(kind, call, body):
    rest = bytes([kind]) + number(call) + body
    return struct.pack("<i", len(rest)) + rest


def hello(token: bytes = b"") -> bytes:
    """The first bytes of a connection."""
    return MAGIC + frame(HELLO, 0, number(VERSION) + (b"\1" + number(len(token)) + token if token else b"\0"))


def read_bytes(line, count):
    data = b""
    while len(data) < count:
        if not (more := line.recv(count - len(data))):
            raise ConnectionError("The node has closed the connection.")
        data += more
    return data


def read_frame(line):
    """(its type, what follows that)"""
    (length,) = struct.unpack("<i", read_bytes(line, 4))
    rest = read_bytes(line, length)
    return rest[0], rest[1:]


def open_polls(url):
    """Asks the node for the changes of a key of partition 0 that never has an event. Returns the connection."""
    address = urlsplit(url)
    line = socket.create_connection((address.hostname, address.port))
    line.sendall(hello())
    kind, welcome = read_frame(line)
    if kind != WELCOME:
        raise ConnectionError(f"No welcome: {welcome}")
    node, only_x = welcome[1], number(0) + number(0) + number(1) + number(1) + b"x" + number(0)
    changes = number(0) + b"\1" + struct.pack("<q", 0) + only_x + b"\0"
    line.sendall(b"".join(frame(ASK, call, number(node) + number(60 * SECOND) + changes) for call in range(1, POLLS + 1)))
    return line


def unread_bytes(line):
    try:
        return len(line.recv(2**20, socket.MSG_DONTWAIT)) or None
    except BlockingIOError:
        return 0


def idle(faults):
    """Each window must become final in time, with all of its keys, while every node holds the polls. Each node must own every key."""
    cluster = faults.cluster

    def watch(window):
        def final():
            reply = faults.client.window(faults.random.choice(cluster.names), window, wait="10s", timeout=PATIENCE)
            return reply.status == 200 and reply.body and all(map(is_final, reply.body))
        web.sleep_until(end := window + faults.rules.window)
        faults.client.note("polled", window=window, delay=now() - end if web.eventually(final, PATIENCE) else None)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(WATCHED) as pool:
        lines = {node: stack.enter_context(open_polls(url)) for node, url in cluster.urls.items()}
        first = faults.rules.start(now())
        watching = pool.map(watch, range(first, first + WATCHED * faults.rules.window, faults.rules.window))
        web.sleep_until(first + WATCHED * faults.rules.window)
        for node, line in lines.items():  # polls that were refused or answered would test nothing
            faults.saw("takes polls", (unread := unread_bytes(line)) == 0, [node, "sent this many bytes", unread])
        list(watching)
