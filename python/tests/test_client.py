"""The client against scripted servers, for the answers that a real cluster seldom gives."""

import json
import logging
import os
import pickle
import socket
import threading
import time
import unittest
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

import tidemark

logging.getLogger("tidemark").setLevel(logging.ERROR)

HANG_UP = None
SAVED = {"id": "a", "status": "saved"}


def ok(body):
    return 200, "application/json", json.dumps(body)


def problem(status, code):
    return status, "application/problem+json", json.dumps({"status": status, "code": code, "detail": f"It is {code}."})


def refused(code, **more):
    return {"id": "a", "status": "refused", "code": code, "detail": code, **more}


def events(text):
    return 200, "text/event-stream", text


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.calls.append((self.path, self.headers, self.body, self.client_address))
        answer = self.server.answers.pop(0)
        if answer is HANG_UP:
            self.close_connection = True
            return
        status, media, text = answer
        self.send_response(status)
        self.send_header("Content-Type", media)
        self.send_header("Content-Length", len(text.encode()))
        self.end_headers()
        self.wfile.write(text.encode())

    do_POST = do_GET

    def log_message(self, *words):
        pass


class SlowReader(Handler):
    """Reads a body at 3 MB a second at most."""

    def do_POST(self):
        left = int(self.headers["Content-Length"])
        del self.headers["Content-Length"]
        while left and (part := self.rfile.read(min(left, 30_000))):
            left -= len(part)
            time.sleep(0.01)
        self.do_GET()


class ClientTest(unittest.TestCase):
    def node(self, *answers, handler=Handler):
        server = ThreadingHTTPServer(("127.0.0.1", 0), handler)
        server.answers, server.calls, server.url = list(answers), [], f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return server

    def client(self, *nodes, **options):
        return self.enterContext(tidemark.Client([node.url for node in nodes], timeout=60, **options))

    def not_saved(self, client, *batch):
        with self.assertRaises(tidemark.NotSaved) as raised:
            client.send(batch or [{"id": "a"}])
        return raised.exception

    def test_every_attempt_has_the_same_sent_and_the_caller_keeps_it(self):
        first, second = self.node(HANG_UP), self.node(ok([SAVED, SAVED]), ok([SAVED, SAVED]))
        client, batch = self.client(first, second), [{"id": "a", "sent": 5}, {"id": "b", "sent": None}]

        client.send(batch)
        client.send(batch)

        self.assertEqual(batch[0]["sent"], 5)
        self.assertGreater(batch[1]["sent"], 10**15)
        self.assertEqual([json.loads(call[2]) for call in first.calls + second.calls], [batch] * 3)

    def test_only_what_can_still_be_saved_goes_to_the_next_node(self):
        first = self.node(ok([SAVED, refused("malformed"), refused("disk-full"), {"id": "d", "status": "unknown"}]))
        second = self.node(ok([SAVED, SAVED]))

        error = self.not_saved(self.client(first, second), *({"id": id} for id in "abcd"))

        self.assertEqual([receipt["status"] for receipt in error.receipts], ["saved", "refused", "saved", "saved"])
        self.assertEqual([event["id"] for event in json.loads(second.calls[0][2])], ["c", "d"])
        self.assertEqual(str(pickle.loads(pickle.dumps(error))), str(error))

    def test_a_busy_key_stays_with_its_node(self):
        first, second = self.node(ok([refused("overloaded", busy={"partition": 1})]), ok([SAVED])), self.node()

        self.assertEqual(self.client(first, second).send([{"id": "a"}]), [SAVED])
        self.assertEqual(second.calls, [])

    def test_an_event_that_may_be_saved_is_never_called_refused(self):
        doubts = [HANG_UP, ok([{"id": "a", "status": "unknown"}]), ok([]), (504, "text/html", ""), problem(500, "x")]
        for doubt in doubts:
            for last in (ok([refused("past-horizon")]), problem(401, "unauthorized")):
                with self.subTest(doubt=doubt, last=last):
                    error = self.not_saved(self.client(self.node(doubt), self.node(last)))
                    self.assertEqual(error.receipts[0]["status"], "unknown")

    def test_an_event_that_no_node_has_read_is_refused(self):
        dead = self.node()
        dead.shutdown()
        dead.server_close()
        nodes = dead, self.node(problem(429, "overloaded")), self.node(problem(401, "unauthorized"))

        error = self.not_saved(self.client(*nodes))

        self.assertEqual(error.receipts[0]["status"], "refused")
        self.assertIn("refused as unauthorized", str(error))

    def test_patience_ends(self):
        client = self.client(self.node(problem(503, "unavailable"), HANG_UP), patience=0)

        with self.assertRaisesRegex(tidemark.Unreachable, "503 unavailable"):
            client.result("m", 0)
        self.assertEqual(self.not_saved(client).receipts[0]["status"], "unknown")

    def test_a_long_wait_at_a_hanging_address_leaves_patience_for_the_next(self):
        hanging = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        urls = [f"http://127.0.0.1:{hanging.getsockname()[1]}", self.node(ok({"key": "m"})).url]

        with tidemark.Client(urls, timeout=0.1, patience=3) as client:
            self.assertEqual(client.result("m", 0, wait=3), {"key": "m"})

    def test_an_upload_may_take_longer_than_the_timeout_if_it_goes_on(self):
        node = self.node(ok([SAVED]), handler=SlowReader)

        with tidemark.Client([node.url], timeout=3, patience=0) as client:
            self.assertEqual(client.send([{"id": "a", "note": "x" * 18_000_000}]), [SAVED])

    def test_a_read_moves_on_at_a_failure_and_not_at_an_answer(self):
        first = self.node(problem(503, "unavailable"))
        second = self.node((200, "application/json", '{"value": 0.1}'), problem(404, "not-found"))
        client = self.client(first, second, token="secret\n")

        self.assertEqual(client.view("v", ["../é ?", 7], wait=1.5), {"value": Decimal("0.1")})
        with self.assertRaises(tidemark.Problem) as raised:
            client.find_event("m", "a")

        self.assertEqual(raised.exception.status, 404)
        self.assertEqual(second.calls[0][0], "/v1/views/v/keys/%2E%2E%2F%C3%A9%20%3F/7?wait=1500ms")
        self.assertEqual(second.calls[0][1]["Authorization"], "Bearer secret")

    @unittest.skipUnless(hasattr(os, "fork"), "There is no fork here.")
    def test_a_connection_is_used_again_but_not_by_a_forked_process(self):
        node = self.node(ok([]), ok([]), ok([]))
        client = self.client(node)

        client.totals("m")
        if (child := os.fork()) == 0:
            try:
                client.totals("m")
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        client.totals("m")

        before, forked, after = (call[3] for call in node.calls)
        self.assertEqual(before, after)
        self.assertNotEqual(before, forked)

    def test_a_stream_resumes_behind_its_last_whole_event(self):
        behind = problem(503, "behind")[2]
        nodes = (
            self.node(events("id: p0\nevent: position\ndata:{}\n\n: hi\n\nid: r1\ndata: 1\n\nid: r2\ndata: 2\n")),
            self.node(events(f"id: r2\ndata: 2\n\nevent: problem\ndata: {behind}\n\n")),
            self.node(events('event: incomplete\ndata: {"from": 3}\n\nid: e\nevent: end\ndata:{}\n\n')),
        )
        seen = []

        for result in self.client(*nodes).finals(on_position=seen.append, on_incomplete=seen.append):
            seen.append(result)

        self.assertEqual(seen, ["p0", 1, "r1", 2, "r2", {"from": 3}, "e"])
        self.assertEqual([node.calls[0][1]["Last-Event-ID"] for node in nodes], [None, "r1", "r2"])

    def test_a_stream_from_now_has_its_start_before_it_is_read(self):
        node = self.node(events("id: p0\nevent: position\ndata:{}\n\n"))

        with self.client(node).alerts("v") as stream:
            self.assertEqual(stream.position, "p0")

    def test_a_stream_from_now_keeps_a_result_that_comes_first(self):
        node = self.node(events("id: r1\ndata: 1\n\nid: r2\ndata: 2\n\nid: e\nevent: end\ndata:{}\n\n"))

        with self.client(node).alerts("v", end=5) as stream:
            self.assertIsNone(stream.position)
            self.assertEqual(list(stream), [1, 2])

    def test_a_stream_that_is_resumed_at_its_end_is_empty(self):
        self.assertEqual(list(self.client(self.node((204, "", ""))).finals(end=5, position="e")), [])

    def test_a_stream_stops_at_a_problem_that_no_node_can_help(self):
        gone = problem(410, "expired")
        for answer in (gone, events(f"event: problem\ndata: {gone[2]}\n\n")):
            with self.subTest(answer), self.assertRaisesRegex(tidemark.Problem, "410 expired"):
                next(self.client(self.node(answer)).alerts("v", start=0))

    def test_a_stream_that_has_stopped_at_a_problem_does_not_pass_for_ended(self):
        stream = self.client(self.node(problem(410, "expired"))).finals(start=0, end=5)
        for _ in range(2):
            self.assertRaises(tidemark.Problem, next, stream)

    def test_a_stream_goes_on_after_an_interrupt(self):
        node = self.node(events("id: r1\ndata: 1\n\n"), events("id: r2\ndata: 2\n\nid: e\nevent: end\ndata:{}\n\n"))
        stream = self.client(node).finals(start=0, end=5)
        self.assertEqual(next(stream), 1)

        with mock.patch("time.sleep", side_effect=KeyboardInterrupt):
            self.assertRaises(KeyboardInterrupt, next, stream)

        self.assertEqual(list(stream), [2])
        self.assertEqual(node.calls[1][1]["Last-Event-ID"], "r1")

    def test_a_timeout_closes_the_other_idle_connections_to_that_address(self):
        client = self.client(self.node(ok([SAVED])))
        [address] = client._addresses.all
        silent = [mock.Mock(sock=self.enterContext(socket.socket(type=socket.SOCK_DGRAM))) for _ in range(3)]
        for connection in silent:
            connection.getresponse.side_effect = TimeoutError
            address._idle.append((os.getpid(), connection))

        client.send([{"id": "a"}])

        self.assertEqual([connection.request.call_count for connection in silent], [0, 0, 1])

    def test_a_decimal_amount_is_not_guessed(self):
        with self.assertRaisesRegex(TypeError, "whole cents"):
            self.client(self.node()).send([{"id": "a", "amount": Decimal("12.00")}])

    def test_mistakes_are_named_before_any_call(self):
        for urls in ([], "localhost:7400", "http://a/v1", "https://a,http://b"):
            with self.subTest(urls), self.assertRaises(ValueError):
                tidemark.Client(urls)
        client = self.client(self.node())
        self.assertRaises(TypeError, client.send, {"id": "a"})
        self.assertRaises(ValueError, client.finals, [])
        self.assertRaises(ValueError, client.finals, position="p\n")
