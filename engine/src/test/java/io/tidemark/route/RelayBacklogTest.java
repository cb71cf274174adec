package io.tidemark.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MemoryBudget;
import io.tidemark.lane.Frontier;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayBacklogTest {
  private static final PartitionSet OWNED = PartitionSet.of(IntStream.of(0));

  private record Room(long mostBytes, long spareBytes) implements RelayBacklog.Room {}

  /** Without room, each batch pushes the one before it out. */
  private RelayBacklog backlog = new RelayBacklog(account(), new Room(0, 0), 0);

  private long nowMicros;
  private long firstUnread = Long.MAX_VALUE;

  @Test
  void beyondItsSpareRoomItKeepsTheLastSecondsAndWhatIsUnreadAsFarAsMemoryAllows() {
    backlog = new RelayBacklog(account(), new Room(10, 1), 0);
    addEachSecond(6);
    assertThat(backlog.end() - backlog.start()).isEqualTo(3);

    firstUnread = backlog.start();
    addEachSecond(6);
    assertThat(backlog.start()).isEqualTo(firstUnread);

    addEachSecond(6);
    assertThat(backlog.end() - backlog.start()).isEqualTo(10);
  }

  private void addEachSecond(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowMicros += Micros.SECOND;
      add(nowMicros, false);
    }
  }

  @Test
  void droppedEventsAreMissedOnlyByOwners() {
    add(10, false);
    assertThat(backlog.droppedReachMicros(OWNED)).isEqualTo(Micros.BEGINNING);

    add(20, false);
    assertThat(backlog.droppedReachMicros(OWNED)).isEqualTo(10);
    assertThat(backlog.droppedReachMicros(PartitionSet.NONE)).isEqualTo(Micros.BEGINNING);
  }

  @Test
  void aDroppedProposalIsMissedByEveryReaderForGood() {
    add(10, true);
    assertThat(backlog.droppedReachMicros(PartitionSet.NONE)).isEqualTo(Micros.BEGINNING);

    add(20, false);
    add(30, false);
    assertThat(backlog.droppedReachMicros(PartitionSet.NONE)).isEqualTo(10);
    assertThat(backlog.droppedReachMicros(OWNED)).isEqualTo(20);
  }

  private void add(long reachMicros, boolean withProposal) {
    Slices section = Slices.of(new WireWriter().varint(1));
    Slices proposals = withProposal ? section : new Slices();
    Slices[] events = {section};
    backlog.add(
        new FeedBatch(
            StreamMark.NOTHING_YET,
            proposals,
            0,
            events,
            Frontier.UNKNOWN,
            reachMicros,
            nowMicros,
            0),
        firstUnread);
  }

  private static MemoryBudget.Account account() {
    World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    world.boot(host -> (from, message) -> {});
    return world.machine(0).host().memory().open(MemoryBudget.Use.CACHES);
  }
}
