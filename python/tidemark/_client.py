import json
import math
import operator
import os
import ssl
import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Self, SupportsIndex
from urllib.parse import quote, urlencode

from . import _sending
from ._stream import Stream
from ._transport import Address, Addresses, Request
from ._values import Alert, Event, KeyTotals, Receipt, Result, ViewResult

ViewKey = str | int | bool | Sequence[str | int | bool]


class Client:
    """Calls a cluster at the first of `urls` that works. They are nodes or gateways. Any thread may use it.

    `ca` is the file of the cluster's authority. Without it, https trusts the system's authorities.
    An address that is silent for `timeout` seconds is left, and no attempt begins after `patience` seconds.
    A read raises `Problem` if a node says no, and `Unreachable` if none could answer.
    """

    def __init__(
        self,
        urls: str | Iterable[str],
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout: float = 3,
        patience: float = 25,
    ) -> None:
        listed = list(dict.fromkeys(url.strip() for url in (urls.split(",") if isinstance(urls, str) else urls)))
        if not listed:
            raise ValueError("Give the address of at least one node or gateway.")
        token = token and token.strip()
        if token and not (token.isascii() and token.isprintable()):
            raise ValueError("The token has a line end within it, or a character that is not ASCII.")
        is_secure = [url.lower().startswith("https:") for url in listed]
        if any(is_secure) and not all(is_secure):
            raise ValueError("Some addresses have TLS and some have none. Write all as https://HOST:PORT.")
        tls = ssl.create_default_context(cafile=ca) if ca or all(is_secure) else None
        self._addresses = Addresses([Address(url, tls, token, timeout) for url in listed], patience)

    def close(self) -> None:
        """Closes the idle connections. Each stream has its own `close`."""
        for address in self._addresses.all:
            address.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.close()

    def send(self, events: Iterable[Event]) -> list[Receipt]:
        """Returns the receipts once every event is saved, and otherwise raises `NotSaved`.

        An event without `sent` gets one, in the caller's own dict. So sending the same dicts again is always safe.
        """
        if isinstance(events, Mapping):
            raise TypeError("Give a list of events, also for one.")
        return _sending.send(self._addresses, list(events))

    def result(self, key: str, window: int, *, wait: float = 0) -> Result:
        """One key's totals and pairs in the window that starts then. It waits up to `wait` seconds for the final."""
        result: Result = self._get(_path("windows", window, "keys", key), wait)
        return result

    def totals(self, keys: str | Iterable[str], *, last: int = 1, allow_stale: bool = False) -> list[KeyTotals]:
        """Each key's totals in the `last` windows, as they stand. The open window is each key's last."""
        totals: list[KeyTotals] = self._get("/v1/totals", key=_listed(keys), last=last, allow_stale=allow_stale)
        return totals

    def find_event(
        self, key: str, id: str, *, kind: str | None = None, sent: int | None = None, wait: float = 0
    ) -> Event:
        """The copy that counts. If there is none, the `Problem` has `body["final"]`: whether none ever will."""
        event: Event = self._get(_path("keys", key, "events", id), wait, kind=kind, sent=sent)
        return event

    def view(self, view: str, key: ViewKey, *, window_end: int | None = None, wait: float = 0) -> ViewResult:
        """One key of a view, by default in the newest final window. `key` has a value for each column of GROUP BY."""
        result: ViewResult = self._get(_path("views", view, "keys", *_view_key(key)), wait, window_end=window_end)
        return result

    def fresh(
        self, keys: Iterable[tuple[str, ViewKey]], event: Event | None = None, *, allow_stale: bool = False
    ) -> list[ViewResult]:
        """Each (view, key) as it stands now. `event` counts once in them, whether or not it has been sent."""
        body = {"keys": [{"view": view, "key": _view_key(key)} for view, key in keys], "event": event}
        headers = {"Content-Type": "application/json"}
        path = "/v1/views/read" + ("?allow_stale=true" if allow_stale else "")
        results: list[ViewResult] = self._call(Request("POST", path, headers, json.dumps(body).encode()))
        return results

    def sql(self, statements: str, *, wait: float = 60) -> dict[str, Any]:
        """Runs statements once, however many attempts that takes. They are in force when it returns."""
        headers = {"Content-Type": "text/plain; charset=utf-8", "Idempotency-Key": str(uuid.uuid4())}
        schema: dict[str, Any] = self._call(Request("POST", "/v1/sql", headers, statements.encode(), wait))
        return schema

    def finals(
        self,
        keys: str | Iterable[str] | None = None,
        *,
        start: int | None = None,
        end: int | None = None,
        position: str | None = None,
        on_position: Callable[[str], object] | None = None,
        on_incomplete: Callable[[dict[str, Any]], object] | None = None,
    ) -> Stream[Result]:
        """Follows the finals of those keys, or of all. It begins at `position`, or else at `start`, or else now.

        `on_position` gets each place before which the caller has handled all, also while the stream is quiet.
        `on_incomplete` gets the times that an accepted loss has left incomplete. Without it they are logged.
        """
        wanted = None if keys is None else _listed(keys)
        if wanted == []:
            raise ValueError("`keys` is empty. Give None to follow all keys.")
        return Stream(
            self._addresses,
            "/v1/results" + _query({"key": wanted, "from": start, "to": end}),
            has_start=start is not None,
            position=position,
            on_position=on_position,
            on_incomplete=on_incomplete,
        )

    def alerts(
        self,
        view: str,
        *,
        start: int | None = None,
        end: int | None = None,
        position: str | None = None,
        on_position: Callable[[str], object] | None = None,
        on_incomplete: Callable[[dict[str, Any]], object] | None = None,
    ) -> Stream[Alert]:
        """Follows a view's alerts through all of its versions. The other arguments are those of `finals`."""
        return Stream(
            self._addresses,
            _path("views", view, "alerts") + _query({"from": start, "to": end}),
            has_start=start is not None,
            position=position,
            on_position=on_position,
            on_incomplete=on_incomplete,
        )

    def _get(self, path: str, wait_s: float = 0, **parameters: object) -> Any:
        query = _query({**parameters, "wait": f"{math.ceil(wait_s * 1000)}ms" if wait_s else None})
        return self._call(Request("GET", path + query, {"Accept": "application/json"}, wait_s=max(0, wait_s)))

    def _call(self, request: Request) -> Any:
        return self._addresses.first_answer(lambda address: address.call(request))


def _each(values: object) -> Iterable[object]:
    return values if isinstance(values, Iterable) and not isinstance(values, str | bytes) else [values]


def _listed(values: str | Iterable[str]) -> list[str | int]:
    return [_plain(value) for value in _each(values)]


def _plain(value: object) -> str | int:
    """The text or number that an event would carry. `str()` may spell a key that nobody has, as it does of an enum."""
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, bool) or not isinstance(value, SupportsIndex):
        raise TypeError(f"Give a str or an int, not {value!r}.")
    return operator.index(value)


def _view_key(key: ViewKey) -> list[str | int]:
    """A view has a boolean as the text `true` or `false`."""
    return [json.dumps(value) if isinstance(value, bool) else _plain(value) for value in _each(key)]


def _path(*segments: str | int) -> str:
    # Dots too, or a proxy would resolve the keys "." and "..".
    return "/v1/" + "/".join(quote(str(_plain(segment)), safe="").replace(".", "%2E") for segment in segments)


def _query(parameters: Mapping[str, object]) -> str:
    given = {
        name: _plain(value) if isinstance(value, str) else value
        for name, value in parameters.items()
        if value is not None
    }
    return "?" + urlencode(given, doseq=True, quote_via=quote) if given else ""
