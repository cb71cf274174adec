package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.members.ConfigureCluster;
import io.tidemark.cli.members.MembersClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "configure",
    description =
        "Changes how long a running cluster keeps history, or where it keeps its copies, and returns when they have moved. If it is interrupted, run it again.",
    footer = {
      "%nNames:",
      "  keep           How long history is kept, such as 90d, or 0 for ever",
      "  survive        auto, one, two-nodes or two-regions",
      "  owner_regions  auto, all, or regions with commas between them",
      "  region.NAME    Its round trips in ms, as OTHER:MS,... It adds a new region",
      "  zone.NODE      That node's zone, or nothing for none",
      "%nExamples:",
      "  tidemark configure --dir prod keep=90d",
      "  tidemark configure --dir /tmp/six survive=two-nodes",
      "  tidemark configure --dir prod survive=auto owner_regions=auto",
      "  tidemark configure --dir prod region.sydney=tokyo:105,london:280,virginia:200"
    })
public final class ConfigureCommand implements Runnable {
  @Mixin private ClusterOptions options;

  @Parameters(paramLabel = "NAME=VALUE", arity = "1..*", description = "All are changed, or none.")
  private List<String> assignments;

  // Off by default, as the command is there to make the change. It shows the change first, a gain
  // that was not measured. Turn it on before a change that you are unsure of. See
  // journal/changing-placement.md.
  @Option(names = "--dry-run", description = "Only says what would be done.")
  private boolean dryRun;

  @Override
  public void run() {
    Map<String, String> values = values();
    MembersClient client = MembersCommand.connect(options);
    // Fails at once if no node answers.
    client.list();
    var change = new ConfigureCluster(client, values, options.err());
    ObjectNode outcome = dryRun ? change.dryRun() : change.configure();
    if (options.json) {
      options.out().println(outcome);
    } else if (!values.keySet().equals(Set.of("keep"))) {
      options
          .out()
          .printf(
              dryRun
                  ? "Would move %d of %d copies of partitions and %d copies of lanes. The cluster would survive %s, and compute keys in %s. Nothing was changed.%n"
                  : "Moved %d of %d copies of partitions and %d copies of lanes. The cluster now survives %s. Keys are computed in %s.%n",
              outcome.get("partition_copies_moved").asInt(),
              outcome.get("partition_copies").asInt(),
              outcome.get("lane_copies_moved").asInt(),
              TextFormats.survival(dryRun ? outcome.deepCopy().put("moving", false) : outcome),
              TextFormats.ownerRegions(outcome));
    }
    if (!options.json && values.containsKey("keep")) {
      options.out().println(describeKeep(outcome.get("keep").asText()));
    }
    options.out().flush();
  }

  private String describeKeep(String keep) {
    String effect =
        keep.equals("0") ? "for ever" : "for " + keep + ", and all that is older deleted for good";
    return dryRun
        ? "History would be kept " + effect + ". Nothing was changed."
        : "History is now kept " + effect + ".";
  }

  private Map<String, String> values() {
    Map<String, String> values = new LinkedHashMap<>();
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      if (parts.length < 2) {
        throw options.misspelt(
            "Write '" + assignment + "' as NAME=VALUE, as in survive=two-nodes.");
      } else if (values.put(parts[0], parts[1]) != null) {
        throw options.misspelt(parts[0] + " is given twice.");
      }
    }
    return values;
  }
}
