package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.MembersResponse;
import io.tidemark.cli.members.RemoveGoneMembers;
import io.tidemark.cli.members.RemoveMembers;
import io.tidemark.cli.members.RetryLoop;
import io.tidemark.server.local.LocalCluster;
import java.util.ArrayList;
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

  // Off by default, as only an operator can know that a disk will not return. It ends a stall that
  // would last for ever; the gain was not measured. Turn it on only for disks that are lost for
  // good. See journal/lost-history.md.
  @Option(
      names = "--gone",
      description =
          "Your word that their disks are lost for good. It works while finals are stalled. It refuses a node that answers and still has its data, and any loss of saved events: see `recover`.")
  private boolean gone;

  // Off by default, as the command is there to make the change. It shows the change first, a gain
  // that was not measured. Turn it on before a change that you are unsure of. See
  // journal/changing-members.md.
  @Option(names = "--dry-run", description = "Only says what would be done.")
  private boolean dryRun;

  @Override
  public void run() {
    MembersClient client = MembersCommand.connect(options);
    // Fails at once if no node answers, and finds the other nodes before the first one leaves.
    client.list();
    ObjectNode outcome;
    if (gone) {
      var lostDisks = new RemoveGoneMembers(client, names, false, new RetryLoop(options.err()));
      outcome = dryRun ? lostDisks.dryRun() : lostDisks.declare();
    } else {
      var removal = new RemoveMembers(client, names, options.err());
      outcome = dryRun ? removal.dryRun() : removal.remove();
    }
    List<String> removed = new ArrayList<>(names);
    removed.removeAll(MembersResponse.texts(outcome.path("stay_members")));
    if (!dryRun) {
      options.dir().map(LocalCluster::open).ifPresent(local -> local.forget(removed));
    }
    MembersCommand.print(options, "remove", removed, outcome);
  }
}
