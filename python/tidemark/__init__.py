"""A client for Tidemark's HTTP interface. docs/reference/python.md is its manual."""

from ._client import Client
from ._errors import NotSaved, Problem, TidemarkError, Unreachable
from ._stream import Stream
from ._values import Alert, Bounds, Event, KeyTotals, Pairs, Receipt, Result, Totals, ViewResult

__all__ = [
    "Alert",
    "Bounds",
    "Client",
    "Event",
    "KeyTotals",
    "NotSaved",
    "Pairs",
    "Problem",
    "Receipt",
    "Result",
    "Stream",
    "TidemarkError",
    "Totals",
    "Unreachable",
    "ViewResult",
]
