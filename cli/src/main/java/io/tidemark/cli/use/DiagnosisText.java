package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.regex.Matcher;

/** Prints a node's diagnosis, for {@code status} and {@code members list}. */
final class DiagnosisText {
  private static final String LINE = "%-12s %s%n";

  private DiagnosisText() {}

  static void print(JsonNode diagnosis, ClusterOptions options) {
    PrintWriter out = options.out();
    out.printf("%n" + LINE, "In short", diagnosis.path("summary").asText());
    for (JsonNode incident : diagnosis.path("incidents")) {
      out.printf("%n" + LINE, "Problem", incident.get("problem").asText());
      out.printf(LINE, "Cause", incident.get("cause").asText());
      out.printf(LINE, "Data", incident.get("data").asText());
      String label = "Next";
      for (JsonNode step : incident.get("steps")) {
        out.printf(LINE, label, step.get("text").asText());
        if (step.hasNonNull("command")) {
          out.printf(LINE, "", "  " + withLocalPaths(step.get("command").asText(), options));
        }
        label = "";
      }
    }
    out.flush();
  }

  /** A node knows only where its own machine has the files. */
  private static String withLocalPaths(String command, ClusterOptions options) {
    String withDir =
        options.dir().map(dir -> command.replace("--dir D", "--dir " + dir)).orElse(command);
    return options
        .authority()
        .or(() -> options.dir().map(dir -> dir.resolve("tls/ca.pem")).filter(Files::exists))
        .map(ca -> Matcher.quoteReplacement(ca.toString()))
        .map(ca -> withDir.replaceFirst("( --ca(cert)? )\\S+", "$1" + ca))
        .orElse(withDir);
  }
}
