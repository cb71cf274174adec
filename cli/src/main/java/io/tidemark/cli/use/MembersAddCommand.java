package io.tidemark.cli.use;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.members.AddLocalMembers;
import io.tidemark.cli.members.AddMembers;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.NewNode;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.NodeRegistration;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SecurityConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add",
    description =
        "Adds nodes to a running cluster, and returns when they are whole. If it is interrupted, run it again.",
    footer = {
      "%nExamples:",
      "  tidemark members add --dir /tmp/six --count 2",
      "  tidemark members add --dir prod tokyo-1@tokyo=d.example",
      "  tidemark members add --url https://a.example:7400 --ca prod/tls/ca.pem tokyo-1@tokyo=d.example"
    })
final class MembersAddCommand implements Callable<Integer> {
  @Mixin private ClusterOptions options;

  @Parameters(
      paramLabel = "NAME@REGION[@ZONE]=HOST[:PORT]",
      description =
          "Nodes on real machines, which you start. Clients use the port (default 7400), and peers the next.")
  private List<String> described = new ArrayList<>();

  @Option(
      names = "--count",
      paramLabel = "K",
      description = "How many local nodes to start. Default: 1.")
  private @Nullable Integer count;

  @Option(
      names = "--region",
      paramLabel = "R",
      description = "Their region. Default: those with the fewest nodes.")
  private @Nullable String region;

  // Off by default, as the command is there to make the change. It shows the change first, a gain
  // that was not measured. Turn it on before a change that you are unsure of. See
  // journal/changing-members.md.
  @Option(names = "--dry-run", description = "Only says what would be done.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException {
    Optional<LocalCluster> folder = options.dir().map(LocalCluster::open);
    if (described.isEmpty() && !folder.map(local -> local.file().simulated()).orElse(false)) {
      throw options.misspelt(
          "Describe each new node as NAME@REGION=HOST. Only a cluster that `up` made can start its own.");
    } else if (!described.isEmpty() && (count != null || region != null)) {
      throw options.misspelt(
          "--count and --region are for local nodes. Give them, or NAME@REGION=HOST, but not both.");
    } else if (count != null && (count < 1 || count > 1_000)) {
      throw options.misspelt("--count is " + count + "; it must be from 1 to 1000.");
    }
    ObjectNode outcome =
        described.isEmpty() ? addLocal(folder.orElseThrow()) : addDescribed(folder);
    MembersCommand.print(options, "add", outcome.get("nodes").findValuesAsText("name"), outcome);
    return ExitCodes.OK;
  }

  private ObjectNode addLocal(LocalCluster local) throws IOException {
    var addition = new AddLocalMembers(local, MembersCommand.connect(options), options.err());
    int wanted = count == null ? 1 : count;
    return dryRun
        ? addition.dryRun(wanted, region)
        : addition.add(wanted, region, place -> ClockSpec.standard(place + 1).get(place), Set.of());
  }

  private ObjectNode addDescribed(Optional<LocalCluster> folder) throws IOException {
    List<NewNode> nodes = described.stream().map(NewNode::parse).toList();
    MembersClient client = MembersCommand.connect(options);
    // Fails at once if no node answers.
    List<String> removed = client.list().removed();
    var addition = new AddMembers(client, options.err());
    ObjectNode wouldMove = addition.dryRun(nodes);
    if (folder.isPresent()) {
      Path path = folder.get().dir().resolve(ClusterFile.NAME);
      // Refused now, before the names are used up.
      withEntries(path, nodes, removed).loadableText(path);
    }
    if (dryRun) {
      return wouldMove;
    }
    Optional<SecurityConfig> security =
        folder.isPresent()
            ? Optional.ofNullable(folder.get().file().security())
            : options
                .authority()
                .map(
                    file ->
                        new SecurityConfig(
                            requireNonNull(file.toAbsolutePath().getParent()), List.of()));
    if (security.isPresent()) {
      certify(security.get(), nodes);
    }
    ObjectNode outcome = addition.agree(nodes);
    if (folder.isPresent() && folder.get().file().simulated()) {
      folder.get().forget(removed);
      folder
          .get()
          .add(
              nodes.stream()
                  .map(
                      node ->
                          new LocalCluster.AddedNode(
                              node.joined(), node.addresses(), ClockSpec.EXACT))
                  .toList(),
              Set.of());
    } else {
      if (folder.isPresent()) {
        Path path = folder.get().dir().resolve(ClusterFile.NAME);
        withEntries(path, nodes, removed).write(path);
      }
      nodes.forEach(
          node ->
              options
                  .err()
                  .printf(
                      "On %s, run: tidemark node --config cluster.toml --name %s%n",
                      node.addresses().client().host(), node.name()));
      options.err().flush();
    }
    addition.awaitWhole(nodes, () -> {});
    return outcome;
  }

  private void certify(SecurityConfig security, List<NewNode> nodes) throws IOException {
    for (NewNode node : nodes) {
      if (NodeRegistration.certify(security, node.name(), node.addresses().client().host())) {
        options
            .err()
            .printf(
                "Copy %s and %s to its machine, beside ca.pem.%n",
                security.certificate(node.name()), security.key(node.name()));
      } else {
        options
            .err()
            .printf(
                "There is no %s, so %s gets no certificate from here. Run this again with that key in place, or make one with your own authority.%n",
                security.key("ca"), node.name());
      }
    }
  }

  /** A removal through {@code --url} is not noted in the file, which then keeps its addresses. */
  private static ClusterFile withEntries(Path path, List<NewNode> nodes, List<String> removed) {
    ClusterFile before = ClusterFile.read(path);
    ClusterFile file =
        before.withRemoved(removed.stream().filter(one -> before.entry(one).isPresent()).toList());
    ClockSpec clock = file.simulated() ? ClockSpec.EXACT : null;
    for (NewNode node : nodes) {
      file = NodeRegistration.withEntry(file, node.joined(), node.addresses(), clock);
    }
    return file;
  }
}
