"""Sends a batch until each event has its last receipt."""

import json
import time
from collections.abc import Sequence
from typing import NoReturn

from ._errors import NotSaved, Problem, Unreachable
from ._transport import Address, Addresses, Failed, Request, Tries
from ._values import Event, Receipt

_PASSING_REFUSALS = {"overloaded", "unavailable", "disk-full", "clock-untrusted"}
_JSON = {"Content-Type": "application/json"}


def send(addresses: Addresses, events: Sequence[Event]) -> list[Receipt]:
    now = time.time_ns() // 1000
    texts = [json.dumps({**event, "sent": _sent_of(event, now)}, allow_nan=False, default=_refuse) for event in events]
    for event in events:
        event["sent"] = _sent_of(event, now)
    delivery = _Delivery(events, texts)
    tries = Tries(addresses, addresses.patience_s)
    try:
        while delivery.pending:
            address = addresses.current
            again = delivery.attempt(address)
            if again:
                # Every node refuses a busy key alike.
                go_on = tries.stay if all("busy" in receipt for receipt in again) else tries.move_on
                go_on(address, Failed(again[0].get("detail"), in_doubt=False, untrusted=delivery.untrusted))
    except (Problem, Unreachable) as end:
        raise NotSaved(delivery.give_up(end)) from end
    receipts = delivery.receipts()
    if any(receipt["status"] != "saved" for receipt in receipts):
        raise NotSaved(receipts)
    return receipts


def _refuse(value: object) -> NoReturn:
    raise TypeError(f"An event can't have {value!r}. Give an int, a str or a bool, and money as whole cents.")


def _sent_of(event: Event, now: int) -> object:
    return now if event.get("sent") is None else event["sent"]


class _Delivery:
    """An event whose copy may have been saved is never called refused, whatever later attempts are told."""

    def __init__(self, events: Sequence[Event], texts: Sequence[str]) -> None:
        self.pending = list(range(len(events)))
        self.untrusted = False
        self._ids = [event.get("id") for event in events]
        self._texts = texts
        self._latest: dict[int, Receipt] = {}
        self._in_doubt: set[int] = set()

    def attempt(self, address: Address) -> list[Receipt]:
        """Returns the receipts of the events that need another attempt."""
        body = f"[{','.join(self._texts[index] for index in self.pending)}]".encode()
        self.untrusted = False
        try:
            receipts: list[Receipt] = address.call(Request("POST", "/v1/events", _JSON, body))
            if not isinstance(receipts, list) or len(receipts) != len(self.pending):
                raise Failed("Its answer is no list of these events' receipts.", in_doubt=True)
        except Failed as failure:
            self.untrusted = failure.untrusted
            receipts = [
                self._unknown(index, str(failure))
                if failure.in_doubt
                else self._refused(index, "unavailable", str(failure))
                for index in self.pending
            ]
        self._latest.update(zip(self.pending, receipts, strict=True))
        self._in_doubt.update(index for index in self.pending if self._latest[index]["status"] == "unknown")
        self.pending = [index for index in self.pending if _needs_another_attempt(self._latest[index])]
        return [self._latest[index] for index in self.pending]

    def give_up(self, why: Problem | Unreachable) -> list[Receipt]:
        if isinstance(why, Problem):
            self._latest.update((index, self._refused(index, why.code, why.detail)) for index in self.pending)
        return self.receipts()

    def receipts(self) -> list[Receipt]:
        return [
            self._unknown(index, f"An attempt had no answer. The last was refused: {receipt.get('detail')}")
            if receipt["status"] == "refused" and index in self._in_doubt
            else receipt
            for index, receipt in sorted(self._latest.items())
        ]

    def _unknown(self, index: int, detail: str) -> Receipt:
        return {"id": self._ids[index], "status": "unknown", "detail": detail}

    def _refused(self, index: int, code: str, detail: str) -> Receipt:
        return {"id": self._ids[index], "status": "refused", "code": code, "detail": detail}


def _needs_another_attempt(receipt: Receipt) -> bool:
    return receipt["status"] == "unknown" or receipt.get("code") in _PASSING_REFUSALS
