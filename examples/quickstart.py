#!/usr/bin/env python3
"""Sends events and follows their finals, going on at another node whenever one fails.

Usage: examples/quickstart.py http://127.0.0.1:7400 [MORE NODES...]

For a secure cluster, set TIDEMARK_TOKEN, and SSL_CERT_FILE to its ca.pem.
"""

import json
import os
import sys
import uuid
from pathlib import Path

# So that it runs before the package is installed.
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "python"))

import tidemark


def main(urls: list[str]) -> None:
    key = f"shop-{uuid.uuid4()}"
    amounts = [1200, 3500, -500]
    with tidemark.Client(urls, token=os.environ.get("TIDEMARK_TOKEN")) as client, client.finals(key) as finals:
        client.send(
            {"id": f"a{n}", "key": key, "kind": "authorization", "amount": amount} for n, amount in enumerate(amounts)
        )
        count = cents = 0
        for result in finals:
            print(json.dumps(result))
            count += result["totals"]["count"]
            cents += result["totals"]["sum"]
            if count == len(amounts):
                print(f"{count} authorizations are final, for {cents} cents.")
                return


if __name__ == "__main__":
    try:
        main(sys.argv[1:] or sys.exit(__doc__))
    except tidemark.TidemarkError as error:
        sys.exit(str(error))
