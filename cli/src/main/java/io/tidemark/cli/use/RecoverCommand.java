package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.recover.Plan;
import io.tidemark.cli.recover.PlanKind;
import io.tidemark.cli.recover.Plans;
import io.tidemark.cli.recover.Situation;
import io.tidemark.server.runtime.SetupException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recover",
    description = {
      "Lets a cluster go on after its folders were moved, restored or reverted, or its disks lost.",
      "It lists each plan that fits, with its cost and its code, and changes nothing. It never"
          + " chooses, since only you know what has happened. Name a plan and give its code to"
          + " carry it out. If that is interrupted, look again."
    },
    footer = {
      "%nPlans:",
      "  moved [NODE...]     The folders were copied after their nodes had stopped. Loses nothing.",
      "  backup              The folders are backups. Gives up what was saved since.",
      "  reverted [NODE...]  The disks were put back to block snapshots, and may look current.",
      "  lost NODE...        Those disks are lost. Gives up what they alone had.",
      "  cold-store          All disks are lost. Empty nodes go on from the cold store.",
      "%nWith --dir, it also works on this machine's stopped folders, and starts a stopped local cluster that it restores.",
      "%nExamples:",
      "  tidemark recover --dir /tmp/six",
      "  tidemark recover lost london-0 frankfurt-0 --url https://10.0.0.7:7400 --ca tls/ca.pem",
      "  tidemark recover cold-store --cold file:/mnt/history --dir /tmp/new",
      "  tidemark recover backup --dir /tmp/six --accept 3f9a-07c1",
      "%nExits with 0 once it has shown plans, or carried one out; 3 for a wrong code; 1 if the named plan does not fit; "
          + ExitCodes.USUAL
    })
public final class RecoverCommand implements Callable<Integer> {
  @Mixin private ClusterOptions options;

  @Parameters(index = "0", arity = "0..1", paramLabel = "PLAN", description = "See below.")
  private @Nullable String plan;

  @Parameters(
      index = "1..*",
      paramLabel = "NODE",
      split = ",",
      description = "The nodes' names. For moved and reverted, the default is all that fit.")
  private @Nullable List<String> nodes;

  // Off by default, as a plan can't be undone, and most give up saved events. It lets finals go on;
  // the gain was not measured. Give it only once you know what has happened to the disks. See
  // journal/one-command-to-recover.md.
  @Option(
      names = "--accept",
      paramLabel = "CODE",
      description = "Carries the plan out. A code fits one plan, at the cost that was shown.")
  private @Nullable String code;

  @Option(
      names = "--cold",
      paramLabel = "URL",
      description = "For cold-store: the store. Default: that of the cluster file in --dir.")
  private @Nullable String cold;

  @Option(
      names = "--identity",
      paramLabel = "HEX",
      description = "Whose history goes on, if the cold store has several identities.")
  private @Nullable String identity;

  @Override
  public Integer call() {
    Optional<PlanKind> kind = Optional.ofNullable(plan).map(this::kindOf);
    List<String> names = nodes == null ? List.of() : nodes;
    requireFittingOptions(kind, names);
    var situation =
        new Situation(
            options.dir(), () -> MembersCommand.connect(options), chosenIdentity(), options.err());
    var plans = new Plans(situation, Optional.ofNullable(cold));
    if (kind.isEmpty()) {
      print(Optional.of(situation.summary()), plans.all());
      return ExitCodes.OK;
    }
    Plan named;
    try {
      named = plans.named(kind.get(), names);
    } catch (SetupException unfit) {
      throw new SetupException(unfit.getMessage() + "\nNothing was changed.", unfit);
    }
    if (code == null) {
      print(Optional.empty(), new Plans.Listing(List.of(named), List.of()));
    } else if (!named.code().equalsIgnoreCase(code)) {
      options
          .err()
          .println(
              "That is not this plan's code, or its cost has changed since. Nothing was changed. Look again: "
                  + commandOf(named));
      return ExitCodes.NO;
    } else {
      ObjectNode outcome = named.action().get();
      if (options.json) {
        options.out().println(outcome);
      }
    }
    return ExitCodes.OK;
  }

  private PlanKind kindOf(String word) {
    return PlanKind.named(word)
        .orElseThrow(
            () ->
                options.misspelt(
                    "'%s' is no plan. They are moved, backup, reverted, lost and cold-store."
                        .formatted(word)));
  }

  private void requireFittingOptions(Optional<PlanKind> kind, List<String> names) {
    if (kind.isEmpty()) {
      if (code != null) {
        throw options.misspelt("Name the plan that --accept is for.");
      }
    } else if (kind.get() != PlanKind.COLD_STORE && cold != null) {
      throw options.misspelt("--cold goes with the plan cold-store.");
    } else if (kind.get() == PlanKind.MOVED && identity != null) {
      throw options.misspelt(
          "Moved folders keep their identity, so that plan takes no --identity.");
    } else if (kind.get() == PlanKind.LOST && names.isEmpty()) {
      throw options.misspelt("Name the nodes whose disks are lost.");
    } else if (!names.isEmpty()
        && (kind.get() == PlanKind.BACKUP || kind.get() == PlanKind.COLD_STORE)) {
      throw options.misspelt("That plan is for the whole cluster, and takes no nodes.");
    }
  }

  private OptionalInt chosenIdentity() {
    if (identity == null) {
      return OptionalInt.empty();
    } else if (!identity.matches("[0-9a-f]{8}")) {
      throw options.misspelt("--identity takes eight hexadecimal digits.");
    }
    return OptionalInt.of(Integer.parseUnsignedInt(identity, 16));
  }

  private String commandOf(Plan one) {
    return "tidemark recover %s%s %s".formatted(nameOf(one), one.options(), options.asArguments());
  }

  private static String nameOf(Plan one) {
    return one.kind().word()
        + one.nodes().stream().map(name -> " " + name).collect(Collectors.joining());
  }

  private void print(Optional<String> summary, Plans.Listing listing) {
    if (options.json) {
      options.out().println(toJson(summary, listing));
      return;
    }
    summary.ifPresent(text -> print("In short", text + "\n"));
    for (Plan one : listing.plans()) {
      print("Plan", nameOf(one));
      print("Only if", one.kind().when());
      print("Cost", one.cost().text());
      print("Run", commandOf(one) + " --accept " + one.code() + "\n");
    }
    listing.unfit().forEach(why -> print("Not now", why + "\n"));
    options
        .out()
        .println(
            listing.plans().isEmpty()
                ? "No plan fits. `tidemark status` says what else may be wrong."
                : "Nothing was changed. If a node's latest disk is left, put that back instead: it loses nothing.");
  }

  private void print(String label, String text) {
    String indented = text.replaceAll("\n(?=.)", "\n" + " ".repeat(13));
    options.out().printf("%-12s %s%n", label, indented);
  }

  private ObjectNode toJson(Optional<String> summary, Plans.Listing listing) {
    ObjectNode json = NodeHttp.JSON.createObjectNode();
    summary.ifPresent(text -> json.put("summary", text));
    ArrayNode rows = json.putArray("plans");
    for (Plan one : listing.plans()) {
      ObjectNode row = rows.addObject().put("plan", one.kind().word());
      one.nodes().forEach(row.putArray("nodes")::add);
      row.put("when", one.kind().when())
          .put("cost", one.cost().text())
          .put("loses_events", one.cost().losesEvents())
          .put("code", one.code())
          .put("command", commandOf(one) + " --accept " + one.code());
    }
    listing.unfit().forEach(json.putArray("unfit")::add);
    return json;
  }
}
