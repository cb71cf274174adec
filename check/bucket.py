"""A bucket in memory, on loopback, with as much of S3 as nodes use. It can garble what it is given."""

import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

# With these, and the URL's endpoint, the SDK looks nowhere else.
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy", "AWS_EC2_METADATA_DISABLED": "true"}


def error(status: int, code: str) -> tuple[int, bytes]:
    return status, f"<Error><Code>{code}</Code></Error>".encode()


class Bucket(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, port: int) -> None:
        super().__init__(("127.0.0.1", port), Call)
        self.url = f"s3://bucket/history?endpoint=http://127.0.0.1:{self.server_port}&region=us-east-1"
        self.lock = threading.Lock()
        self.objects: dict[str, bytes] = {}
        self.to_garble: list[str] = []  # each pattern spoils the next object whose name it matches

    def handle_error(self, *_: object) -> None:
        """Nodes are stopped in the middle of calls."""

    def put(self, name: str, content: bytes, only_if_new: bool) -> tuple[int, bytes]:
        if only_if_new and name in self.objects:
            return error(412, "PreconditionFailed")
        if pattern := next((each for each in self.to_garble if re.search(each, name)), None):
            self.to_garble.remove(pattern)
            content = content[:-1] + bytes([content[-1] ^ 1])
        self.objects[name] = content
        return 200, b""

    def get(self, name: str, span: str) -> tuple[int, bytes]:
        if name not in self.objects:
            return error(404, "NoSuchKey")
        first, last = map(int, span.removeprefix("bytes=").split("-"))
        return (206, part) if (part := self.objects[name][first : last + 1]) else error(416, "InvalidRange")

    def listing(self, query: dict[str, str]) -> tuple[int, bytes]:
        prefix, after = query.get("prefix", ""), query.get("continuation-token", query.get("start-after", ""))
        pattern = re.compile(re.escape(prefix) + ("[^/]*/?" if "delimiter" in query else ".*"))
        names = sorted({found[0] for found in map(pattern.match, self.objects) if found and found[0] > after})
        page = names[: int(query.get("max-keys", 1000))]
        parts = [
            f"<Contents><Key>{name}</Key><Size>{len(self.objects[name])}</Size></Contents>"
            if name in self.objects
            else f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"
            for name in page
        ]
        if page != names:
            parts.append(f"<IsTruncated>true</IsTruncated><NextContinuationToken>{page[-1]}</NextContinuationToken>")
        else:
            parts.append("<IsTruncated>false</IsTruncated>")
        return 200, f"<ListBucketResult>{''.join(parts)}</ListBucketResult>".encode()


class Call(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: Bucket

    def log_message(self, *_: object) -> None:
        pass

    def answer(self) -> None:
        bucket, target, length = self.server, urlsplit(self.path), int(self.headers.get("Content-Length", 0))
        name, query = unquote(target.path).removeprefix("/bucket/"), dict(parse_qsl(target.query))
        if len(content := self.rfile.read(length)) < length:
            raise ConnectionError("The upload was cut off.")
        with bucket.lock:
            if self.command == "PUT":
                status, body = bucket.put(name, content, "If-None-Match" in self.headers)
            elif self.command == "DELETE":
                bucket.objects.pop(name, None)
                status, body = 204, b""
            else:
                status, body = (
                    bucket.listing(query) if "list-type" in query else bucket.get(name, self.headers["Range"])
                )
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = answer


@contextmanager
def serving(port: int) -> Iterator[Bucket]:
    with Bucket(port) as bucket:
        threading.Thread(target=bucket.serve_forever, daemon=True).start()
        try:
            yield bucket
        finally:
            bucket.shutdown()
