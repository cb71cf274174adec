#!/usr/bin/env python3
"""Writes made-up payments to standard output, to time `replay` with. BENCHMARKS.md has the commands."""

import argparse
import datetime
import json
import random
import sys
from collections.abc import Iterator

COLUMNS = ("id", "key", "kind", "amount", "device", "card", "country", "time")
COUNTRIES = ("US", "DE", "GB", "FR", "JP", "BR", "IN", "SG")
START = datetime.datetime(2026, 12, 1)


def payments(options: argparse.Namespace) -> Iterator[tuple[str | int, ...]]:
    pick = random.Random(options.seed)
    for row in range(options.rows):
        share = pick.random() if options.shuffled else row / options.rows
        time = START + datetime.timedelta(days=options.days * share)
        merchant = 0 if pick.random() < options.hot else int(options.merchants ** pick.random())
        card = pick.randrange(options.cards)
        yield (
            f"{pick.getrandbits(64):016x}",
            f"m{merchant}",
            "authorization",
            int(pick.lognormvariate(7.5, 1.5)) * (-1 if pick.random() < 0.02 else 1),
            f"d{card + pick.randrange(3)}",
            f"c{card}",
            pick.choice(COUNTRIES),
            time.isoformat(timespec="milliseconds") + "Z",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", type=int)
    parser.add_argument("--days", type=float, default=31)
    parser.add_argument("--merchants", type=int, default=100_000, help="their sizes follow Zipf's law")
    parser.add_argument("--cards", type=int, default=1_000_000)
    parser.add_argument("--hot", type=float, default=0, help="the share of one more merchant")
    parser.add_argument("--shuffled", action="store_true", help="in no order of time")
    parser.add_argument("--json", action="store_true", help="NDJSON instead of CSV")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if options.json:
        sys.stdout.writelines(json.dumps(dict(zip(COLUMNS, row, strict=True))) + "\n" for row in payments(options))
    else:
        print(*COLUMNS, sep=",")
        sys.stdout.writelines(",".join(map(str, row)) + "\n" for row in payments(options))


if __name__ == "__main__":
    main()
