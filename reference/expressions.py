"""Reads SQL's expressions into tuples, and says what each gives for one event or one set of events.

It trusts the text to be lawful. A number is an int or a Fraction, a time is in microseconds, and None is NULL.
"""

import math
import operator
import re
from collections.abc import Callable
from fractions import Fraction
from typing import Any

Event = dict[str, Any]
Tree = tuple[Any, ...]
SECONDS = {"SECOND": 1, "MINUTE": 60, "HOUR": 3600, "DAY": 86400}
AGGREGATES = ("COUNT", "SUM", "AVG", "MIN", "MAX", "STDDEV_SAMP")
COMPARISONS: dict[str, Callable[[Any, Any], bool]] = {
    "=": operator.eq,
    "<>": operator.ne,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
TRUE, NULL = ("literal", True), ("literal", None)

# The strings of the statements, under the names that have taken their places.
STRINGS: dict[str, str] = {}


class Parser:
    """`names` has the trees that SELECT has named. An aggregate is ("aggregate", function, operand, filter)."""

    def __init__(self, text: str, names: dict[str, Tree]) -> None:
        self.words = [*re.findall(r"\d+\.\d+|:?\w+|<>|[<>!]=|\S", text), ""]
        self.names = names
        self.inner = ""

    def take(self, *words: str) -> str:
        return self.words.pop(0).upper() if self.words[0].upper() in words else ""

    def listed(self) -> list[Tree]:
        items = [self.expression()]
        while self.take(",", "FROM", "FOR"):
            items.append(self.expression())
        self.take(")")
        return items

    def chain(self, operand: Callable[[], Tree], *operators: str) -> Tree:
        left = operand()
        while word := self.take(*operators):
            left = (word, left, operand())
        return left

    def expression(self) -> Tree:
        return self.chain(lambda: self.chain(self.condition, "AND"), "OR")

    def condition(self) -> Tree:
        if self.take("NOT"):
            return ("NOT", self.condition())
        left = self.sum()
        if word := self.take(*COMPARISONS):
            return (word, left, self.sum())
        is_test, negated = self.take("IS"), self.take("NOT")
        if is_test:
            left = ("IS", left, self.atom())
        elif self.take("BETWEEN"):
            least, _, most = self.sum(), self.take("AND"), self.sum()
            left = ("AND", (">=", left, least), ("<=", left, most))
        elif self.take("IN") and self.take("("):
            left = ("OR", *(("=", left, item) for item in self.listed()))
        elif self.take("LIKE"):
            left = ("LIKE", left, self.atom(), self.atom() if self.take("ESCAPE") else ("literal", ""))
        return ("NOT", left) if negated else left

    def sum(self) -> Tree:
        return self.chain(lambda: self.chain(self.atom, "*", "/"), "+", "-")

    def atom(self) -> Tree:
        word = self.words.pop(0)
        if word == "(":
            return self.listed()[0]
        if word in "+-":
            return (word, ("literal", 0), self.atom())
        if word[0].isdigit() or word[0] == ":":
            return ("literal", STRINGS[word[1:]] if word[0] == ":" else Fraction(word) if "." in word else int(word))
        if word.upper() in ("TRUE", "FALSE", "NULL"):
            return ("literal", {"TRUE": True, "FALSE": False, "NULL": None}[word.upper()])
        if word.upper() == "CASE":
            return self.case()
        if word.upper() == "INTERVAL":
            return ("interval", int(Fraction(self.atom()[1]) * SECONDS[self.words.pop(0).upper().rstrip("S")] * 10**6))
        if self.take("."):
            return ("outer" if self.inner not in ("", word) else "column", self.words.pop(0))
        return self.call(word.upper()) if self.take("(") else self.names.get(word, ("column", word))

    def subquery(self) -> Tree:
        while not self.take("WHERE"):
            self.inner = self.words.pop(0)
        condition, self.inner = self.listed()[0], ""
        return ("EXISTS", condition)

    def case(self) -> Tree:
        compared, parts = None if self.words[0].upper() == "WHEN" else self.expression(), []
        while self.take("WHEN"):
            when, _, then = self.expression(), self.take("THEN"), self.expression()
            parts += [("=", compared, when) if compared else when, then]
        otherwise, _ = self.expression() if self.take("ELSE") else NULL, self.take("END")
        return ("CASE", *parts, otherwise)

    def call(self, function: str) -> Tree:
        if function == "EXISTS":
            return self.subquery()
        if function == "TIMESTAMPDIFF":
            unit, _ = self.take(*SECONDS), self.take(",")
            return (function, ("literal", SECONDS[unit] * 1_000_000), *self.listed())
        if function not in AGGREGATES:
            return (function, *self.listed())
        names, self.names = self.names, {}
        function = self.take("DISTINCT") or function
        operand = ("literal", 1) if self.take("*") and self.take(")") else self.listed()[0]
        condition = self.listed()[0] if self.take("FILTER") and self.take("(") and self.take("WHERE") else TRUE
        self.names = names
        return ("aggregate", function, operand, condition)


def parse(text: str, names: dict[str, Tree] | None = None) -> Tree:
    return Parser(text, names or {}).expression()


def is_decimal(tree: Tree) -> bool:
    """Whether its type is DECIMAL, which the text alone decides."""
    kind, *parts = tree
    if kind == "literal":
        return isinstance(parts[0], Fraction)
    if kind == "own":
        return bool(parts[1])
    if kind == "aggregate":
        return parts[0] in ("AVG", "STDDEV_SAMP") or (parts[0] in ("SUM", "MIN", "MAX") and is_decimal(parts[1]))
    results = [*parts[1::2], parts[-1]] if kind == "CASE" else parts if kind in ("+", "-", "*", "COALESCE") else []
    return kind == "/" or any(map(is_decimal, results))


def rounded(number: Any, places: int = 6) -> Any:
    """A half goes away from zero."""
    unit = Fraction(10) ** -places
    return math.floor(abs(number) / unit + Fraction(1, 2)) * unit * (1 if number > 0 else -1)


def root(number: Any) -> Any:
    return rounded(Fraction(math.isqrt(math.floor(number * 10**14)), 10**7))


def like(text: str, pattern: str, escape: str) -> bool:
    parts = re.findall(f"{re.escape(escape)}.|." if escape else ".", pattern, re.S)
    wild = {"%": ".*", "_": "."}
    return bool(re.fullmatch("".join(wild.get(part, re.escape(part[-1])) for part in parts), text, re.S))


def substring(text: str, first: int, length: int = 10**30) -> str | None:
    return None if length < 0 else "".join(c for place, c in enumerate(text, 1) if first <= place < first + length)


# Each of these gives NULL if an operand is NULL.
STRICT: dict[str, Callable[..., Any]] = COMPARISONS | {
    "NOT": operator.not_,
    "+": operator.add,
    "-": operator.sub,
    "*": operator.mul,
    "/": lambda a, b: Fraction(a) / b if b else None,
    "LIKE": like,
    "SUBSTRING": substring,
    "TIMESTAMPDIFF": lambda unit, start, end: int(Fraction(end - start, unit)),
    "TO_TIMESTAMP_LTZ": lambda count, places: count * 10 ** (6 - places),
}


def apply(kind: str, values: list[Any]) -> Any:
    if kind in ("AND", "OR"):
        decisive = kind == "OR"
        return decisive if decisive in values else None if None in values else not decisive
    if kind == "IS":
        return values[0] is values[1]
    if kind == "CASE":
        return next((then for when, then in zip(values[::2], values[1::2], strict=False) if when), values[-1])
    if kind == "COALESCE":
        return next((value for value in values if value is not None), None)
    return None if None in values else STRICT[kind](*values)


def of_event(tree: Tree, event: Event) -> Any:
    """Within a subquery, the event has the authorization as "outer". Outside, it has the subqueries' "answers"."""
    kind, *parts = tree
    if kind == "EXISTS":
        return event["answers"][tree]
    if kind == "outer":
        return of_event(("column", *parts), event["outer"])
    if kind == "column":
        return (event["earliest"] + event["latest"]) // 2 if parts[0] == "event_time" else event.get(parts[0])
    return parts[0] if kind in ("literal", "interval") else apply(kind, [of_event(part, event) for part in parts])


def operands(aggregate: Tree, events: list[Event]) -> list[Any]:
    """What those events give it. Whatever is summed is first rounded to six places."""
    _, function, operand, condition = aggregate
    given = [x for e in events if of_event(condition, e) and (x := of_event(operand, e)) is not None]
    return [rounded(x) for x in given] if function in ("SUM", "AVG", "STDDEV_SAMP") and is_decimal(operand) else given


def squared_deviations(numbers: list[Any]) -> Any:
    return sum((x - Fraction(sum(numbers), len(numbers))) ** 2 for x in numbers)


def of_events(tree: Tree, events: list[Event]) -> Any:
    kind, *parts = tree
    if kind == "own":
        return parts[0][0]
    if kind != "aggregate":
        return parts[0] if kind == "literal" else apply(kind, [of_events(part, events) for part in parts])
    function, given = parts[0], operands(tree, events)
    if function in ("COUNT", "DISTINCT"):
        return len(given if function == "COUNT" else set(given))
    if function == "STDDEV_SAMP":
        return root(squared_deviations(given) / (len(given) - 1)) if len(given) > 1 else None
    if not given:
        return None
    return {"SUM": sum(given), "AVG": Fraction(sum(given), len(given)), "MIN": min(given), "MAX": max(given)}[function]
