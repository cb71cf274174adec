package io.tidemark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The sessions of the manual's pages, with no step but those that they show. */
@Tag("slow")
class ManualTest extends DocumentedCommands {
  private static final String START = "docs/start.md";
  private static final String USE = "docs/use.md";

  @Test
  void aResultOfTheFirstClusterOutlivesADisk() throws Exception {
    String session =
        blocks(START, "sh").stream()
            .filter(block -> block.contains("/tmp/start"))
            .collect(Collectors.joining());

    // The status of a cluster with a dead node exits with 3.
    String screen = run("set +e\n" + session);

    assertThat(Pattern.compile("m42 +final +3 +42\\.00 +1 +final").matcher(screen).results())
        .as(screen)
        .hasSize(2);
    assertThat(screen).contains("tokyo-0", "{\"whole\":true}", "match to the cent");
  }

  @Test
  void theCommandsOfUseFormOneSession() throws Exception {
    String screen =
        run(String.join("", blocks(USE, "sh")).replace("/tmp/alerts", "/tmp/use/alerts"));

    List<String> shown = blocks(USE, "text").stream().map(ManualTest::withoutWhatVaries).toList();
    assertThat(shown).hasSize(2);
    assertThat(withoutWhatVaries(screen)).as(screen).containsSubsequence(shown);
    assertThat(screen)
        .contains("'amount' must be whole cents", "\"count\":1,\"sum\":1200", "\"high\":97500")
        .containsPattern("m7 +final +1 +5\\.00");
  }
}
