package io.tidemark.lane.store;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.lane.LaneEntry;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three journals with no replication above them. Segments and caches hold a few dozen entries. */
class JournalTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);
  private static final String SECOND_SEGMENT = "lanes/0000000002.log";
  private static final String SECOND_SUMMARY = "lanes/0000000002.sum";

  private static final String SECOND_IDLE = "lanes/0000000002.idle";

  /** With a longer one, a start wants back what these tests have removed. */
  private static final Settings SHORT_KEEP = Settings.of(Map.of("keep", "1us"));

  private final Journal[] journals = new Journal[3];
  private World world = boot(1, Settings.DEFAULTS, 3);

  private World boot(long seed, Settings settings, int nodes) {
    World booted = new World(seed, Cluster.standard(nodes, settings));
    booted.machines().forEach(machine -> machine.setMemoryBudget(32 << 10));
    booted.boot(
        host -> {
          Journal journal = Journal.open(host, 8 << 10);
          journals[host.self()] = journal;
          return (from, message) ->
              journal.receive(from, new WireReader(message, 1, message.length - 1));
        });
    return booted;
  }

  @Test
  void oldEntriesAreFoundAgainAfterARestart() throws IOException {
    fill(300);
    restart();
    assertThat(readAll()).isEqualTo(LongStream.rangeClosed(1, 300).boxed().toList());
    assertThat(log().termAt(149)).isEqualTo(2);
    assertThat(log().termAt(150)).isEqualTo(3);
    assertThat(log().seek(200).after()).isBetween(150L, 199L);
    assertThat(damage()).isEmpty();
  }

  @Test
  void aDamagedEntryIsNeverServedAndIsRepairedInPlace() throws IOException {
    fill(300);
    restart();
    world.runFor(2 * SECOND);
    disk().corrupt(SECOND_SEGMENT, 100);
    assertThat(damage()).singleElement().asString().contains(SECOND_SEGMENT);
    assertThat(readAll()).hasSizeLessThan(300);
    assertRepaired(SECOND);
    assertThat(world.machine(0).host().counters().get(Counter.ENTRIES_REPAIRED)).isOne();
  }

  @Test
  void theScrubFindsWhatNobodyReads() throws IOException {
    fill(300);
    disk().corrupt(SECOND_SEGMENT, 5);
    disk().corrupt(SECOND_SEGMENT, 100);
    disk().corrupt("lanes/0000000003.sum", 30);
    assertRepaired(60 * SECOND);
  }

  @Test
  void aSegmentAndItsSummaryRepairEachOther() throws IOException {
    fill(300);
    disk().corrupt(SECOND_SEGMENT, 5);
    disk().corrupt(SECOND_SUMMARY, disk().open(SECOND_SUMMARY).sizeBytes() - 100);
    restart();
    assertRepaired(2 * SECOND);
  }

  @Test
  void aMissingSegmentIsRebuiltFromWhicheverHolderAnswers() throws IOException {
    fill(300);
    world.machine(1).kill();
    world.machine(0).kill();
    disk().delete(SECOND_SEGMENT);
    assertThat(damage()).contains(SECOND_SEGMENT + " is missing");
    restart();
    assertRepaired(2 * SECOND);
  }

  @Test
  void whatCannotBeRepairedMakesTheDiskAnOldOne() throws IOException {
    fill(300);
    world.machine(0).kill();
    disk().delete(SECOND_SUMMARY);
    disk().corrupt(SECOND_SEGMENT, 5);
    restart();
    assertThat(readAll()).hasSize((int) log().last()).hasSizeBetween(20, 60);
    assertThat(disk().paths())
        .contains(SECOND_SEGMENT + ".damaged", "lanes/0000000003.log.damaged");
  }

  @Test
  void whatIsSetAsideIsNeverOverwrittenAndIsRememberedUntilItIsDeleted() throws IOException {
    assertThat(journals[0].hasSetAsideData()).isFalse();
    Map<String, String> setAside = new TreeMap<>();
    for (int time = 1; time <= 3; time++) {
      for (long name = 1; name <= 100; name++) {
        log().append(time, entry(1_000 * time + name));
        journals[0].sync(() -> {});
        world.runFor(SECOND / 100);
      }
      world.machine(0).kill();
      disk().lose("lanes/0000000001.sum");
      disk().corrupt("lanes/0000000001.log", 5);
      restart();
      restart();

      assertThat(journals[0].hasSetAsideData()).isTrue();
      Map<String, String> now = contents();
      now.keySet().removeIf(path -> !path.endsWith(".damaged"));
      assertThat(now).containsAllEntriesOf(setAside).hasSizeGreaterThan(setAside.size() + 1);
      setAside = now;
    }
    setAside.keySet().forEach(disk()::delete);
    restart();
    assertThat(journals[0].hasSetAsideData()).isFalse();
  }

  @Test
  void aLogOfWhichNothingCanBeReadIsNotTakenForATornWrite() throws IOException {
    fill(10);
    world.machine(0).kill();
    String path = "lanes/0000000001.log";
    LongStream.range(0, disk().size(path)).forEach(at -> disk().corrupt(path, at));
    String unreadable = contents().get(path);
    world.machine(0).start();

    assertThat(journals[0].hasSetAsideData()).isTrue();
    assertThat(contents()).containsEntry(path + ".damaged", unreadable);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "lanes/format-999"})
  void aFolderOfAnotherFormatIsRefusedUntouchedEvenIfItLooksDamaged(String otherMark)
      throws IOException {
    fill(300);
    world.machine(0).kill();
    disk().lose("lanes/format-");
    if (!otherMark.isEmpty()) {
      disk().open(otherMark).close();
    }
    disk().corrupt("lanes/cluster", 5);
    disk().delete(SECOND_SUMMARY);
    disk().corrupt(SECOND_SEGMENT, 5);
    Map<String, String> before = contents();

    assertThatThrownBy(world.machine(0)::start)
        .cause()
        .isInstanceOf(UnusableFolderException.class)
        .hasMessageContaining("format");
    assertThat(contents()).isEqualTo(before);
  }

  @Test
  void aFolderOfTheFirstFormatIsRefusedByItsNumber() throws IOException {
    world.machine(0).kill();
    disk().lose("lanes/format-");
    AtomicFiles.replace(disk(), "lanes/cluster", Checksums.prefixed(new byte[] {1}));
    Map<String, String> before = contents();

    assertThatThrownBy(world.machine(0)::start).cause().hasMessageContaining("format is 1,");
    assertThat(contents()).isEqualTo(before);
  }

  @Test
  void theOnlyCopyIsNotCutShort() {
    world = boot(1, Settings.DEFAULTS, 1);
    fill(10);
    world.machine(0).kill();
    disk().corrupt("lanes/0000000001.log", 5);
    assertThatThrownBy(this::restart)
        .cause()
        .isInstanceOf(UnusableFolderException.class)
        .hasMessageContaining("backup");
  }

  @Test
  void otherSettingsAreRefusedByName() {
    SimulatedDisk written = disk();
    world = boot(2, Settings.of(Map.of("window", "2s")), 3);
    world.machine(0).kill();
    disk().rollBackTo(written);
    assertThatThrownBy(this::restart)
        .cause()
        .hasMessageContainingAll("window is 2s", "written with 1s");
  }

  @Test
  void aFolderOfAnotherClusterWithTheSameSettingsIsRefused() {
    world.setClusterId("another");
    assertThatThrownBy(this::restart)
        .cause()
        .hasMessageContainingAll("id is another", "written with simulated");
  }

  @Test
  void aFailedReadIsNeitherDamageNorAReasonToHalt() throws IOException {
    fill(300);
    restart();
    disk().failReads(1);
    assertThat(readAll()).isEmpty();
    world.runFor(2 * SECOND);
    disk().failReads(0.01);
    world.runFor(60 * SECOND);
    disk().failReads(0);
    assertRepaired(0);
    assertThat(world.machine(0).host().counters().get(Counter.ENTRIES_REPAIRED)).isZero();
  }

  @Test
  void whatAFailedSyncLeftInTheCacheIsOnTheDiskOnceAStartHasTrustedIt() {
    for (long seed = 0; seed < 10; seed++) {
      world = boot(seed, Settings.DEFAULTS, 3);
      world.onHalt((node, reason, cause) -> {});
      disk().failNextSync();
      log().append(1, entry(1));
      journals[0].sync(() -> {});
      world.runFor(SECOND);
      assertThat(world.machine(0).isUp()).isFalse();

      world.machine(0).start();
      assertThat(readAll()).containsExactly(1L);
      restart();
      assertThat(readAll()).as("seed %d, after a power cut", seed).containsExactly(1L);
    }
  }

  @Test
  void aFolderStaysUsableWhenNodesAreAdded() {
    Host host = world.machine(0).host();
    MemberChange join =
        new MemberChange.Join(List.of(new MemberChange.Joiner("added", 0, Map.of())));
    host.adopt(host.layout().after(new Proposal(World.EPOCH_MICROS, 1, join)));
    assertThatCode(() -> Journal.open(host)).doesNotThrowAnyException();
  }

  @Test
  void anotherNodesFolderIsRefused() {
    world.machine(0).kill();
    disk().rollBackTo(world.machine(1).disk());
    assertThatThrownBy(this::restart).cause().hasMessageContainingAll("virginia-0", "us-west-0");
  }

  @Test
  void segmentsWithoutEventsArePackedAndStillGiveEveryEntry() throws IOException {
    fillIdle(1_000);
    assertThat(disk().paths()).contains(SECOND_IDLE).doesNotContain(SECOND_SEGMENT, SECOND_SUMMARY);
    assertThat(readAll()).isEqualTo(LongStream.rangeClosed(1, 1_000).boxed().toList());
    restart();
    assertThat(readAll()).isEqualTo(LongStream.rangeClosed(1, 1_000).boxed().toList());
    assertThat(log().termAt(149)).isEqualTo(2);
    JournalReader.Cursor cursor = JournalReader.open(disk()).entries(0, 0);
    while (cursor.next()) {
      assertThat(cursor.entry().bytes()).isEqualTo(idleEntry(cursor.number()).bytes());
    }
  }

  @Test
  void thePackedCopiesRepairEachOtherAndWithoutBothTheDiskIsAnOldOne() throws IOException {
    fillIdle(1_000);
    long size = disk().size(SECOND_IDLE);
    for (long position : new long[] {5, size - 5}) {
      disk().corrupt(SECOND_IDLE, position);
      assertThat(damage()).containsExactly(SECOND_IDLE + " is damaged");
      restart();
      assertThat(readAll()).hasSize(1_000);
      world.runFor(2 * SECOND);
      assertThat(damage()).isEmpty();
    }
    disk().corrupt(SECOND_IDLE, 20);
    disk().corrupt(SECOND_IDLE, size - 5);
    restart();
    assertThat(readAll()).hasSize((int) log().last()).hasSizeBetween(50, 150);
    assertThat(disk().paths()).noneMatch(path -> path.endsWith("3.idle"));
  }

  private void fillIdle(int count) {
    for (long number = 1; number <= count; number++) {
      log().append(number / 50, idleEntry(number));
      log().committed(number);
      journals[0].sync(() -> {});
      world.runFor(5 * MILLI);
    }
    world.runFor(2 * SECOND);
  }

  private static LaneEntry idleEntry(long name) {
    return new LaneEntry(LaneEntry.header(name, 0, name * name, 0).toBytes());
  }

  @Test
  void keepFreesWholeSegmentsAndRemembersWhereTheyEnded() throws IOException {
    world = boot(1, SHORT_KEEP, 3);
    log().vote(7, 2);
    fill(300);
    journals[0].removeBefore(200);
    world.runFor(SECOND);
    restart();
    assertThat(disk().paths()).doesNotContain(SECOND_SEGMENT, SECOND_SUMMARY);
    assertThat(log().removed()).isBetween(150L, 199L).isEqualTo(log().frontierAt(log().removed()));
    assertThat(readAll()).hasSize(300 - (int) log().removed());
    assertThat(log().term()).isEqualTo(7);
    assertThat(damage()).isEmpty();
  }

  @Test
  void aLaneOutsideTheLayoutComesWithItsStateAndOutlastsKeep() {
    byte[] state = "term 7, held by nodes 0, 5 and 11".getBytes(StandardCharsets.UTF_8);
    journals[0].log(8);
    journals[0].log(9).saveState(new byte[] {1});
    journals[0].log(9).saveState(state);
    fill(300);
    journals[0].removeBefore(200);
    world.runFor(SECOND);
    restart();

    assertThat(disk().paths()).doesNotContain(SECOND_SEGMENT);
    assertThat(journals[0].lanes()).containsExactly(0, 9);
    assertThat(journals[0].log(9).state()).isEqualTo(state);
  }

  @Test
  void aCopyThatSkipsAheadKeepsOnlyItsCommittedEntriesAndKnowsItsGap() {
    world.machine(1).kill();
    world.machine(2).kill();
    for (long number = 1; number <= 10; number++) {
      log().append(1, entry(number));
    }
    log().committed(7);
    log().skipTo(List.of(new TermEnd(100, 2, 100, 100)));
    for (long number = 101; number <= 300; number++) {
      log().append(2, entry(number));
      log().committed(number);
      journals[0].sync(() -> {});
      world.runFor(5 * MILLI);
    }
    restart();

    assertThat(readAll()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L);
    assertThat(LongStream.rangeClosed(1, 300).filter(number -> !log().has(number)))
        .isEqualTo(LongStream.rangeClosed(8, 100).boxed().toList());
    assertThat(log().base()).isEqualTo(100);
    assertThat(log().removed()).isZero();
    assertThat(journals[0].missingHistory()).anyMatch(line -> line.contains("entries 8 to 100"));
  }

  @Test
  void theFirstEntryAfterASkipCanBeReplaced() {
    world.machine(1).kill();
    world.machine(2).kill();
    log().skipTo(List.of(new TermEnd(100, 1, 100, 100)));
    log().append(1, entry(101));
    log().truncateAfter(100);
    log().append(2, entry(101));
    journals[0].sync(() -> {});
    world.runFor(5 * MILLI);
    restart();

    assertThat(log().last()).isEqualTo(101);
    assertThat(log().termAt(101)).isEqualTo(2);
    assertThat(log().base()).isEqualTo(100);
  }

  @Test
  void aFullDiskMustGainSomeRoomBeforeItCountsAsFree() {
    List<Boolean> full = new ArrayList<>();
    for (long freeMegabytes : new long[] {300, 200, 300, 400}) {
      disk().fill(freeMegabytes << 20);
      world.runFor(SECOND);
      full.add(journals[0].diskFull());
    }
    assertThat(full).containsExactly(false, true, true, false);
  }

  @Test
  void aPowerCutLeavesSomeStateSinceTheLastSyncAndNoDamage() {
    for (long seed = 0; seed < SEEDS; seed++) {
      world = boot(seed, SHORT_KEEP, 3);
      assertThatCode(this::changeAndCutPower).as("seed %d", seed).doesNotThrowAnyException();
    }
  }

  private void changeAndCutPower() throws IOException {
    SplittableRandom random = world.random();
    List<Long> names = new ArrayList<>();
    long serial = 0;
    for (int life = 0; life < 6; life++) {
      List<List<Long>> states = new ArrayList<>(List.of(List.copyOf(names)));
      int[] synced = {0};
      disk().cutPowerAtChange(1 + random.nextInt(150));
      for (int step = 0; step < 300 && world.machine(0).isUp(); step++) {
        int choice = random.nextInt(20);
        if (choice == 0) {
          log().truncateAfter(random.nextLong(log().committed(), log().last() + 1));
          names.subList((int) log().last(), names.size()).clear();
        } else if (choice == 1) {
          log().committed(random.nextLong(log().committed(), log().last() + 1));
        } else if (choice == 2) {
          journals[0].removeBefore(serial - 100);
        } else {
          names.add(++serial);
          log().append(life, entry(serial));
        }
        states.add(List.copyOf(names));
        int state = states.size() - 1;
        journals[0].sync(() -> synced[0] = state);
        world.runFor(random.nextLong(MILLI));
      }
      world.machine(0).crash();
      disk().repair();
      assertThat(damage()).isEmpty();
      restart();
      int removed = (int) log().removed();
      List<Long> found = readAll();
      names =
          new ArrayList<>(
              states.subList(synced[0], states.size()).stream()
                  .filter(
                      state ->
                          state.size() == log().last()
                              && state.subList(removed, state.size()).equals(found))
                  .findFirst()
                  .orElseThrow());
    }
  }

  /** Gives all nodes the same committed entries, each named by its number. */
  private void fill(int count) {
    for (long number = 1; number <= count; number++) {
      for (SimulatedMachine machine : world.machines()) {
        Journal journal = journals[machine.node()];
        journal.log(0).append(number / 50, entry(number));
        journal.log(0).committed(number);
        journal.sync(() -> {});
      }
      world.runFor(5 * MILLI);
    }
    world.runFor(2 * SECOND);
  }

  private static LaneEntry entry(long name) {
    return new LaneEntry(LaneEntry.header(name, name, 200).raw(new byte[200]).toBytes());
  }

  private void assertRepaired(long within) throws IOException {
    world.runFor(within);
    assertThat(damage()).isEmpty();
    assertThat(readAll()).hasSize(300);
  }

  /** The entries' names, up to the first that is not served. */
  private List<Long> readAll() {
    List<Long> names = new ArrayList<>();
    for (int before = -1; names.size() > before; ) {
      before = names.size();
      boolean[] done = {false};
      log()
          .read(
              log().removed() + before,
              log().last(),
              2_000,
              entries -> {
                entries.forEach(entry -> names.add(entry.frontier()));
                done[0] = true;
              });
      world.runUntil(() -> done[0], SECOND);
    }
    return names;
  }

  private List<String> damage() throws IOException {
    JournalReader reader = JournalReader.open(disk().snapshot());
    JournalReader.Cursor cursor = reader.entries(0, 0);
    while (cursor.next()) {
      assertThat(cursor.number()).isLessThanOrEqualTo(reader.last(0));
    }
    return reader.damage();
  }

  /** Each file's bytes, in hexadecimal. */
  private Map<String, String> contents() throws IOException {
    Map<String, String> files = new TreeMap<>();
    for (String path : disk().paths()) {
      byte[] bytes = new byte[(int) disk().size(path)];
      disk().open(path).read(0, bytes, 0, bytes.length);
      files.put(path, HexFormat.of().formatHex(bytes));
    }
    return files;
  }

  private void restart() {
    world.machine(0).crash();
    world.machine(0).start();
  }

  private LaneLog log() {
    return journals[0].log(0);
  }

  private SimulatedDisk disk() {
    return world.machine(0).disk();
  }
}
