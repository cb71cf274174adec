#!/usr/bin/env python3
"""Holds the section "Known issues" of README.md and the tests that are expected to fail to each other.

Each name in a `KnownBug.expectFailure` needs exactly one link to journal/bugs/NAME.md there, and each such link
needs a test. It prints what is amiss, and exits with 1 if anything is.
"""

import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SECTION = re.compile(r"(?ms)^## Known issues\n(.*?)(?=^##? |\Z)")
LINK = re.compile(r"\]\((?:\./)?journal/bugs/([^)#]+)\.md(?:#[^)]*)?\)")
MARK = re.compile(r'\bexpectFailure\(\s*(?:"([^"]+)"\s*,)?')


def marks(root: Path) -> Iterator[tuple[str, Path]]:
    """Each expected failure's name and file. The name is empty if it is no plain string."""
    for path in sorted(root.glob("*/src/test/**/*.java")):
        for name in MARK.findall(path.read_text(encoding="utf-8")):
            yield name, path.relative_to(root)


def problems(root: Path) -> Iterator[str]:
    section = SECTION.search((root / "README.md").read_text(encoding="utf-8"))
    if not section:
        yield 'README.md has no section "Known issues".'
        return
    links, tests = Counter(LINK.findall(section[1])), set(marks(root))
    for name, path in sorted(tests):
        if not name:
            yield f"{path}: give expectFailure its name as a plain string."
        elif links[name] != 1:
            yield f"{path}: the known issues need one link to journal/bugs/{name}.md, and have {links[name]}."
    for name in sorted(links.keys() - {name for name, _ in tests}):
        yield f"README.md: no test is expected to fail for {name}."


def main() -> int:
    found = list(problems(Path(sys.argv[1]) if sys.argv[1:] else ROOT))
    for problem in found:
        print(problem)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
