"""Sends and follows until its input ends, while OtherLanguagesTest breaks the cluster. Then it checks every answer.

Arguments: the authority's file, the nodes and the gateways. The token is in TIDEMARK_TOKEN.
It prints "start TIME", "saved" for each batch, "end TIME", and what both streams gave between those times.
"""

import json
import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from typing import Any

import tidemark

SECOND = 1_000_000
BUSY_KEY = "café/.. & co"
RULE = """
    ALTER TABLE events ADD COLUMN card STRING;
    CREATE VIEW seen AS SELECT card, COUNT(*) AS n, AVG(amount) AS mean
    FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
    GROUP BY card, window_start, window_end HAVING n > 0"""


def connect(urls: str) -> tidemark.Client:
    return tidemark.Client(urls, token=os.environ["TIDEMARK_TOKEN"], ca=sys.argv[1])


def payment(batch: int, n: int) -> tidemark.Event:
    key = BUSY_KEY if n else f"m{batch % 7}"
    return {"id": f"{batch}-{n}", "key": key, "kind": "authorization", "amount": 10 * batch + n, "card": f"c{batch}"}


def follow(stream: tidemark.Stream[Any], into: list[Any], ends: list[int], time_name: str) -> None:
    with stream:
        for result in stream:
            if ends and result[time_name] >= ends[0]:
                return
            into.append(result)


def without_owner(results: Any) -> list[dict[str, Any]]:
    return [{**result, "computed_by": None} for result in results]


def main() -> None:
    nodes, gateways = sys.argv[2:]
    direct, through = connect(nodes), connect(gateways)
    direct.sql(RULE)
    start = (time.time_ns() // 1000 // SECOND - 1) * SECOND
    ends: list[int] = []
    finals: list[list[Any]] = [[], []]
    alerts: list[list[Any]] = [[], []]
    threads = ThreadPoolExecutor(5)
    # Each has a client of its own, and so meets the faults by itself.
    followers = [
        threads.submit(follow, stream, into, ends, time_name)
        for way, urls in enumerate((nodes, gateways))
        for stream, into, time_name in (
            (connect(urls).finals(), finals[way], "window"),
            (connect(urls).alerts("seen"), alerts[way], "window_end"),
        )
    ]
    print("start", start, flush=True)

    sent: list[tidemark.Event] = []
    stop = threads.submit(sys.stdin.read)
    for batch in count():
        events = [payment(batch, n) for n in range(3)]
        client = (direct, through)[batch % 2]
        receipts = client.send(events)
        if batch % 5 == 0:
            client.send(events)
        sent += events
        print("saved", flush=True)
        if stop.done():
            break
        time.sleep(0.05)

    end = max(receipts[0]["window"], time.time_ns() // 1000 // SECOND * SECOND) + 3 * SECOND
    ends.append(end)
    whole_finals = without_owner(direct.finals(start=start, end=end))
    whole_alerts = list(through.alerts("seen", start=start, end=end))
    # The followers stop at the first result behind the end.
    for n in count():
        direct.send([{**payment(0, 0), "id": f"last-{n}", "key": "last", "card": f"last-{n}"}])
        if all(follower.done() for follower in followers):
            break
        time.sleep(0.2)
    for follower in followers:
        follower.result()

    sums: Counter[str] = Counter()
    for event in sent:
        sums[event["key"]] += event["amount"]
    for result in whole_finals:
        sums[result["key"]] -= result["totals"]["sum"]
    assert not any(sums.values()), sums
    assert sum(result["totals"]["count"] for result in whole_finals) == len(sent)
    raised = [alert["key"][0] for alert in whole_alerts if alert["grade"] == "certain"]
    assert sorted(raised) == sorted({event["card"] for event in sent})
    for way in range(2):
        assert without_owner(finals[way]) == whole_finals
        assert alerts[way] == whole_alerts
    for client in (direct, through):
        check_reads(client, sent[1], whole_finals)

    print("end", end)
    for result in whole_finals:
        print("final", json.dumps(result))
    for alert in whole_alerts:
        print("alert", json.dumps(alert, default=float))


def check_reads(client: tidemark.Client, event: tidemark.Event, finals: list[dict[str, Any]]) -> None:
    window = client.find_event(BUSY_KEY, event["id"], sent=event["sent"], wait=30)["window"]
    assert without_owner([client.result(BUSY_KEY, window, wait=30)])[0] in finals
    assert [totals["key"] for totals in client.totals([BUSY_KEY, "idle"], last=2)] == [BUSY_KEY] * 2 + ["idle"] * 2
    assert client.view("seen", "c0")["values"]["mean"]["value"] == 1
    assert client.fresh([("seen", "c0")], {**payment(0, 1), "id": "in-hand"})[0]["values"]["n"]["value"] == 4


if __name__ == "__main__":
    main()
