package io.tidemark;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The sessions of the manual's pages, with no step that changes a cluster but those that they show.
 */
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

    String down = "./tidemark down";
    String listAll =
        "./tidemark tail --dir /tmp/start m42 --from 0 --to $(date +%s)000000 | sed s/m42/all/\n";

    // The status of a cluster with a dead node exits with 3.
    String screen = run("set +e\n" + session.replace(down, listAll + down));

    // If the stamps lie across the end of a second, the first final has only some of the events.
    List<String> finals = screen.lines().filter(line -> line.matches(".* m42 +final .*")).toList();
    assertThat(finals).as(screen).hasSize(2).containsOnly(finals.get(0));
    assertThat(List.of(sumOfAll(screen, 3), sumOfAll(screen, 4), sumOfAll(screen, 5)))
        .as(screen)
        .containsExactly("3", "42.00", "1");
    assertThat(screen).contains("tokyo-0", "{\"whole\":true}", "match to the cent");
  }

  private static String sumOfAll(String screen, int column) {
    return screen
        .lines()
        .filter(line -> line.matches(".* all +final .*"))
        .map(line -> new BigDecimal(line.split(" +", -1)[column]))
        .reduce(BigDecimal.ZERO, BigDecimal::add)
        .toString();
  }

  @Test
  void theCommandsOfUseFormOneSession() throws Exception {
    String screen =
        run(String.join("", blocks(USE, "sh")).replace("/tmp/alerts", "/tmp/use/alerts"));

    String replayed = blocks(USE, "text").get(1);
    assertThat(screen)
        .contains(
            "'amount' must be whole cents", "\"count\":1,\"sum\":1200", "\"high\":97500", replayed)
        .containsPattern("m7 +\\w+ +1 +5\\.00")
        .containsPattern("c81 +(certain|likely|possible) +final.*95500");
  }
}
