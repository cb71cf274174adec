package io.tidemark.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.server.http.HttpApi;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.stream.Stream;

/**
 * Heads, paths, parameters, event ids and bodies. An input is a connection's bytes; or, so that a
 * body can change its length, a method and path on one line and then the body.
 */
final class HttpRequests implements FuzzTarget {
  private final ClientPort port = new ClientPort(HttpApi::install);

  @Override
  public void read(byte[] input) {
    send(new String(input, ISO_8859_1));
  }

  /** Returns what has come back so far. */
  String send(String text) {
    String[] parts = text.split("\n", 2);
    String request =
        text.contains("HTTP/") || parts.length < 2
            ? text
            : parts[0]
                + " HTTP/1.1\r\nHost: n\r\nContent-Length: "
                + parts[1].length()
                + "\r\n\r\n"
                + parts[1];
    StringBuilder reply = new StringBuilder();
    port.exchange(request.getBytes(ISO_8859_1), bytes -> reply.append(bytes.toString(ISO_8859_1)));
    return reply.toString();
  }

  @Override
  public List<byte[]> seeds() {
    String window = "GET /v1/windows/" + SeedSamples.WINDOW;
    long soon = SeedSamples.WINDOW + 4 * Micros.SECOND;
    return Stream.of(
            """
            POST /v1/events
            [{"id":"a1","key":"m0","kind":"authorization","amount":-12,"device":"d\\u0031","sent":%d},
             {"id":"s1","key":"m0","kind":"signal","earliest":%d,"latest":%d,"x":[1.5,null,{}]}]"""
                .formatted(soon, soon, soon + 9),
            "POST /v1/events HTTP/1.1\r\nHost: n\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n2\r\n[]\r\n0\r\n\r\n",
            window + "?wait=5ms\n",
            window + "/keys/m%30?local=true&wait=1.5s\n",
            window + "/keys/m0/pairs?grade=likely&limit=2&cursor=" + SeedSamples.CURSOR + "\n",
            window + "/keys/m0/pairs?authorization=a1\n",
            window + "/keys/m0/events?limit=3\n",
            "GET /v1/keys/m0/events/a1?kind=authorization&sent=" + SeedSamples.WINDOW + "\n",
            "GET /v1/busiest?limit=3\n",
            "GET /v1/results?provisional=true&key=m0&from=" + SeedSamples.WINDOW + "\n",
            "GET /v1/results HTTP/1.1\r\nHost: n\r\nLast-Event-ID: "
                + SeedSamples.WINDOW
                + "-6d30\r\n\r\n",
            "PUT /v1/holds/h\n{\"from\":" + soon + "}",
            "DELETE /v1/holds/h\n",
            "GET /v1/status HTTP/1.1\r\nHost: localhost:1\r\nOrigin: http://localhost:1\r\nAuthorization: Bearer t\r\n\r\nHEAD /readyz HTTP/1.0\r\n\r\n",
            "GET /v1/cluster\n",
            "GET /metrics\n",
            "GET /page/main.js\n",
            "PUT /v1/nodes/n0/address\n{\"peer\":\"[::1]:7\",\"client\":\"a:8\"}",
            "POST /v1/faults/clock\n{\"jump_ms\":5,\"drift_ppm\":1,\"widen_ms\":2,\"freeze\":true}",
            "POST /v1/faults/cut\n{\"nodes\":[\"n0\"]}",
            "POST /v1/faults/slow\n{\"ms\":5}")
        .map(seed -> seed.getBytes(ISO_8859_1))
        .toList();
  }
}
