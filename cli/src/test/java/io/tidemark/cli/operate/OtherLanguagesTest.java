package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Python package and Node's {@code eventsource}, on real nodes and gateways with TLS. */
@Tag("slow")
@Timeout(300)
class OtherLanguagesTest {
  private static final boolean HAS_EVENTSOURCE =
      new File("../examples/node/node_modules/eventsource").exists();
  private static final Map<String, String> STREAMS =
      Map.of("final", "/v1/results", "alert", "/v1/views/seen/alerts");
  private static final List<Process> STARTED = new ArrayList<>();

  @TempDir static Path dir;
  private static LocalCluster local;

  private record Program(Process process, Path out, Path err) {
    List<String> lines() throws IOException {
      String text = Files.readString(out);
      return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
    }

    List<String> after(String word) throws IOException {
      return lines().stream()
          .filter(line -> line.startsWith(word))
          .map(line -> line.substring(word.length()).strip())
          .toList();
    }

    boolean isRunning() throws IOException {
      assertThat(process.isAlive()).as(Files.readString(err)).isTrue();
      return true;
    }

    Program exitsWith(int code) throws Exception {
      int exit = process.waitFor();
      assertThat(exit).as(Files.readString(err)).isEqualTo(code);
      return this;
    }
  }

  private record Follower(String kind, Program program) {}

  @BeforeAll
  static void start() throws Exception {
    assumeTrue(new ProcessBuilder("sh", "-c", "command -v python3").start().waitFor() == 0);
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(3).gateways(2).secure(true);
    local = LocalCluster.start(spec).awaitReady();
  }

  @AfterAll
  static void stop() {
    STARTED.forEach(Process::destroyForcibly);
    if (local != null) {
      local.close();
    }
  }

  @Test
  void nothingIsMissedOrRepeatedWhileNodesAndGatewaysFail() throws Exception {
    List<String> nodes = local.addresses();
    List<String> gateways = local.gateways().addresses();
    Program python =
        run(
            Map.of(),
            "python3",
            "python/tests/under_faults.py",
            authority(),
            String.join(",", nodes),
            String.join(",", gateways));
    until(() -> python.isRunning() && !python.after("start").isEmpty());
    String span = "?from=" + python.after("start").get(0);
    List<Follower> followers = new ArrayList<>(follow(span, nodes));
    followers.addAll(follow(span, gateways));
    awaitProgress(python, followers);

    // All begin at node 0, or at gateway 0, which passes their calls to that node.
    local.pause(0);
    awaitProgress(python, followers);
    local.resume(0);
    local.awaitReady();
    local.kill(1);
    local.gateways().kill(List.of(1));
    awaitProgress(python, followers);
    python.process().getOutputStream().close();
    python.exitsWith(0);

    assumeTrue(HAS_EVENTSOURCE, "Node's part needs `npm install` in examples/node");
    for (Follower follower : followers) {
      List<JsonNode> expected = parse(python.after(follower.kind()));
      until(() -> follower.program().lines().size() >= expected.size());
      assertThat(parse(follower.program().lines()).subList(0, expected.size())).isEqualTo(expected);
    }
    for (Follower bounded : follow(span + "&to=" + python.after("end").get(0), gateways)) {
      assertThat(parse(bounded.program().exitsWith(0).lines()))
          .isEqualTo(parse(python.after(bounded.kind())));
    }
  }

  @Test
  void aWrongTokenOrAuthorityIsNamed() throws Exception {
    String[] example = {"python3", "examples/quickstart.py", local.address(2)};

    assertThat(run(Map.of("TIDEMARK_TOKEN", "wrong"), example).exitsWith(1).err())
        .content()
        .startsWith("401 ");
    assertThat(run(Map.of("SSL_CERT_FILE", "/dev/null"), example).exitsWith(1).err())
        .content()
        .contains("certificate verify failed");
  }

  /** Until more has been saved, and each follower has had something of that. */
  private static void awaitProgress(Program python, List<Follower> followers) throws Exception {
    int saved = python.after("saved").size() + 10;
    until(() -> python.isRunning() && python.after("saved").size() > saved);
    for (Follower follower : followers) {
      Program program = follower.program();
      int printed = program.lines().size();
      until(() -> python.isRunning() && program.isRunning() && program.lines().size() > printed);
    }
  }

  private static List<Follower> follow(String query, List<String> addresses) throws IOException {
    List<Follower> followers = new ArrayList<>();
    if (HAS_EVENTSOURCE) {
      for (var stream : STREAMS.entrySet()) {
        var words = Stream.of("node", "examples/node/follow.js", stream.getValue() + query);
        String[] command = Stream.concat(words, addresses.stream()).toArray(String[]::new);
        followers.add(new Follower(stream.getKey(), run(Map.of(), command)));
      }
    }
    return followers;
  }

  private static List<JsonNode> parse(List<String> lines) throws IOException {
    List<JsonNode> results = new ArrayList<>();
    for (String line : lines) {
      results.add(((ObjectNode) OperatorCalls.JSON.readTree(line)).without("computed_by"));
    }
    return results;
  }

  private static String authority() {
    return local.file().security().authority().toString();
  }

  private static Program run(Map<String, String> environment, String... command)
      throws IOException {
    Path out = dir.resolve(STARTED.size() + ".out");
    Path err = dir.resolve(STARTED.size() + ".err");
    var builder = new ProcessBuilder(command).directory(new File(".."));
    builder
        .environment()
        .putAll(
            Map.of(
                "PYTHONPATH",
                "python",
                "TIDEMARK_TOKEN",
                local.token() + "\n",
                "SSL_CERT_FILE",
                authority(),
                "NODE_EXTRA_CA_CERTS",
                authority()));
    builder.environment().putAll(environment);
    Process process = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    STARTED.add(process);
    return new Program(process, out, err);
  }
}
