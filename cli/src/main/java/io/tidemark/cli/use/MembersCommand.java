package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.members.MembersClient;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
    name = "members",
    description = "Lists the nodes of a running cluster, adds some or removes some.",
    subcommands = {MembersListCommand.class, MembersAddCommand.class, MembersRemoveCommand.class},
    footer = {
      "%nExamples:",
      "  tidemark members list --dir /tmp/six",
      "  tidemark members add --dir /tmp/six --count 2",
      "  tidemark members remove --dir /tmp/six london-0"
    })
public final class MembersCommand {
  static MembersClient connect(ClusterOptions options) {
    ClusterAccess access = options.access();
    return new MembersClient(access.urls(), access.token(), access.tls());
  }

  /** Prints what a change has moved, or would move. */
  static void print(ClusterOptions options, String verb, List<String> names, ObjectNode outcome) {
    if (options.json) {
      options.out().println(outcome);
    } else if (outcome.get("dry_run").asBoolean() && names.isEmpty()) {
      options.out().println("Would go on without those disks. Nothing was changed.");
    } else if (outcome.get("dry_run").asBoolean()) {
      options
          .out()
          .printf(
              "Would %s %s, and move %d of %d copies of partitions and %d copies of lanes. Nothing was changed.%n",
              verb,
              String.join(", ", names),
              outcome.get("partition_copies_moved").asInt(),
              outcome.get("partition_copies").asInt(),
              outcome.get("lane_copies_moved").asInt());
    }
    options.out().flush();
  }
}
