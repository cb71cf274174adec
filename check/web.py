"""HTTP and server-sent events, as a plain outside client speaks them."""
import http.client
import json
import socket
import time
from dataclasses import dataclass, field
from urllib.parse import quote, urlencode, urlsplit

MS, SECOND = 1_000, 1_000_000
BROKEN = (OSError, http.client.HTTPException)


def now():
    """The true time: the nodes' simulated clocks are offsets from this machine's."""
    return time.time_ns() // 1000


def sleep_until(moment):
    time.sleep(max(0, moment - now()) / SECOND)


def eventually(attempt, seconds=60):
    """Repeats `attempt` until it returns something true, and returns that, or its last answer."""
    deadline = time.monotonic() + seconds
    while not (answer := attempt()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return answer


def path(*segments, **query):
    query = {name.rstrip("_"): value for name, value in query.items() if value is not None}
    tail = "?" + urlencode(query, doseq=True, quote_via=quote) if query else ""
    return "/v1/" + "/".join(quote(str(s), safe="") for s in segments) + tail


@dataclass
class Reply:
    status: int | None  # None: no whole answer came
    body: object = None
    media: str = ""
    headers: dict = field(default_factory=dict, repr=False)


def connect(url, timeout):
    return http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout)


def call(url, target, method="GET", body=None, timeout=30, headers=None):
    """One call. A list or dict is sent as JSON; bytes, or an iterator of them, as they are."""
    if isinstance(body, (list, dict)):
        body = json.dumps(body).encode()
    connection = connect(url, timeout)
    try:
        connection.request(method, target, body, {"Content-Type": "application/json", **(headers or {})})
        response = connection.getresponse()
        media = response.getheader("Content-Type", "").split(";")[0]
        return Reply(response.status, decode(media, response.read().decode()), media, dict(response.getheaders()))
    except BROKEN as error:
        return Reply(None, repr(error))
    finally:
        connection.close()


def decode(media, text):
    if media.endswith("ndjson"):
        return [json.loads(line) for line in text.splitlines()]
    return json.loads(text) if media.endswith("json") else text


def stream(url, target, last_id=None, timeout=10, stall=None):
    """Yields (id or None, data) until the stream breaks, (id, None) for a place without a final, and (None, None) for each comment.

    With `stall`, it first calls that, with the request sent and a tiny buffer that nobody reads.
    """
    connection = connect(url, timeout)
    try:
        if stall:
            connection.sock = socket.socket()
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.sock.settimeout(timeout)
            connection.sock.connect((connection.host, connection.port))
        connection.request("GET", target, headers={"Last-Event-ID": last_id} if last_id else {})
        if stall:
            stall()
        response, fields = connection.getresponse(), {}
        while response.status == 200 and (line := response.readline().decode()).endswith("\n"):
            if line.strip():
                name, _, value = line.rstrip("\r\n").partition(":")
                fields[name] = value.removeprefix(" ")
            else:
                is_result = fields.get("event") not in ("position", "end")
                yield fields.get("id"), json.loads(fields.get("data", "null")) if is_result else None
                fields = {}
    except BROKEN:
        return
    finally:
        connection.close()
