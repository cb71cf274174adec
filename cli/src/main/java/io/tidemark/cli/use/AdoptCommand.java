package io.tidemark.cli.use;

import io.tidemark.cli.members.AdoptFolders;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.server.local.LocalCluster;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "adopt",
    description = {
      "Says that the data folders of some nodes were only moved, and are no older backups.",
      "A node that finds its folder to be a copy catches up by itself, so this is needed only if"
          + " most holders of a lane were moved at once. Run it only if each folder was copied after"
          + " its node had last stopped. Otherwise finals may silently lack saved events: see"
          + " `restore`. Never put it into a start script."
    },
    footer = {
      "%nExamples:",
      "  tidemark adopt --dir /tmp/six london-0 tokyo-0",
      "  tidemark adopt --url https://10.0.0.7:7400 --ca tls/ca.pem --code 1a2b-3c4d london-0",
      "%nExits with 0 if all are adopted, and with 1 if one is refused; " + ExitCodes.USUAL
    })
public final class AdoptCommand implements Runnable {
  @Mixin private ClusterOptions options;

  @Parameters(
      paramLabel = "NODE",
      arity = "1..*",
      split = ",",
      description = "The nodes' names. With --dir, they may be stopped.")
  private Set<String> names;

  @Option(
      names = "--code",
      paramLabel = "CODE",
      description = "With --url: the code that `status` shows for one of those nodes.")
  private @Nullable String code;

  @Override
  public void run() {
    MembersClient client = MembersCommand.connect(options);
    if (code != null) {
      AdoptFolders.withCode(client, names, code);
    } else if (options.dir().isPresent()) {
      AdoptFolders.inFile(client, LocalCluster.open(options.dir().get()), names);
    } else {
      throw options.misspelt(
          "With --url, give the --code that `tidemark status` shows for one of those nodes.");
    }
    options
        .out()
        .println(
            options.json
                ? NodeHttp.JSON.valueToTree(Map.of("adopted", names)).toString()
                : "Adopted the folders of " + String.join(", ", names) + ".");
  }
}
