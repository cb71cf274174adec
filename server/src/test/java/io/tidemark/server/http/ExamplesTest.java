package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

@OnCluster
class ExamplesTest {
  @Test
  void curlSendsAndReads() throws Exception {
    ProgramRun.find("curl");

    ProgramRun run =
        ProgramRun.run("", "sh", "examples/quickstart.sh", SharedClusters.plain().address(2));

    assertThat(run.exit()).as(run.output()).isZero();
    assertThat(run.output()).contains("\"final\",\"count\":1,\"sum\":1200", "\"signal\":\"s1\"");
  }

  @Test
  void pythonGoesRoundADeadNode() throws Exception {
    ProgramRun run =
        ProgramRun.run(
            "",
            "python3",
            "examples/quickstart.py",
            "http://127.0.0.1:1",
            SharedClusters.plain().address(3));

    assertThat(run.output()).endsWith("3 authorizations are final, for 4200 cents.\n");
  }

  @Test
  void pythonGoesOnAfterAProblemThatAllowsIt() throws Exception {
    ProgramRun run = pythonAfter(200, "event: problem\ndata: {\"retry\": true}\n\n");

    assertThat(run.output()).endsWith("3 authorizations are final, for 4200 cents.\n");
  }

  @Test
  void pythonStopsAtAProblemThatNoNodeCanHelp() throws Exception {
    String problem = "{\"retry\": false, \"detail\": \"It is gone.\"}";

    assertThat(pythonAfter(200, "event: problem\ndata: " + problem + "\n\n").output())
        .endsWith("It is gone.\n");
    assertThat(pythonAfter(410, problem).output()).endsWith("It is gone.\n");
  }

  @Test
  void pythonKeepsAnEventsSentAndGivesBackTheOneThatItChose() throws Exception {
    String program =
        """
        import json, sys, time, urllib.request
        sys.dont_write_bytecode = True
        sys.path.insert(0, "examples")
        import quickstart
        bodies = set()
        def lose(request, timeout):
            bodies.add(request.data)
            raise OSError()
        urllib.request.urlopen, time.sleep = lose, lambda seconds: None
        events = [{"id": "a", "sent": 5}, {"id": "b"}]
        for call in range(2):
            try:
                quickstart.send(["http://127.0.0.1:1"], events)
            except TimeoutError:
                pass
        print(events[0]["sent"], [json.loads(body) for body in bodies] == [events])
        """;

    assertThat(ProgramRun.run("", "python3", "-c", program).output()).isEqualTo("5 True\n");
  }

  /** Its first node takes no events, and answers a call for results as given. */
  private static ProgramRun pythonAfter(int status, String body) throws Exception {
    HttpServer first =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    first.createContext(
        "/v1/results",
        call -> {
          try (call) {
            call.sendResponseHeaders(status, 0);
            call.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
          }
        });
    first.start();
    try {
      return ProgramRun.run(
          "",
          "python3",
          "examples/quickstart.py",
          "http://127.0.0.1:" + first.getAddress().getPort(),
          SharedClusters.plain().address(3));
    } finally {
      first.stop(0);
    }
  }
}
