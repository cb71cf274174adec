package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.cluster.ColdUrl;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.ObjectStore;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.loss.Fork;
import io.tidemark.server.cold.ObjectStores;
import io.tidemark.server.cold.StoredIdentity;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "identities",
    description = {
      "Lists the identities in a cold store, or declares a restored cluster's parent ended.",
      "A restored cluster only reads its parent's objects. Once the parent has been declared ended,"
          + " the heir's keep deletes them too. That can't be undone, so never do it for a rehearsal."
    },
    footer = {
      "%nExamples:",
      "  tidemark identities --cold s3://payments/tidemark",
      "  tidemark identities --cold s3://payments/tidemark --end 5c01e7a3 --heir 9b44f20d",
      "%nExits with 0 if it has listed or declared that, 1 if it could not, and 2 for misuse."
    })
public final class IdentitiesCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--cold",
      required = true,
      paramLabel = "URL",
      description = "A cold store, as the setting cold names it. No node is needed.")
  private String cold = "";

  @Option(
      names = "--end",
      paramLabel = "HEX",
      description = "Your word that the cluster with this identity will never run again.")
  private @Nullable String ended;

  @Option(
      names = "--heir",
      paramLabel = "HEX",
      description = "With --end: the identity that was restored from it, and takes its place.")
  private @Nullable String heir;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Override
  public Integer call() {
    if ((ended == null) != (heir == null)) {
      throw misspelt("--end and --heir go together.");
    }
    ObjectStore objects = ObjectStores.at(url());
    try {
      if (ended != null && heir != null) {
        end(objects, identityIn(ended), identityIn(heir));
      }
      print(StoredIdentity.allIn(objects));
    } catch (ColdStoreException | MalformedException e) {
      throw new SetupException(String.valueOf(e.getMessage()), e);
    }
    return ExitCodes.OK;
  }

  private static void end(ObjectStore objects, int parent, int heir) {
    Optional<StoredIdentity> child =
        StoredIdentity.allIn(objects).stream().filter(one -> one.identity() == heir).findAny();
    if (child.isEmpty()) {
      throw new SetupException(
          "That cold store has no identity %08x. A new one appears with its first upload. Nothing was changed."
              .formatted(heir));
    } else if (child.get().fork().filter(fork -> fork.parent() == parent).isEmpty()) {
      throw new SetupException(
          "%08x is not the parent of %08x. Nothing was changed.".formatted(parent, heir));
    }
    int declared = ClusterDescription.storeOf(objects, parent).end(heir);
    if (declared != heir) {
      throw new SetupException(
          "%08x has the heir %08x already. Nothing was changed.".formatted(parent, declared));
    }
  }

  private void print(List<StoredIdentity> all) {
    PrintWriter out = command.commandLine().getOut();
    if (json) {
      ArrayNode rows = NodeHttp.JSON.createArrayNode();
      for (StoredIdentity one : all) {
        rows.addObject()
            .put("identity", hex(one.identity()))
            .put("cluster", one.description().map(ClusterDescription::clusterId).orElse(null))
            .put("parent", one.fork().map(fork -> hex(fork.parent())).orElse(null))
            .put("since", one.fork().map(Fork::atMicros).orElse(null))
            .put("heir", one.heir().isPresent() ? hex(one.heir().getAsInt()) : null);
      }
      out.println(NodeHttp.JSON.createObjectNode().set("identities", rows));
    } else if (all.isEmpty()) {
      out.println("That cold store has no history.");
    } else {
      all.forEach(one -> out.println(describe(one)));
    }
  }

  private static String describe(StoredIdentity one) {
    String origin =
        one.fork()
            .map(
                fork ->
                    "%s %08x at %s"
                        .formatted(
                            fork.isRestore() ? "restored from" : "went on in place of",
                            fork.parent(),
                            Instant.ofEpochSecond(fork.atMicros() / Micros.SECOND)))
            .orElse("founded");
    return "%08x  %s%s"
        .formatted(
            one.identity(),
            one.description()
                .map(cluster -> "cluster %s, %s".formatted(cluster.clusterId(), origin))
                .orElse("its description is damaged"),
            one.heir().isPresent() ? "; ended, with the heir " + hex(one.heir().getAsInt()) : "");
  }

  private ColdUrl url() {
    try {
      return ColdUrl.parse(cold);
    } catch (IllegalArgumentException e) {
      throw misspelt(String.valueOf(e.getMessage()));
    }
  }

  private int identityIn(String text) {
    if (!text.matches("[0-9a-f]{8}")) {
      throw misspelt("An identity has eight hexadecimal digits, and '" + text + "' has not.");
    }
    return Integer.parseUnsignedInt(text, 16);
  }

  private static String hex(int identity) {
    return "%08x".formatted(identity);
  }

  private ParameterException misspelt(String why) {
    return new ParameterException(command.commandLine(), why);
  }
}
