package io.tidemark.cli.members;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The command, against a server that plays the cluster. */
class RemoveMembersTest {
  private static final String REASON =
      "It lacks entries, and stands in for a region that is away; 'members remove --gone' has them copied.";

  @Test
  void itNamesTheStandInThatItWaitsForAndNotTheAbsentNode() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    var looks = new AtomicInteger();
    server.createContext(
        "/",
        call -> {
          boolean isLook = call.getRequestMethod().equals("GET");
          byte[] body = (isLook ? members(url, looks.incrementAndGet() > 1) : "{}").getBytes(UTF_8);
          call.sendResponseHeaders(200, body.length);
          call.getResponseBody().write(body);
          call.close();
        });
    server.start();
    try {
      var progress = new StringWriter();
      var client = new MembersClient(List.of(url), null, null);

      new RemoveMembers(client, List.of("d"), new PrintWriter(progress)).remove();

      assertThat(progress.toString())
          .contains("1 of the 3 nodes that stay are whole. c: " + REASON);
    } finally {
      server.stop(0);
    }
  }

  private static String members(String url, boolean removed) {
    return """
        {"version": 0, "removed": [%2$s], "nodes": [
          {"name": "a", "http": "%1$s", "state": "active", "answered": false, "work": []},
          {"name": "b", "http": "%1$s", "state": "active", "answered": true, "whole": true, "work": []},
          {"name": "c", "http": "%1$s", "state": "active", "answered": true, "whole": false, "work": ["%3$s"]}]}
        """
        .formatted(url, removed ? "\"d\"" : "", REASON);
  }
}
