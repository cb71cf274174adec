package io.tidemark.diagnosis;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Spells commands that are ready to paste.
 *
 * @param options {@code --url} and perhaps {@code --ca}, for the node that was asked
 * @param urlOf where clients reach each node
 */
public record Commands(String options, IntFunction<String> urlOf) {
  /** Nobody should give up more disks than this by pasting a line. */
  public static final int MAX_GONE = 8;

  static final String RECOVER_HELP = "tidemark recover --help";

  String tidemark(String verb) {
    return "tidemark " + verb + " " + options;
  }

  String statusAt(int node) {
    return "tidemark status --url " + urlOf.apply(node) + authorityOption();
  }

  String gone(List<String> names) {
    return naming("members remove --gone", names, "tidemark members remove --help");
  }

  /** It only shows the plan, with its cost and its code. */
  String recover(String plan, List<String> names) {
    return naming("recover " + plan, names, RECOVER_HELP);
  }

  private String naming(String verb, List<String> names, String ifTooMany) {
    return names.size() > MAX_GONE ? ifTooMany : tidemark(verb) + " " + String.join(" ", names);
  }

  static String renew(String name) {
    return "tidemark init --dir D --renew " + name;
  }

  /** A producer chose the name, so none of it may mean anything to the operator's shell. */
  String liftHold(int node, String name) {
    String segment =
        name.matches("\\w[\\w.-]*")
            ? name
            : HexFormat.of().withPrefix("%").formatHex(name.getBytes(StandardCharsets.UTF_8));
    String credentials =
        authorityOption()
            .replace(" --ca ", " -H \"Authorization: Bearer $TIDEMARK_TOKEN\" --cacert ");
    return "curl -X DELETE " + urlOf.apply(node) + "/v1/holds/" + segment + credentials;
  }

  private String authorityOption() {
    return options.replaceFirst("--url \\S+", "");
  }
}
