package io.tidemark.lane.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class JournalAppenderTest {
  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private JournalAppender appender;

  @Test
  void aSegmentIsDeletedOnlyOnceTheCheckpointThatReplacesItIsSynced() {
    world.boot(
        host -> {
          SavedCluster.of(host).claim(host);
          appender =
              new JournalAppender(
                  host,
                  HeldFile.open(host.disk(), SavedCluster.PATH),
                  JournalReplay.readAlone(host.disk()),
                  Optional.empty(),
                  host.worker("files", host.loop()),
                  () -> {},
                  () -> {});
          return (from, message) -> {};
        });
    world.runFor(Micros.SECOND);
    appender.startSegment(() -> {});

    assertThatIllegalStateException()
        .isThrownBy(() -> appender.deleteBefore(2))
        .withMessage(
            "The journal's segments before 2 would be deleted, though a start would read segment 1.");
    assertThat(world.machine(0).disk().paths()).contains(JournalSegment.path(1));
    world.runFor(Micros.SECOND);
    assertThat(world.machine(0).disk().paths()).doesNotContain(JournalSegment.path(1));
  }
}
