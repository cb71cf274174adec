"""A key that was misspelt would read as zeros."""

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
