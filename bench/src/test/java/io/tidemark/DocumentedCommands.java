package io.tidemark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.Ports;
import io.tidemark.server.runtime.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a page's commands through the launcher. The first of them may have to build it. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
abstract class DocumentedCommands {
  static final Path ROOT = Path.of("..");
  private static final int README_PORT = 7400;

  @TempDir private Path dir;
  Process shell;

  @AfterEach
  void stop() {
    if (shell != null) {
      shell.descendants().forEach(ProcessHandle::destroyForcibly);
      shell.destroyForcibly();
    }
    if (Files.exists(dir.resolve(ClusterFile.NAME))) {
      LocalCluster.open(dir).stop();
    }
  }

  /** Runs it with free ports and a folder of its own, and returns what it printed. */
  String run(String session) throws Exception {
    int shift = Ports.findFree(12) - README_PORT;
    start(
        Pattern.compile("\\b740\\d\\b")
            .matcher(session)
            .replaceAll(port -> String.valueOf(Integer.parseInt(port.group()) + shift))
            .replaceAll("/tmp/(six|shop|start|use)", dir.toString()));
    String screen = new String(shell.getInputStream().readAllBytes(), UTF_8);
    assertThat(shell.waitFor()).as(screen).isZero();
    return screen;
  }

  /**
   * The window, the owner that answers and all that follows from the stamp differ between runs. Of
   * a first alert, only the upper bounds are always the same: if the stamp lies across a window's
   * end, the best estimate may have none of the payments, and its sum is then null.
   */
  static String withoutWhatVaries(String text) {
    return text.replaceAll("\\s", "")
        .replaceAll("\"(window\\w*|computed_by|sum_low|certain|digest|value|low)\":[^,}]*", "$1")
        .replaceAll("\\d{4}-[\\d:T-]+\\.\\d{3}Z", "")
        .replaceAll("(possible|likely)(final|\",\"values)", "certain$2")
        .replaceAll("=(?:\\d+|null)\\(\\d+to(\\d+)\\)", "=$1");
  }

  void start(String script) throws IOException {
    shell =
        new ProcessBuilder("bash", "-eo", "pipefail", "-c", script)
            .directory(ROOT.toFile())
            .redirectErrorStream(true)
            .start();
  }

  static List<String> blocks(String page, String language) throws IOException {
    return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
        .matcher(Files.readString(ROOT.resolve(page)))
        .results()
        .map(block -> block.group(1))
        .toList();
  }
}
