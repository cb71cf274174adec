#!/usr/bin/env python3
"""Prints each relative link in a Markdown file whose file or heading does not exist. Exits with 1 if there is one.

It reads the repository's pages, or those of the folder that it is given, such as an unpacked release.
"""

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


def pages_in_git() -> list[Path]:
    listing = ["git", "ls-files", "--cached", "--others", "--exclude-standard", "*.md"]
    return [ROOT / name for name in subprocess.check_output(listing, cwd=ROOT, text=True).splitlines()]


def main() -> int:
    root = Path(sys.argv[1]) if sys.argv[1:] else ROOT
    pages = list(root.rglob("*.md")) if sys.argv[1:] else pages_in_git()
    broken = [
        f"{page.relative_to(root)}: {link}"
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
