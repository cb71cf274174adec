package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.members.RestoreBackups;
import io.tidemark.server.local.LocalCluster;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Lets a cluster go on from backups in its data folders, or from a cold store alone.",
      "The windows from their end until now become incomplete, and earlier finals stay. It"
          + " returns once finals flow. If it is interrupted, run it again. If the folders were only"
          + " moved, run `adopt` instead."
    },
    footer = {
      "%nWith --url, all nodes must be running. With --dir, it starts a stopped local cluster. With --cold, a new --dir gets a local cluster with the stored members.",
      "%nExamples:",
      "  tidemark restore --accept-loss --dir /tmp/six",
      "  tidemark restore --accept-loss --url https://10.0.0.7:7400 --ca tls/ca.pem",
      "  tidemark restore --cold file:/mnt/history --dir /tmp/restored",
      "  tidemark restore --cold s3://payments/tidemark --url https://10.0.0.7:7400 --code 3f9a-07c1",
      "%nExits with 0 once finals flow, and with 1 if no lane waits for this; " + ExitCodes.USUAL
    })
public final class RestoreCommand implements Callable<Integer> {
  @Mixin private ClusterOptions options;

  // Off by default, as it gives up saved events. It lets finals go on without them; the gain was
  // not measured. Turn it on only if no newer disk can be brought back. See
  // journal/copied-folders.md.
  @Option(
      names = "--accept-loss",
      description = "Your word that nothing newer than these folders is left.")
  private boolean acceptLoss;

  @Option(
      names = "--cold",
      paramLabel = "URL",
      description = "The cold store from which empty nodes go on. It implies --accept-loss.")
  private @Nullable String cold;

  @Option(
      names = "--identity",
      paramLabel = "HEX",
      description = "With --cold: which cluster, if the store has several.")
  private @Nullable String identity;

  @Option(
      names = "--code",
      paramLabel = "CODE",
      description = "With --cold and --url: the code that a waiting node shows, as for `found`.")
  private @Nullable String code;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cold == null && (identity != null || code != null)) {
      throw options.misspelt("--identity and --code go with --cold.");
    } else if (cold != null && code == null && options.dir().isEmpty()) {
      throw options.misspelt(FoundingWord.NEEDS_CODE);
    } else if (cold == null && !acceptLoss) {
      throw options.misspelt(
          "This gives up all events that were saved after the backups. Add --accept-loss to agree.");
    }
    ColdRestore fromStore = cold == null ? null : new ColdRestore(options, cold, chosenIdentity());
    if (fromStore != null && options.dir().isPresent()) {
      fromStore.prepare(options.dir().get());
    }
    Map<String, String> settings = cold == null ? Map.of() : Map.of("cold", cold);
    var restore = new RestoreBackups(MembersCommand.connect(options), options.err());
    options.dir().map(LocalCluster::open).ifPresent(local -> restore.start(local, settings));
    if (fromStore != null) {
      fromStore.found(code);
    }
    ObjectNode outcome = fromStore == null ? restore.acceptLoss() : restore.goOnFromColdStore();
    if (options.json) {
      options.out().println(outcome);
    }
    return ExitCodes.OK;
  }

  private OptionalInt chosenIdentity() {
    if (identity == null) {
      return OptionalInt.empty();
    } else if (!identity.matches("[0-9a-f]{8}")) {
      throw options.misspelt("--identity takes eight hexadecimal digits.");
    }
    return OptionalInt.of(Integer.parseUnsignedInt(identity, 16));
  }
}
