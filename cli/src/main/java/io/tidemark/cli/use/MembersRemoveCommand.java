package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.local.LocalCluster;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.Removal;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description =
        "Moves the work and history of nodes to others, and then retires them. If it is interrupted, run it again.",
    footer = {
      "%nExamples:",
      "  tidemark members remove --dir /tmp/six london-0",
      "  tidemark members remove --dir /tmp/six --gone london-0 frankfurt-0"
    })
final class MembersRemoveCommand implements Runnable {
  @Mixin private ClusterOptions options;

  @Parameters(paramLabel = "NODE", arity = "1..*", split = ",", description = "The nodes' names.")
  private List<String> names;

  @Option(
      names = "--gone",
      description =
          "Your word that their disks are lost for good. It works while finals are stalled.")
  private boolean gone;

  @Option(
      names = "--accept-loss",
      description = "With --gone: goes on even if saved events may have been on those disks alone.")
  private boolean acceptLoss;

  @Option(names = "--dry-run", description = "Only says what would be done.")
  private boolean dryRun;

  @Override
  public void run() {
    if (acceptLoss && !gone) {
      throw options.misspelt("--accept-loss goes with --gone.");
    }
    MembersClient client = MembersCommand.connect(options);
    // Fails at once if no node answers, and finds the other nodes before the first one leaves.
    client.list();
    var removal = new Removal(client, names, options.err());
    ObjectNode outcome;
    if (gone) {
      outcome = dryRun ? removal.rehearseGone(acceptLoss) : removal.removeGone(acceptLoss);
    } else {
      outcome = dryRun ? removal.rehearse() : removal.remove();
    }
    if (!dryRun) {
      options.dir().map(LocalCluster::open).ifPresent(local -> local.forget(names));
    }
    MembersCommand.print(options, "remove", names, outcome);
  }
}
