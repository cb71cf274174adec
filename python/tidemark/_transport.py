"""Single attempts over HTTP, and the choice of an address for each."""

import http.client
import logging
import os
import random
import selectors
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any, TypeVar
from urllib.parse import urlsplit

from ._errors import Problem, Unreachable
from ._values import parse

LOG = logging.getLogger("tidemark")
T = TypeVar("T")

_IDLE_CONNECTIONS = 16
_FIRST_PAUSE_S = 0.05
_LONGEST_PAUSE_S = 1.0
_SLICE_BYTES = 64 * 1024


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    headers: Mapping[str, str]
    body: bytes | None = None
    wait_s: float = 0


class Failed(Exception):
    """An attempt that may go better later, or at another address."""

    def __init__(self, why: object, *, in_doubt: bool, untrusted: bool = False) -> None:
        super().__init__(str(why))
        self.in_doubt = in_doubt
        self.untrusted = untrusted
        self.waited_s = 0.0  # How much of its request's `wait_s` the attempt has used.


def error_of(body: Mapping[str, Any]) -> Exception:
    """A look-up's 404 has `retry` too, but it is an answer, and another node would give the same."""
    problem = Problem(body)
    if problem.status >= 500 or problem.status in (408, 429):
        return Failed(problem, in_doubt=problem.code != "overloaded")
    return problem


class Address:
    """A node or a gateway, with the connections to it that are not in use."""

    def __init__(self, url: str, tls: ssl.SSLContext | None, token: str | None, timeout_s: float) -> None:
        parts = urlsplit(url)
        has_more = parts.path.strip("/") or parts.query or parts.username
        if parts.scheme not in ("http", "https") or not parts.hostname or has_more:
            raise ValueError(f"{url!r} is no address of a node. Write it as https://HOST:PORT.")
        if tls and parts.scheme == "http":
            raise ValueError(f"`ca` asks for TLS, but {url!r} has none. Write it as https://HOST:PORT.")
        self.url = url
        self._host, self._port = parts.hostname, parts.port or (443 if tls else 80)
        self._tls, self._timeout_s = tls, timeout_s
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._idle: deque[tuple[int, http.client.HTTPConnection]] = deque()

    def call(self, request: Request) -> Any:
        with self.open(request) as response:
            return parse(response.read())

    @contextmanager
    def open(self, request: Request) -> Iterator[http.client.HTTPResponse]:
        """Gives an answer that says success. Trouble while the caller reads it becomes a `Failed` too."""
        connection = self._take_idle() or self._connect()
        response, is_reusable = None, False
        began = time.monotonic()
        try:
            connection.sock.settimeout(self._timeout_s)
            self._send(connection, request)
            # After a slow upload, the end of the body is still in buffers on the way.
            connection.sock.settimeout(self._timeout_s + request.wait_s + time.monotonic() - began)
            response = connection.getresponse()
            if response.getheader("Content-Type") == "application/problem+json":
                raise error_of(parse(response.read()))
            if response.status not in (200, 204, 207):
                raise Failed(f"It answered {response.status}, and not as a Tidemark node would.", in_doubt=True)
            yield response
            is_reusable = response.isclosed() and not response.will_close
        except (Failed, OSError, http.client.HTTPException, ValueError) as broken:
            if isinstance(broken, TimeoutError):
                # A balancer may have dropped the idle ones in silence too, and each would take as long.
                self.close()
            failure = broken if isinstance(broken, Failed) else Failed(repr(broken), in_doubt=True)
            failure.waited_s = min(request.wait_s, time.monotonic() - began)
            raise failure from None
        finally:
            if is_reusable and len(self._idle) < _IDLE_CONNECTIONS:
                self._idle.append((os.getpid(), connection))
            else:
                if response:
                    response.close()
                connection.close()

    def close(self) -> None:
        while connection := self._take_idle():
            connection.close()

    def _send(self, connection: http.client.HTTPConnection, request: Request) -> None:
        """A socket's timeout bounds a whole write, so only a body in slices makes it a bound on silence."""
        headers, slices = {**self._headers, **request.headers}, None
        if request.body is not None:
            body = memoryview(request.body)
            headers["Content-Length"] = str(len(body))
            slices = (body[start : start + _SLICE_BYTES] for start in range(0, len(body), _SLICE_BYTES))
        connection.request(request.method, request.path, slices, headers)

    def _take_idle(self) -> http.client.HTTPConnection | None:
        while True:
            try:
                process, connection = self._idle.pop()
            except IndexError:
                return None
            # After a fork, two processes on one connection would get each other's answers.
            if process == os.getpid() and not _is_hung_up(connection):
                return connection
            connection.close()

    def _connect(self) -> http.client.HTTPConnection:
        connection = (
            http.client.HTTPSConnection(self._host, self._port, timeout=self._timeout_s, context=self._tls)
            if self._tls
            else http.client.HTTPConnection(self._host, self._port, timeout=self._timeout_s)
        )
        try:
            connection.connect()
        except OSError as refused:
            connection.close()
            untrusted = isinstance(refused, ssl.SSLCertVerificationError)
            raise Failed(refused, in_doubt=False, untrusted=untrusted) from refused
        # The kernel would else take megabytes at once, and their slow progress would look like silence.
        with suppress(AttributeError, OSError):
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 2 * _SLICE_BYTES)
        return connection


def _is_hung_up(connection: http.client.HTTPConnection) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


class Addresses:
    """Calls stay with one address until it fails. Any thread may use them."""

    def __init__(self, addresses: Sequence[Address], patience_s: float) -> None:
        self.all = addresses
        self.patience_s = patience_s
        self.current = addresses[0]

    def leave(self, failed: Address) -> None:
        if self.current is failed:
            self.current = self.all[(self.all.index(failed) + 1) % len(self.all)]

    def first_answer(self, attempt: Callable[[Address], T]) -> T:
        tries = Tries(self, self.patience_s)
        while True:
            address = self.current
            try:
                return attempt(address)
            except Failed as failure:
                tries.move_on(address, failure)


class Tries:
    """The failures of one call so far. It pauses between attempts, and raises `Unreachable` to end them."""

    def __init__(self, addresses: Addresses, patience_s: float) -> None:
        self._addresses = addresses
        self._deadline = time.monotonic() + patience_s
        self._pause_s = _FIRST_PAUSE_S
        self._troubles: dict[Address, Failed] = {}

    def move_on(self, address: Address, failure: Failed) -> None:
        self._addresses.leave(address)
        self.stay(address, failure)

    def stay(self, address: Address, failure: Failed) -> None:
        before = self._troubles.get(address)
        self._troubles[address] = failure
        if not before:
            LOG.warning("%s: %s", address.url, failure)
            # Each address may use up the wait once, or a long wait at a hanging one would leave the others untried.
            self._deadline += failure.waited_s
        untrusted = sum(trouble.untrusted for trouble in self._troubles.values())
        if time.monotonic() >= self._deadline or untrusted == len(self._addresses.all):
            raise Unreachable(" ".join(f"{one.url}: {trouble}" for one, trouble in self._troubles.items())) from None
        if self._addresses.current in self._troubles:
            time.sleep(self._pause_s * random.uniform(0.5, 1))
            self._pause_s = min(2 * self._pause_s, _LONGEST_PAUSE_S)
