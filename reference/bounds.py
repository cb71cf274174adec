"""A view's bounds and grades in one window, as docs/reference/expressions.md defines them.

A choice takes each doubtful event as in or out, and each doubtful subquery as true or false. Where there are few,
`Window.verify` tries every choice by SQL's rules alone, and so holds these definitions to what they promise.
"""

import itertools
import math
from dataclasses import dataclass
from typing import Any

from expressions import (
    COMPARISONS,
    Event,
    Tree,
    apply,
    is_decimal,
    of_events,
    operands,
    root,
    squared_deviations,
)

CONSTANT, LINEAR = ("constant",), ("linear",)
INEQUALITIES = ("<", "<=", ">", ">=")
FEW = 16
UNBOUNDED = [-math.inf, math.inf]


def is_zeroed_sum(tree: Tree) -> bool:
    return tree[0] == "COALESCE" and tree[1][:2] == ("aggregate", "SUM") and tree[2:] == (("literal", 0),)


def form(tree: Tree) -> Tree | None:
    """CONSTANT, LINEAR, or the COUNT by which something linear is divided. None for anything else."""
    kind, *parts = tree
    if kind == "literal":
        return None if parts[0] is None or isinstance(parts[0], bool) else CONSTANT
    if kind == "aggregate":
        return {"COUNT": LINEAR, "SUM": LINEAR, "AVG": (kind, "COUNT", *parts[1:])}.get(parts[0])
    if kind not in ("+", "-", "*", "/"):
        return LINEAR if is_zeroed_sum(tree) else None
    a, b = map(form, parts)
    if b == CONSTANT or (a == CONSTANT and kind != "/") or (a == b and kind in "+-"):
        return a if b == CONSTANT else b
    return parts[1] if kind == "/" and a in (CONSTANT, LINEAR) and parts[1][:2] == ("aggregate", "COUNT") else None


def numerator(tree: Tree, events: list[Event]) -> Any:
    """The value of something that has a form, times its divisor. A sum of nothing counts as 0."""
    kind, *parts = tree
    if kind == "aggregate" and parts[0] != "COUNT":
        return sum(operands(tree, events))
    if kind in ("aggregate", "literal") or is_zeroed_sum(tree):
        return of_events(tree, events)
    values, whole = [numerator(part, events) for part in parts], form(tree)
    if kind == "/" and form(parts[1]) != CONSTANT:
        return values[0]
    if kind in "+-" and whole not in (CONSTANT, LINEAR) and whole is not None:
        count = of_events(whole, events)
        values = [x * count if form(part) == CONSTANT else x for x, part in zip(values, parts, strict=True)]
    return apply(kind, values)


def aggregates(tree: Tree, only_needed: bool = False) -> list[Tree]:
    """Those of something that has a form. It is NULL if a needed one has no operands."""
    kind, *parts = tree
    if kind == "aggregate":
        return [] if only_needed and parts[0] == "COUNT" else [tree]
    if kind == "literal" or (only_needed and is_zeroed_sum(tree)):
        return []
    divisor = [parts[1]] if kind == "/" and form(parts[1]) != CONSTANT else []
    return divisor + [each for part in parts for each in aggregates(part, only_needed)]


@dataclass
class Span:
    """It lies from the least to the greatest of `ends`, or is NULL. With no ends it is surely NULL."""

    ends: list[Any]
    may_be_null: bool = False

    def range(self) -> list[Any]:
        return UNBOUNDED if math.inf in self.ends else [min(self.ends), max(self.ends)] if self.ends else []

    def outcomes(self) -> list[Any]:
        return self.range() + [None] * self.may_be_null


def span_of(outcomes: list[Any]) -> Span:
    return Span([x for x in outcomes if x is not None], None in outcomes)


def quotient(a: Span, b: Span, by_integer: bool) -> Span:
    divisors = b.range()
    if not a.ends or not divisors or divisors == [0, 0]:
        return Span([], True)
    if divisors[0] <= 0 <= divisors[1]:
        if not by_integer or divisors == UNBOUNDED:
            return Span(UNBOUNDED, True)
        divisors += [x for x in (-1, 0, 1) if divisors[0] <= x <= divisors[1]]
    may_be_null = a.may_be_null or b.may_be_null or 0 in divisors
    if a.range() == UNBOUNDED:
        return Span(UNBOUNDED, may_be_null)
    return Span([apply("/", [x, y]) for x in a.range() for y in divisors if y], may_be_null)


def combined(kind: str, spans: list[Span]) -> Span:
    """Interval arithmetic: each operand may be anywhere in its span, whatever the others are."""
    may_be_null = any(span.may_be_null for span in spans)
    if kind not in ("AND", "OR", "IS", "CASE", "COALESCE") and all(span.ends for span in spans):
        if kind in COMPARISONS:
            (a_low, a_high), (b_low, b_high) = (span.range() for span in spans)
            orders = range((a_low > b_high) - (a_low < b_high), (a_high > b_low) - (a_high < b_low) + 1)
            return Span([COMPARISONS[kind](order, 0) for order in orders], may_be_null)
        if any(span.range() == UNBOUNDED for span in spans):
            return Span(UNBOUNDED, may_be_null)
    return span_of([apply(kind, list(each)) for each in itertools.product(*(span.outcomes() for span in spans))])


@dataclass
class Window:
    """Of one key's events: all that each may be, where None is out of the window, and what those in the value are."""

    options: list[list[Event | None]]
    filed: list[Event]

    def giving(self, aggregate: Tree) -> tuple[list[Event], list[Event]]:
        """The events that surely give it an operand, and those that only may."""
        sure: list[Event] = []
        doubtful: list[Event] = []
        for each in self.options:
            given = [e for e in each if e and operands(aggregate, [e])]
            (sure if len(given) == len(each) else doubtful).extend(given[:1])
        return sure, doubtful

    def totals(self, tree: Tree) -> tuple[set[Any], set[Any]]:
        """The numerators of the choices in which some event gives one of its aggregates an operand, and of the rest."""
        empty, own = numerator(tree, []), aggregates(tree)
        found: set[Any] = set()
        idle = {empty}
        for each in self.options:
            given = [e for e in each if e and any(operands(one, [e]) for one in own)]
            more = {total + numerator(tree, [e]) - empty for total in found | idle for e in given}
            found, idle = (more, set()) if len(given) == len(each) else (more | found, idle)
            # Only the extremes matter, and there may be very many totals between.
            found = {min(found), max(found)} if found else found
        return found, idle

    def has_needed(self, tree: Tree) -> tuple[bool, bool]:
        """Whether each aggregate that it needs surely has an operand, and whether each may."""
        given = [self.giving(each) for each in aggregates(tree, only_needed=True)]
        return all(sure for sure, _ in given), all(sure + doubtful for sure, doubtful in given)

    def span(self, tree: Tree) -> Span:
        kind, *parts = tree
        if kind in ("literal", "own"):
            return span_of(parts if kind == "literal" else parts[0])
        if form(tree) == LINEAR:
            surely_known, maybe_known = self.has_needed(tree)
            return Span(list(set.union(*self.totals(tree))) if maybe_known else [], not surely_known)
        if kind == "/":
            return quotient(self.span(parts[0]), self.span(parts[1]), not is_decimal(parts[1]))
        if kind != "aggregate":
            return combined(kind, [self.span(part) for part in parts])
        if parts[0] == "AVG":
            total = ("COALESCE", (kind, "SUM", *parts[1:]), ("literal", 0))
            return quotient(self.span(total), self.span((kind, "COUNT", *parts[1:])), True)
        sure, doubtful = self.giving(tree)
        if parts[0] == "STDDEV_SAMP":
            given = [operands(tree, events) for events in (sure, sure + doubtful)]
            deviations = Span([squared_deviations(each) for each in given])
            variance = quotient(deviations, Span([max(len(each) - 1, 0) for each in given]), True)
            return Span([root(x) for x in variance.ends], variance.may_be_null)
        choices = [sure, sure + doubtful, *([*sure, e] for e in doubtful)]
        return span_of([of_events(tree, choice) for choice in choices])

    def verdicts(self, having: Tree) -> tuple[bool, bool]:
        """Whether it surely holds, and whether it may."""
        kind, *sides = having
        if kind in ("AND", "OR"):
            surely, maybe = zip(*map(self.verdicts, sides), strict=True)
            return apply(kind, list(surely)), apply(kind, list(maybe))
        difference = ("-", *sides)
        if kind not in INEQUALITIES or form(difference) in (None, CONSTANT):
            outcomes = self.span(having).outcomes()
            return all(outcomes), any(outcomes)
        found, idle = self.totals(difference)
        totals = found if aggregates(difference, only_needed=True) else found | idle
        holds = [COMPARISONS[kind](total, 0) for total in totals]
        surely_known, maybe_known = self.has_needed(difference)
        return surely_known and all(holds), maybe_known and any(holds)

    def grade(self, having: Tree) -> str:
        surely, maybe = self.verdicts(having)
        return "certain" if surely else "likely" if of_events(having, self.filed) else "possible" if maybe else "none"

    def verify(self, values: list[Tree], having: Tree | None) -> None:
        if math.prod(map(len, self.options)) > FEW:
            return
        choices = [[e for e in pick if e] for pick in itertools.product(*self.options)]
        for tree in values:
            span, true = self.span(tree), span_of([of_events(tree, choice) for choice in choices])
            assert span.may_be_null or not true.may_be_null, tree
            assert all(span.ends and span.range()[0] <= x <= span.range()[1] for x in true.ends), tree
            is_exact = form(tree) == LINEAR and not span.may_be_null
            assert span.range() == true.range() or not is_exact, tree
        for comparison in comparisons(having) if having else []:
            outcomes = [bool(of_events(comparison, choice)) for choice in choices]
            (surely, maybe), difference = self.verdicts(comparison), ("-", *comparison[1:])
            assert (all(outcomes) or not surely) and (maybe or not any(outcomes)), comparison
            is_linear = comparison[0] in INEQUALITIES and form(difference)
            if is_linear and (self.has_needed(difference)[0] or len(aggregates(difference)) == 1):
                assert (surely, maybe) == (all(outcomes), any(outcomes)), comparison


def comparisons(having: Tree) -> list[Tree]:
    return [each for part in having[1:] for each in comparisons(part)] if having[0] in ("AND", "OR") else [having]
