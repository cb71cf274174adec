package io.tidemark.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.MessageTopic;
import io.tidemark.query.Answer;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A fuzzer that is turned away at the door finds nothing, and looks the same as a sound system. */
@Tag("slow")
class FuzzCoverageTest {
  @Test
  void httpInputsReachSavedEventsAndFinalWindows() {
    HttpRequests http = new HttpRequests();
    assertThat(http.send("GET /v1/windows/" + SeedSamples.WINDOW + "/keys/m0\n"))
        .contains("\"final\"")
        .doesNotContain("\"possible\":0");
    assertThat(
            http.send(
                "POST /v1/events\n[{\"id\":\"s\",\"key\":\"k\",\"kind\":\"signal\",\"sent\":%d}]"
                    .formatted(SeedSamples.WINDOW + 4 * Micros.SECOND)))
        .contains("\"saved\"");
  }

  @Test
  void queriesReachFinalsInTheArchiveAndAView() {
    LiveQueries target = new LiveQueries();
    Set<Class<?>> kinds = new HashSet<>();
    target.seeds().forEach(seed -> target.ask(seed, answer -> kinds.add(answer.getClass())));
    assertThat(kinds)
        .contains(
            Answer.Blocks.class,
            Answer.Page.class,
            Answer.PairPage.class,
            Answer.Events.class,
            Answer.Found.class,
            Answer.NotFound.class,
            Answer.ViewResults.class,
            Answer.FreshResults.class);
  }

  @Test
  void messagesOfEveryTopicPassThroughTheEdits() {
    Set<MessageTopic> seen = new HashSet<>();
    PeerMessages.play(
        message -> {
          seen.add(MessageTopic.of(message[0]));
          return message;
        });
    assertThat(seen).isEqualTo(EnumSet.complementOf(EnumSet.of(MessageTopic.LINK)));
  }

  @Test
  void aViewsPartialsAndCopiedStepsPassThroughTheEditsWithEntries() {
    Set<Integer> kinds = new HashSet<>();
    ViewMessages.play(
        message -> {
          if (message[0] == MessageTopic.VIEWS.code()
              && new String(message, ISO_8859_1).contains("signal")) {
            kinds.add((int) message[1]);
          }
          return message;
        });
    assertThat(kinds).containsOnly(1, ViewMessages.KINDS - 1);
  }

  @Test
  void aMessageThatIsCutOrReplacedKeepsItsClustersNumber() {
    byte[] message = {0, 1, 2, 3, 4, 4, 4, 4, 9, 8, 7, 6};
    assertThat(PeerMessages.edit(message, new Edit(0, 0, Edit.Action.CUT, 2, new byte[0])))
        .containsExactly(0, 1, 4, 4, 4, 4, 9, 8, 7, 6);
    assertThat(PeerMessages.edit(message, new Edit(0, 0, Edit.Action.REPLACE, 0, new byte[] {5})))
        .containsExactly(5, 4, 4, 4, 4, 9, 8, 7, 6);
  }

  @Test
  void forgedChecksumsAreTheRealOnes() {
    World world = new LiveCluster(3).boot(message -> message).world();
    world.runFor(3_500 * Micros.MILLI);
    Map<String, byte[]> forged = DataFolder.contents(world.machine(0).disk());
    ChecksumForger.repair(forged);
    assertThat(forged.keySet())
        .anyMatch(path -> path.endsWith(".log"))
        .anyMatch(path -> path.endsWith(".open"));
    DataFolder.contents(world.machine(0).disk())
        .forEach((path, real) -> assertThat(forged.get(path)).as(path).isEqualTo(real));
  }
}
