package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.members.RestoreBackups;
import io.tidemark.server.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Lets a cluster go on from backups. Put them into the data folders first.",
      "The windows from the backups until now become incomplete, and earlier finals stay. It"
          + " returns once finals flow. If it is interrupted, run it again. If the folders were only"
          + " moved, run `adopt` instead."
    },
    footer = {
      "%nWith --url, all nodes must be running. With --dir, it starts a stopped local cluster.",
      "%nExamples:",
      "  tidemark restore --accept-loss --dir /tmp/six",
      "  tidemark restore --accept-loss --url https://10.0.0.7:7400 --ca tls/ca.pem",
      "%nExits with 0 once finals flow, and with 1 if no lane waits for this; " + ExitCodes.USUAL
    })
public final class RestoreCommand implements Runnable {
  @Mixin private ClusterOptions options;

  // Off by default, as it gives up saved events. It lets finals go on without them; the gain was
  // not measured. Turn it on only if no newer disk can be brought back. See
  // journal/copied-folders.md.
  @Option(
      names = "--accept-loss",
      description = "Your word that nothing newer than these folders is left.")
  private boolean acceptLoss;

  @Override
  public void run() {
    if (!acceptLoss) {
      throw options.misspelt(
          "This gives up all events that were saved after the backups. Add --accept-loss to agree.");
    }
    var restore = new RestoreBackups(MembersCommand.connect(options), options.err());
    options.dir().map(LocalCluster::open).ifPresent(restore::start);
    ObjectNode outcome = restore.acceptLoss();
    if (options.json) {
      options.out().println(outcome);
    }
  }
}
