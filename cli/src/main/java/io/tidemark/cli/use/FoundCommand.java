package io.tidemark.cli.use;

import io.tidemark.server.runtime.ClusterFile;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "found",
    description = {
      "Makes a new cluster of running nodes whose data folders are empty.",
      "Run it once, by hand, when every node has started. It is refused if any of them belongs to a"
          + " cluster. Never put it in a start script: nodes whose disks are not mounted look empty"
          + " too, and a new cluster would give zeros for their last windows."
    },
    footer = {
      "%nExamples:",
      "  tidemark found --url https://10.0.0.7:7400 --ca tls/ca.pem --code 3f9a-07c1",
      "  tidemark found --dir prod",
      "%nExits with 0 if it founded the cluster; 3 if that was refused; " + ExitCodes.USUAL
    })
public final class FoundCommand implements Callable<Integer> {
  private static final String NOTE = "founded";

  @Mixin private ClusterOptions options;

  @Option(
      names = "--code",
      paramLabel = "CODE",
      description =
          "What a waiting node shows in its log, its status and /readyz. --url needs it, and so"
              + " does a folder from `init` that has founded a cluster before.")
  private @Nullable String code;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var word = new FoundingWord(options, code);
    if (code == null && options.dir().isEmpty()) {
      throw options.misspelt(FoundingWord.NEEDS_CODE);
    }
    Optional<Path> note = note();
    if (code == null && note.filter(Files::exists).isPresent()) {
      return report(
          false,
          "%s shows that this cluster was founded before. If its nodes wait, check that their disks are mounted. To found another, give the --code that they show."
              .formatted(note.get()));
    }
    if (code == null && note.isPresent() && !Files.isWritable(options.dir().orElseThrow())) {
      return report(
          false, "Can't write " + note.get() + ", so give the --code that a waiting node shows.");
    }
    try {
      String detail = word.give().path("detail").asText();
      note.ifPresent(this::write);
      return report(true, detail);
    } catch (NodeHttp.Refused e) {
      if (e.status != HttpURLConnection.HTTP_CONFLICT) {
        throw e;
      }
      if (word.shownCode().isEmpty()) {
        // It was founded from elsewhere, which this folder must remember too.
        note.ifPresent(this::write);
      }
      return report(false, String.valueOf(e.getMessage()));
    }
  }

  /**
   * With {@code --dir}, this command reads the code itself, as a script could. So the folder of a
   * real cluster does that only once, and keeps this file to show it.
   */
  private Optional<Path> note() {
    return options
        .dir()
        .filter(dir -> !ClusterFile.read(dir.resolve(ClusterFile.NAME)).simulated())
        .map(dir -> dir.resolve(NOTE));
  }

  private void write(Path note) {
    try {
      Files.writeString(note, "This cluster is founded. `tidemark found` now needs --code.\n");
    } catch (IOException e) {
      options.err().println("Can't note that the cluster is founded: " + e);
    }
  }

  private int report(boolean founded, String detail) {
    if (options.json) {
      options
          .out()
          .println(NodeHttp.JSON.createObjectNode().put("founded", founded).put("detail", detail));
    } else if (founded) {
      options.out().printf("%s%nNext: ./tidemark status %s%n", detail, options.asArguments());
    } else {
      options.err().println(detail);
    }
    return founded ? ExitCodes.OK : ExitCodes.NO;
  }
}
