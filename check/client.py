"""A client that writes down all that it sends and gets: one JSON line for each call."""
import json
import threading
import time

import web
from cluster import read_urls


class Client:
    """One for each process; its threads share it."""

    def __init__(self, cluster_folder, file):
        self.cluster_folder, self.urls = cluster_folder, {}
        self.file, self.lock = open(file, "a", buffering=1), threading.Lock()
        self.refresh()

    def refresh(self):
        """`names` are the present members. `urls` also keeps those that have left, for calls that are under way."""
        members = read_urls(self.cluster_folder)
        self.urls.update(members)
        self.names = list(members)

    def follow_members(self, stop):
        while not stop.is_set():
            time.sleep(0.2)
            self.refresh()

    def note(self, kind, **fields):
        line = json.dumps({"type": kind, "at": web.now(), **fields}, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")

    def call(self, kind, node, target, method="GET", body=None, timeout=5, **fields):
        began = web.now()
        reply = web.call(self.urls[node], target, method, body, timeout)
        self.note(kind, node=node, began=began, status=reply.status, body=reply.body, **fields)
        return reply

    def post(self, node, events, timeout=2, body=None, **fields):
        """The receipts; all unknown if none came."""
        reply = self.call("post", node, "/v1/events", "POST", body or events, timeout, events=events, **fields)
        return reply.body if reply.status in (200, 207) else [{"status": "unknown"}] * len(events)

    def result(self, node, key, window, wait=None, local=None, **options):
        target = web.path("windows", window, "keys", key, wait=wait, local=local)
        return self.call("result", node, target, key=key, window=window, local=local, **options)

    def window(self, node, window, wait=None, **options):
        return self.call("window", node, web.path("windows", window, wait=wait), window=window, **options)

    def event(self, node, event, wait=None, **options):
        target = web.path("keys", event["key"], "events", event["id"], kind=event["kind"], sent=event.get("sent"), wait=wait)
        return self.call("event", node, target, event=event, **options)

    def pairs(self, nodes, key, window, limit, **query):
        """A whole listing, with each page from the next of `nodes`."""
        pages, cursor = [], None
        for node in nodes:
            target = web.path("windows", window, "keys", key, "pairs", limit=limit, cursor=cursor, **query)
            reply = web.call(self.urls[node], target, timeout=5)
            if reply.status != 200:
                self.note("page", node=node, target=target, status=reply.status, body=reply.body)
                return
            pages.append(reply.body)
            if (cursor := reply.body["next"]) is None:
                break
        self.note("pairs", key=key, window=window, limit=limit, query=query, pages=pages)
