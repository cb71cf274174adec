"""The values of a SELECT, as a result shows them."""

import math
from typing import Any

from bounds import Window
from expressions import Tree, is_decimal, of_events, rounded


def items(text: str) -> list[str]:
    """Divides a list at the commas that are outside all brackets."""
    found: list[str] = []
    for piece in text.split(","):
        is_open = found and found[-1].count("(") > found[-1].count(")")
        found.append(f"{found.pop()},{piece}" if is_open else piece.strip())
    return found


def shown(number: Any, tree: Tree) -> int | float | None:
    """A decimal gets six places, and then at most 15 digits."""
    if number is None or abs(number) == math.inf:
        return None
    if is_decimal(tree):
        number = rounded(rounded(number), 15 - len(str(int(abs(rounded(number))))))
    return int(number) if number == int(number) else float(number)


def bounds(tree: Tree, window: Window) -> dict[str, int | float | None]:
    low, high = window.span(tree).range() or (None, None)
    return {"value": shown(of_events(tree, window.filed), tree), "low": shown(low, tree), "high": shown(high, tree)}
