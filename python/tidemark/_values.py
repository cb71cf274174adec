"""The contract's JSON. Times are microseconds since the Unix epoch, and money is whole cents."""

import json
from decimal import Decimal
from typing import Any, Literal, NotRequired, TypedDict

Status = Literal["provisional", "incomplete", "final"]
Grade = Literal["certain", "likely", "possible", "none"]

# Both have members that depend on the cluster's statements.
Event = dict[str, Any]
Alert = dict[str, Any]


class Receipt(TypedDict):
    id: str | None
    status: Literal["saved", "refused", "unknown"]
    earliest: NotRequired[int]
    latest: NotRequired[int]
    window: NotRequired[int]
    identity: NotRequired[str]
    code: NotRequired[str]
    detail: NotRequired[str]
    busy: NotRequired[dict[str, Any]]


class Totals(TypedDict):
    status: Status
    count: int
    sum: int
    sum_low: int
    sum_high: int
    signals: int


class Pairs(TypedDict):
    status: Status
    certain: int
    likely: int
    possible: int
    digest: str


class KeyTotals(TypedDict):
    key: str
    window: int
    computed_by: str
    complete_before: NotRequired[int]
    totals: Totals


class Result(KeyTotals):
    pairs: Pairs


class Bounds(TypedDict):
    value: int | Decimal | None
    low: int | Decimal | None
    high: int | Decimal | None


class ViewResult(TypedDict):
    view: str
    version: int
    key: list[str | int]
    window_start: int
    window_end: int
    status: Status
    grade: Grade
    values: dict[str, Bounds]
    partial: NotRequired[bool]
    complete_before: NotRequired[int]


def parse(text: str | bytes) -> Any:
    """Fractions become Decimals, since a float would round them."""
    return json.loads(text, parse_float=Decimal)
