#!/usr/bin/env python3
"""Prints each relative link in a Markdown file whose file or heading does not exist. Exits with 1 if there is one."""

import re
import subprocess
import sys
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


@cache
def prose(page: Path) -> str:
    return re.sub(r"(?s)```.*?```", "", page.read_text(encoding="utf-8"))


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_broken(page: Path, link: str) -> bool:
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    if not target.exists():
        return True
    return bool(anchor) and target.suffix == ".md" and anchor not in anchors(target)


def main() -> int:
    listing = ["git", "ls-files", "--cached", "--others", "--exclude-standard", "*.md"]
    pages = [ROOT / name for name in subprocess.check_output(listing, cwd=ROOT, text=True).splitlines()]
    broken = [
        f"{page.relative_to(ROOT)}: {link}"
        for page in pages
        if page.exists()
        for link in re.findall(r"\]\(([^):\s]+)\)", prose(page))
        if is_broken(page, link)
    ]
    for line in broken:
        print(line)
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
