package io.tidemark.lane.store;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.host.MessageTopic;
import io.tidemark.lane.LaneEntry;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three journals with no replication above them. One returns with entries of term 1 that it does
 * not know to be committed. Their other copy is lost, and the new leader, which skipped them, has
 * lost all record of that term.
 */
class UnconfirmedEntriesTest {
  private static final int RETURNING = 0;
  private static final int LOST = 1;
  private static final int LEADER = 2;

  private List<LogCut> cuts = List.of();

  /** Enough for several files. */
  private static final int ENTRIES = 25;

  private static final long REPLACED = 1_000;

  private final Journal[] journals = new Journal[3];
  private boolean isCopying = true;
  private World world = boot(1);

  private World boot(long seed) {
    World booted = new World(seed, Cluster.standard(3, Settings.DEFAULTS));
    booted.boot(
        host -> {
          JournalFixture opened = JournalFixture.open(host, 8 << 10, node -> false, cuts);
          journals[host.self()] = opened.journal();
          return opened::receive;
        });
    booted
        .network()
        .drop((from, to, message) -> !isCopying && message[0] == MessageTopic.HISTORY.code());
    return booted;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHashAtTheLeadersGapBringsBackWhatASkipTookOut(boolean hasAReplacedEntry)
      throws IOException {
    missTheCommit();
    if (hasAReplacedEntry) {
      log(RETURNING).append(1, entry(REPLACED));
    }
    loseTheOtherCopyAndTheTerms();
    skip();
    world.runFor(20 * SECOND);

    assertHasAll(RETURNING);
    assertHasAll(LEADER);
    assertThat(unconfirmedFiles()).isEmpty();
  }

  @Test
  void theyOutlastCheckpointsAndStartsUntilTheRestOfTheGapTurnsUp() throws IOException {
    missTheCommit();
    commitOn(LOST, 2);
    loseTheOtherCopyAndTheTerms();
    skip();
    for (int i = 0; i < 100; i++) {
      commitOn(RETURNING, 3);
      commitOn(LEADER, 3);
      world.runFor(100 * MILLI);
    }
    assertThat(disk(RETURNING).paths()).doesNotContain(JournalSegment.path(1));
    world.machine(RETURNING).crash();
    world.machine(RETURNING).start();
    world.runFor(20 * SECOND);
    assertThat(log(RETURNING).has(1)).isFalse();

    // It comes back with only the entry of term 2.
    disk(LOST).paths().stream()
        .filter(path -> path.endsWith(".history") && !path.contains("/" + ENTRIES + "_"))
        .forEach(disk(LOST)::delete);
    disk(LOST).lose("lanes/0");
    world.machine(LOST).start();
    world.runFor(60 * SECOND);

    assertHasAll(RETURNING);
    assertHasAll(LEADER);
  }

  @Test
  void theyAndASetAsideJournalFillAGapTogether() throws IOException {
    splitTheGap(true);

    assertHasAll(RETURNING);
    assertHasAll(LEADER);
  }

  @Test
  void theyDoSoThoughNoHolderKnowsTheTerms() throws IOException {
    splitTheGap(false);

    assertHasAll(RETURNING);
    assertHasAll(LEADER);
  }

  /** The gap's first entry is sound only in an unconfirmed file, and its last in a damaged one. */
  private void splitTheGap(boolean someHolderKnowsTheTerms) throws IOException {
    missTheCommit();
    commitOn(LOST, 2);
    SkipPoint withTerms = log(LOST).skipPoint();
    loseTheOtherCopyAndTheTerms();
    skip();
    String damaged = JournalSegment.path(1) + QuarantinedSegments.SUFFIX;
    disk(LOST).rename(JournalSegment.path(1), damaged);
    try (JournalSegment segment = QuarantinedSegments.open(disk(LOST), damaged)) {
      List<JournalRecord> entries =
          segment.readPastAllDamage(0).stream().filter(JournalRecord::isSoundEntry).toList();
      assertThat(entries).hasSize(ENTRIES + 1);
      disk(LOST).corrupt(damaged, entries.get(0).header().offset() + RecordHeader.BYTES);
    }
    disk(LOST).lose("lanes/synced");
    disk(LOST).lose("history/");
    world.machine(LOST).start();
    log(LOST).skipTo(someHolderKnowsTheTerms ? withTerms : log(LEADER).skipPoint());
    world.runFor(60 * SECOND);
  }

  @Test
  void aPowerCutAtAnyMomentOfTheSkipLosesNothing() throws IOException {
    for (int moment = 0; moment < 20; moment++) {
      world = boot(moment);
      missTheCommit();
      loseTheOtherCopyAndTheTerms();
      skip();
      world.runFor(moment * moment * MILLI / 4);
      world.machine(RETURNING).crash();
      world.machine(RETURNING).start();
      skip();
      world.runFor(15 * SECOND);

      assertHasAll(RETURNING);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFormerHolderGivesThemToo(boolean hasSkipped) throws IOException {
    missTheCommit();
    loseTheOtherCopyAndTheTerms();
    log(RETURNING).heldBy(new int[] {LOST, LEADER});
    if (hasSkipped) {
      skip();
    }
    world.runFor(60 * SECOND);

    assertHasAll(LEADER);
    assertThat(unconfirmedFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedEntriesNeverFillTheGapAndGoOnceTheCommittedOnesAreAtHand(boolean isHolder)
      throws IOException {
    for (long number = 1; number <= ENTRIES; number++) {
      // The same bytes in another term are another entry.
      log(RETURNING).append(1, entry(number));
      commitOn(LOST, 2);
    }
    loseTheOtherCopyAndTheTerms();
    if (!isHolder) {
      log(RETURNING).heldBy(new int[] {LOST, LEADER});
    }
    skip();
    world.runFor(30 * SECOND);
    assertThat(log(RETURNING).missing().within(0, ENTRIES)).isEqualTo(Ranges.of(0, ENTRIES));
    assertThat(log(LEADER).missing()).isEqualTo(Ranges.of(0, ENTRIES));
    assertThat(unconfirmedFiles()).hasSizeGreaterThan(1);

    world.machine(LOST).start();
    world.runFor(30 * SECOND);
    assertHasAll(LEADER);
    assertThat(unconfirmedFiles()).isEmpty();
  }

  @Test
  void theTermsOfASkipAreVoidOnceItsEntriesHaveBeenGivenUp() throws IOException {
    missTheCommit();
    skipOnTheLeader();
    SimulatedDisk before = disk(LEADER).snapshot();
    // The lane goes on from the start, and the disk is too full to save the new skip's terms.
    for (int node : new int[] {LOST, LEADER}) {
      cutAfter(node, 0);
    }
    world.runFor(SECOND);
    LongStream.rangeClosed(1, ENTRIES).forEach(any -> commitOn(LOST, 2));
    skipOnTheLeader();
    world.machine(LOST).crash();
    world.machine(LEADER).kill();
    copySkipFile(before);
    disk(LEADER).lose("lanes/0");
    world.machine(LEADER).start();

    assertThat(log(LEADER).termEnds()).containsExactly(new TermEnd(ENTRIES + 1, 3));
  }

  @Test
  void theTermsOfASkipAreSavedOnceTheDiskTakesThem() throws IOException {
    missTheCommit();
    disk(LEADER).failToOpen(path -> path.contains("/skip"));
    skipOnTheLeader();
    disk(LEADER).failToOpen(path -> false);
    world.runFor(2 * SECOND);
    world.machine(LOST).kill();
    world.machine(LEADER).kill();
    disk(LEADER).lose("lanes/0");
    world.machine(LEADER).start();

    assertThat(log(LEADER).termEnds()).extracting(TermEnd::term).containsExactly(1L, 3L);
  }

  private void copySkipFile(SimulatedDisk from) throws IOException {
    String path = "history/lane-0/skip";
    byte[] bytes = new byte[(int) from.size(path)];
    from.open(path).read(0, bytes, 0, bytes.length);
    disk(LEADER).delete(path);
    disk(LEADER).open(path).write(0, bytes, 0, bytes.length);
  }

  private void missTheCommit() throws IOException {
    for (long number = 1; number <= ENTRIES; number++) {
      log(RETURNING).append(1, entry(number));
      commitOn(LOST, 1);
    }
    log(LOST).chunks().flush();
    world.runFor(SECOND);
    log(LOST).catalog().closeFile();
  }

  private void skipOnTheLeader() {
    isCopying = false;
    log(LEADER).skipTo(log(LOST).skipPoint());
    commitOn(LEADER, 3);
    log(LEADER).chunks().flush();
    world.runFor(2 * SECOND);
  }

  private void loseTheOtherCopyAndTheTerms() {
    journals[RETURNING].sync(() -> {});
    skipOnTheLeader();
    world.machine(LOST).kill();
    world.machine(LEADER).kill();
    disk(LEADER).lose("lanes/0");
    disk(LEADER).lose("history/lane-0/skip");
    world.machine(LEADER).start();
    isCopying = true;
    assertThat(log(LEADER).termEnds()).extracting(TermEnd::term).containsExactly(3L);
  }

  private void skip() {
    log(RETURNING).skipTo(log(LEADER).skipPoint());
    journals[RETURNING].sync(() -> {});
  }

  private void assertHasAll(int node) throws IOException {
    assertThat(log(node).missing()).isEqualTo(Ranges.NONE);
    assertThat(Chunks.read(log(node).catalog(), 0, ENTRIES + 1, Integer.MAX_VALUE))
        .extracting(stored -> stored.entry().frontier())
        .isEqualTo(LongStream.rangeClosed(1, ENTRIES + 1).boxed().toList());
  }

  private List<String> unconfirmedFiles() {
    return disk(RETURNING).paths().stream().filter(path -> path.contains(".unconfirmed")).toList();
  }

  private void commitOn(int node, long term) {
    log(node).append(term, entry(log(node).last() + 1));
    log(node).committed(log(node).last());
    journals[node].sync(() -> {});
  }

  private LaneLog log(int node) {
    return journals[node].log(0);
  }

  private SimulatedDisk disk(int node) {
    return world.machine(node).disk();
  }

  private static LaneEntry entry(long name) {
    return new LaneEntry(LaneEntry.header(name, name, 200).raw(new byte[200]).toBytes());
  }

  /** Restarts that node, as for a loss after which the lane keeps so many entries. */
  private void cutAfter(int node, long kept) {
    cuts =
        List.of(
            new LogCut(
                0,
                kept,
                journals[node].log(0).termEnds(),
                0,
                Optional.empty(),
                "none",
                "given-up/1",
                true));
    world.machine(node).kill();
    world.machine(node).start();
    cuts = List.of();
  }
}
