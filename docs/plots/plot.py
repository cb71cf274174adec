#!/usr/bin/env python3
"""Draws docs/NAME.svg from each docs/plots/NAME.json.

A file has a "title" and "panels". A panel has a "title", axes "x" and "y", and "lines".
An axis has "ticks", of which the first and last are its ends, and may have a "label" and "log".
A line has a "name" and "points" ([x, y]), and may be "dashed". One name has one colour.
"""
import json
import math
from html import escape
from pathlib import Path

COLOURS = ["#0b62a4", "#d1600a", "#1a8a5a", "#8a4fb0", "#777777"]
PANEL, HEIGHT = 330, 350
LEFT, RIGHT, TOP, BOTTOM = 58, 22, 66, 76


def text(x, y, words, anchor="middle", style=""):
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" {style}>{escape(words)}</text>'


def stroke(points, colour, dashed=False, width=2):
    path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    dash = ' stroke-dasharray="5 4"' if dashed else ""
    return f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="{width}"{dash}/>'


def scale(axis, start, end):
    """Returns a function from the axis's values to pixels."""
    warp = math.log if axis.get("log") else float
    low, high = warp(axis["ticks"][0]), warp(axis["ticks"][-1])
    return lambda value: start + (end - start) * (warp(value) - low) / (high - low)


def draw_panel(panel, offset, width, colours):
    left, right, floor = offset + LEFT, offset + width - RIGHT, HEIGHT - BOTTOM
    x, y = scale(panel["x"], left, right), scale(panel["y"], floor, TOP)
    yield text((left + right) / 2, TOP - 14, panel["title"], style='font-weight="bold"')
    yield text((left + right) / 2, floor + 35, panel["x"].get("label", ""))
    for tick in panel["y"]["ticks"]:
        yield stroke([(left, y(tick)), (right, y(tick))], "#dddddd", width=1)
        yield text(left - 8, y(tick) + 4, f"{tick:,}", "end")
    for tick in panel["x"]["ticks"]:
        yield text(x(tick), floor + 18, f"{tick:,}")
    for rank, line in enumerate(panel["lines"]):
        colour = colours[line["name"]]
        points = [(x(a), y(b)) for a, b in line["points"]]
        yield stroke(points, colour, line.get("dashed"))
        if not line.get("dashed"):
            # Earlier lines get larger dots, which still show where a later line lies on top.
            dot = f'r="{max(2.5, 5.5 - 2 * rank)}" fill="{colour}"'
            yield from (f'<circle cx="{a:.1f}" cy="{b:.1f}" {dot}/>' for a, b in points)


def draw(chart):
    panels = chart["panels"]
    lines = {line["name"]: line for panel in panels for line in panel["lines"]}
    colours = dict(zip(lines, COLOURS))
    width = PANEL * max(2, len(panels))
    yield (f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {HEIGHT}" width="{width}"'
           ' font-family="sans-serif" font-size="12" fill="#222222">')
    yield f'<rect width="{width}" height="{HEIGHT}" fill="white"/>'
    yield text(width / 2, 24, chart["title"], style='font-size="15" font-weight="bold"')
    for i, panel in enumerate(panels):
        yield from draw_panel(panel, i * width / len(panels), width / len(panels), colours)
    at = LEFT
    for name, line in lines.items():
        yield stroke([(at, HEIGHT - 18), (at + 22, HEIGHT - 18)], colours[name], line.get("dashed"))
        yield text(at + 28, HEIGHT - 14, name, "start")
        at += 50 + 6.5 * len(name)
    yield "</svg>"


for source in sorted(Path(__file__).resolve().parent.glob("*.json")):
    picture = source.parent.parent / f"{source.stem}.svg"
    picture.write_text("\n".join(draw(json.loads(source.read_text()))) + "\n")
