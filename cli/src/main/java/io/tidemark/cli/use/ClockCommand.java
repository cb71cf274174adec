package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "clock",
    description = "Tells a cluster to believe its clocks after they have jumped.",
    subcommands = ClockCommand.Accept.class)
public final class ClockCommand {
  static String describe(long jumpMicros) {
    return "%s s %s"
        .formatted(
            TextFormats.count(Math.abs(jumpMicros) / Micros.SECOND),
            jumpMicros > 0 ? "ahead" : "back");
  }

  /** What {@code init} and {@code status} say of regions whose nodes have witnesses in others. */
  public static String describeSmallRegions(List<String> regions) {
    return "span regions, because of too few nodes in %s. clock_faults counts wrong clocks among all of a node's witnesses, not in each region."
        .formatted(String.join(", ", regions));
  }

  @Command(
      name = "accept",
      description = {
        "Believes a jump of most clocks, so that nodes take events again.",
        "Run it only if the clocks are right now. A jump ahead closes every window that it passes,"
            + " and that can't be taken back. If the clocks are wrong, mend them instead: the"
            + " cluster then goes on by itself."
      },
      footer = {
        "%nExamples:",
        "  tidemark clock accept --dir /tmp/six",
        "  tidemark clock accept --url https://10.0.0.7:7400 --ca tls/ca.pem",
        "%nExits with 0 if a jump was accepted or there was none; " + ExitCodes.USUAL
      })
  static final class Accept implements Callable<Integer> {
    @Mixin private ClusterOptions options;

    @Override
    public Integer call() throws IOException {
      JsonNode answer = acceptOnOneNode(options.access());
      long jump = answer.get("accepted_jump").asLong();
      if (options.json) {
        options.out().println(answer);
      } else if (jump == 0) {
        options.out().println("There is no jump to accept. Nothing was changed.");
      } else {
        options
            .out()
            .printf("Accepted a jump of %s. All nodes follow in seconds.%n", describe(jump));
        if (jump < 0) {
          options.out().println("They refuse events until the clocks have passed the frontier.");
        }
      }
      return ExitCodes.OK;
    }

    /** A node that is cut off sees no jump, so the others are asked too. */
    private static JsonNode acceptOnOneNode(ClusterAccess access) throws IOException {
      JsonNode answer = null;
      SetupException failure = null;
      for (String url : access.urls()) {
        try {
          answer = new NodeHttp(access).only(url).post("/v1/clock/accept");
          if (answer.get("accepted_jump").asLong() != 0) {
            break;
          }
        } catch (SetupException e) {
          failure = e;
        }
      }
      if (answer == null) {
        throw failure;
      }
      return answer;
    }
  }
}
