package io.tidemark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The commands of the README and the cookbook. */
@Tag("slow")
class ReadmeTest extends DocumentedCommands {
  private static final String COOKBOOK = "docs/reference/cookbook.md";

  @Test
  void theFirstCommandShowsFinalsAndTheSecondIsTheOneThatCiRuns() throws Exception {
    List<String> commands =
        blocks("sh").get(0).lines().map(line -> line.replaceFirst(" +#.*", "")).toList();
    assertThat(commands).hasSize(2);
    assertThat(Files.readAllLines(ROOT.resolve(".ci/run")))
        .map(String::strip)
        .contains(commands.get(1));

    start(commands.get(0));
    StringBuilder screen = new StringBuilder();
    boolean quit = false;
    for (String line; (line = shell.inputReader(UTF_8).readLine()) != null; ) {
      screen.append(line).append('\n');
      if (!quit && line.contains("FINAL")) {
        quit = true;
        shell.outputWriter().append("q\n").flush();
      }
    }

    assertThat(shell.waitFor()).as("%s", screen).isZero();
    assertThat(screen).contains("FINAL", "The audit matches to the cent.");
  }

  @Test
  void theCurlSessionPrintsWhatIsShown() throws Exception {
    String screen = run(blocks("sh").get(1));

    assertThat(withoutWhatVaries(screen)).contains(withoutWhatVaries(blocks("json").get(0)));
    assertThat(screen).contains("match to the cent", "Stopped.");
  }

  @Test
  void eachRecipeOfTheCookbookPrintsWhatIsShown() throws Exception {
    String screen = run(String.join("", blocks(COOKBOOK, "sh")));

    List<String> shown =
        blocks(COOKBOOK, "text").stream().map(ReadmeTest::withoutWhatVaries).toList();
    assertThat(shown).hasSize(11);
    assertThat(withoutWhatVaries(screen)).as(screen).containsSubsequence(shown);
  }

  private static List<String> blocks(String language) throws IOException {
    return blocks("README.md", language);
  }
}
