"""Follows server-sent events from one address to the next."""

import math
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing
from typing import Any, Generic, NamedTuple, Self, TypeVar

from ._errors import Problem
from ._transport import LOG, Address, Addresses, Failed, Request, Tries, error_of
from ._values import parse

T = TypeVar("T")

# Nodes write a comment every two seconds. This is added to the time that any answer may take.
_QUIET_S = 3


class _Event(NamedTuple):
    type: str
    id: str | None
    data: Any


class Stream(Generic[T]):
    """Yields each result once and in order, whichever nodes fail. One thread may use it.

    `position` is the place behind the result that was yielded last. A stream that is given it yields the rest.
    """

    def __init__(
        self,
        addresses: Addresses,
        path: str,
        *,
        has_start: bool,
        position: str | None,
        on_position: Callable[[str], object] | None,
        on_incomplete: Callable[[dict[str, Any]], object] | None,
    ) -> None:
        if position and not (position.isascii() and position.isprintable()):
            raise ValueError(f"{position!r} is no position. Give one that a stream has had, unchanged.")
        self.position = position or None
        self._addresses, self._path = addresses, path
        self._on_position, self._on_incomplete = on_position, on_incomplete
        self._reported = self.position
        self._events = self._follow(math.inf if has_start or self.position else addresses.patience_s)
        self._unread: list[_Event] = []
        self._broken: BaseException | None = None
        if not has_start and not self.position:
            # The first event says what "now" is. Whatever the caller sends from here on is in the stream.
            first = next(self._events)
            if first.type == "position":
                self.position = first.id
                self._report()
            else:
                self._unread.append(first)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        self._report()
        while event := self._unread.pop() if self._unread else self._next_event():
            self.position = event.id or self.position
            if not event.type:
                result: T = event.data
                return result
            if event.type == "incomplete" and self._on_incomplete:
                self._on_incomplete(event.data)
            elif event.type == "incomplete":
                LOG.warning("These windows are incomplete, after an accepted loss: %s", event.data)
            self._report()
        raise StopIteration

    def close(self) -> None:
        self._unread.clear()
        self._broken = None
        self._events.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.close()

    def _next_event(self) -> _Event | None:
        """A generator that has raised ends at the next call, which would pass for the end of the span."""
        if isinstance(self._broken, Problem):
            raise self._broken
        if self._broken:
            self._events, self._broken = self._follow(math.inf), None
        try:
            return next(self._events, None)
        except BaseException as error:
            self._broken = error
            raise

    def _report(self) -> None:
        if self._on_position and self.position and self.position != self._reported:
            self._on_position(self.position)
            self._reported = self.position

    def _follow(self, first_patience_s: float) -> Generator[_Event, None, None]:
        tries = Tries(self._addresses, first_patience_s)
        while True:
            address = self._addresses.current
            try:
                with closing(self._read(address)) as events:
                    for event in events:
                        # A resumed stream repeats its id first, also on a node that can give no more.
                        if event.id and event.id != self.position:
                            tries = Tries(self._addresses, math.inf)
                        yield event
                return
            except Failed as failure:
                tries.move_on(address, failure)

    def _read(self, address: Address) -> Generator[_Event, None, None]:
        headers = {"Last-Event-ID": self.position} if self.position else {}
        with address.open(Request("GET", self._path, headers, wait_s=_QUIET_S)) as response:
            if response.status == 204:
                return
            for event in _events_in(response):
                if event.type == "problem":
                    raise error_of(event.data)
                yield event
                if event.type == "end":
                    return
            raise Failed("The stream broke off.", in_doubt=False)


def _events_in(lines: Iterable[bytes]) -> Iterator[_Event]:
    """An event counts only at the blank line that ends it, since it may be cut short before."""
    fields: dict[bytes, bytes] = {}
    for line in lines:
        if line not in (b"\n", b"\r\n"):
            name, _, value = line.rstrip(b"\r\n").partition(b":")
            fields[name] = value.removeprefix(b" ")
            continue
        if b"data" in fields:
            yield _Event(fields.get(b"event", b"").decode(), fields.get(b"id", b"").decode(), parse(fields[b"data"]))
        fields = {}
