from collections.abc import Mapping
from typing import Any

from ._values import Receipt


class TidemarkError(Exception):
    """The base of this package's errors."""


class Problem(TidemarkError):
    """A node's answer that a whole call has failed. `body` has all of its members."""

    def __init__(self, body: Mapping[str, Any]) -> None:
        super().__init__(body)
        self.body = body
        self.status: int = body["status"]
        self.code: str = body["code"]
        self.detail: str = body["detail"]

    def __str__(self) -> str:
        return f"{self.status} {self.code}: {self.detail}"


class Unreachable(TidemarkError):
    """No address gave an answer in time. The message has the last trouble of each."""


class NotSaved(TidemarkError):
    """Some events of a call were refused, or may or may not be saved. `receipts` has one for each of all its events."""

    def __init__(self, receipts: list[Receipt]) -> None:
        super().__init__(receipts)
        self.receipts = receipts

    def __str__(self) -> str:
        others = [receipt for receipt in self.receipts if receipt["status"] != "saved"]
        first = others[0]
        fate = "may count" if first["status"] == "unknown" else f"was refused as {first.get('code')}"
        return (
            f"{len(others)} of {len(self.receipts)} events are not confirmed. "
            f"The first, {first['id']!r}, {fate}: {first.get('detail')}"
        )
