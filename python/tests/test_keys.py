"""A key that was misspelt would read as zeros."""

import enum
import json
import unittest
from unittest import mock

import tidemark


class KeysTest(unittest.TestCase):
    def setUp(self):
        self.client = self.enterContext(tidemark.Client("http://127.0.0.1:1"))
        self.call = self.enterContext(mock.patch.object(self.client, "_call"))

    def test_a_boolean_is_spelled_as_in_a_view(self):
        self.client.view("spend", ["m1", True, 7])
        self.client.fresh([("spend", False)])

        read, fresh = (call.args[0] for call in self.call.call_args_list)
        self.assertEqual(read.path, "/v1/views/spend/keys/m1/true/7")
        self.assertEqual(json.loads(fresh.body)["keys"][0]["key"], ["false"])

    def test_a_member_of_an_enum_is_spelled_as_in_the_event_that_it_was_sent_in(self):
        shop = enum.Enum("Shop", {"ARCADE": "arcade"}, type=str).ARCADE
        risk = enum.Enum("Risk", {"HIGH": 3}, type=int).HIGH
        kind = enum.Enum("Kind", {"SIGNAL": "signal"}, type=str).SIGNAL
        self.client.view("spend", [shop, risk])
        self.client.result(shop, 0)
        self.client.totals([shop])
        self.client.find_event(shop, "e", kind=kind)

        self.assertEqual(
            [call.args[0].path.split("&")[0] for call in self.call.call_args_list],
            [
                "/v1/views/spend/keys/arcade/3",
                "/v1/windows/0/keys/arcade",
                "/v1/totals?key=arcade",
                "/v1/keys/arcade/events/e?kind=signal",
            ],
        )

    def test_a_whole_number_of_another_library_is_a_number(self):
        class Int64:
            def __index__(self):
                return 7

        self.client.result("m1", Int64())
        self.client.view("spend", Int64())

        paths = [call.args[0].path for call in self.call.call_args_list]
        self.assertEqual(paths, ["/v1/windows/7/keys/m1", "/v1/views/spend/keys/7"])

    def test_a_fresh_read_takes_stale_results_only_if_told_to(self):
        self.client.fresh([("spend", "m1")])
        self.client.fresh([("spend", "m1")], allow_stale=True)

        paths = [call.args[0].path for call in self.call.call_args_list]
        self.assertEqual(paths, ["/v1/views/read", "/v1/views/read?allow_stale=true"])

    def test_a_value_that_no_key_has_is_refused(self):
        for key in (None, 1.0, b"m1", ["m1", None], [["m1"]]):
            with self.subTest(key=key):
                self.assertRaises(TypeError, self.client.view, "spend", key)
                self.assertRaises(TypeError, self.client.fresh, [("spend", key)])
                self.assertRaises(TypeError, self.client.result, key, 0)
                self.assertRaises(TypeError, self.client.totals, key)
        self.call.assert_not_called()
