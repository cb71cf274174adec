#!/usr/bin/env python3
"""Sends events and follows their finals, going on at another node whenever one fails.

Usage: examples/quickstart.py http://127.0.0.1:7400 [MORE NODES...]
"""
import http.client
import itertools
import json
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid

TRY_ANOTHER_NODE = {"clock-untrusted", "overloaded", "disk-full", "unavailable"}


def send(nodes, events):
    """Returns once every event is saved. With the same `sent`, no resend can make one count twice.

    An event that has no `sent` is given one, in the caller's own dict. So after an error, send the same dicts again.
    """
    events = list(events)
    for event in events:
        event.setdefault("sent", time.time_ns() // 1000)
    in_doubt = []
    for node in itertools.islice(itertools.cycle(nodes), 40):
        request = urllib.request.Request(f"{node}/v1/events", json.dumps(events).encode())
        try:
            with urllib.request.urlopen(request, timeout=10) as response:
                receipts = json.load(response)
        except (OSError, http.client.HTTPException):
            receipts = [{"status": "unknown"}] * len(events)
        for event, receipt in zip(events, receipts):
            if receipt["status"] == "unknown":
                in_doubt.append(event)
            elif receipt["status"] == "refused" and receipt["code"] not in TRY_ANOTHER_NODE:
                fate = "may have been saved by an earlier try, but this one" if event in in_doubt else "was not saved: it"
                raise ValueError(f"{receipt['id']} {fate} was refused: {receipt['detail']}")
        events = [event for event, receipt in zip(events, receipts) if receipt["status"] != "saved"]
        if not events:
            return
        time.sleep(0.25)
    raise TimeoutError(f"No node confirmed {len(events)} of the events. They may count: send them again with the same `sent`.")


def finals(nodes, key, since):
    """Yields each of the key's final results once, from the window that holds `since`."""
    query = urllib.parse.urlencode({"key": key, "from": since})
    headers = {}
    for node in itertools.cycle(nodes):
        request = urllib.request.Request(f"{node}/v1/results?{query}", headers=headers)
        try:
            with urllib.request.urlopen(request, timeout=10) as stream:
                event = {}
                for line in stream:
                    field, _, value = line.decode().rstrip("\n").partition(": ")
                    event[field] = value
                    if line != b"\n":
                        continue
                    if event.get("event") == "problem":
                        problem = json.loads(event["data"])
                        if not problem["retry"]:
                            raise ValueError(problem["detail"])
                        break
                    if "id" in event:
                        headers = {"Last-Event-ID": event["id"]}
                    if "data" in event and event.get("event") != "position":
                        yield json.loads(event["data"])
                    event = {}
        except urllib.error.HTTPError as error:
            if error.code < 500 and error.code != 429:
                raise ValueError(json.load(error)["detail"]) from None
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.25)


def main(nodes):
    key = f"shop-{uuid.uuid4()}"
    since = time.time_ns() // 1000 - 1_000_000
    amounts = [1200, 3500, -500]
    send(nodes, [{"id": f"a{n}", "key": key, "kind": "authorization", "amount": amount}
                 for n, amount in enumerate(amounts)])
    count = cents = 0
    for result in finals(nodes, key, since):
        print(json.dumps(result))
        count += result["totals"]["count"]
        cents += result["totals"]["sum"]
        if count == len(amounts):
            print(f"{count} authorizations are final, for {cents} cents.")
            return


if __name__ == "__main__":
    main(sys.argv[1:] or sys.exit(__doc__))
