package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.owner.archive.SpillFiles;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class IdTableTest {
  private static final int PAGES_A_WINDOW = 4;

  private final PartitionState state =
      new PartitionState(Settings.of(Map.of("horizon", "5s")), 0, TableHash.UNSEEDED);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Long, Map<Long, Long>> locatorsByWindow = new TreeMap<>();
  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final ScratchFile file = new SpillFiles(disk, state.influence, 1).ids();

  @Test
  void findsJustTheIdsThatHaveNotExpiredWhetherOnTheHeapOrNot() throws DamagedException {
    for (int second = 0; second < 40; second++) {
      fill(second);
      spill(16 << 10);
    }

    locatorsByWindow.forEach(
        (window, locators) ->
            locators.forEach(
                (identity, locator) ->
                    assertThat(state.ids.find(identity).toLongArray())
                        .isEqualTo(
                            window < state.marks.expiredBeforeMicros()
                                ? new long[0]
                                : new long[] {locator})));
  }

  @Test
  void memoryStaysFlatUnderASteadyLoadAndIsGivenBackAfterIt() {
    IntStream.range(0, 40).forEach(this::fill);
    long steady = state.ids.heapBytes();
    IntStream.range(40, 120).forEach(this::fill);
    assertThat(state.ids.heapBytes()).isLessThan(steady * 3 / 2);

    for (int second = 120; second < 200; second++) {
      state.expireBefore(second * Micros.SECOND);
    }
    assertThat(state.ids.heapBytes()).isLessThan(steady / 4);
  }

  @Test
  void allSpilledTablesShareOneFileWhoseRoomIsUsedAgain() throws DamagedException {
    for (int second = 0; second < 60; second++) {
      fill(second);
      spill(Long.MAX_VALUE);
    }

    long remembered = 11L * PAGES_A_WINDOW * EventPage.MAX_EVENTS * SlotArrays.SLOT_BYTES;
    assertThat(disk.paths()).hasSize(1);
    assertThat(disk.usedBytes()).isBetween(remembered / 2, 3 * remembered);
    assertThat(state.ids.heapBytes()).isLessThan(remembered * 2 / 3);
  }

  @Test
  void whatChangesWhileATableIsWrittenIsKept() throws DamagedException {
    fill(0);
    long identity = 7L << 32;
    // More copies of one id than a block has.
    IntStream.range(0, 300).forEach(copy -> state.ids.add(identity, copy, new LongArrayList()));
    spill(Long.MAX_VALUE);
    IntStream.range(300, 400).forEach(copy -> state.ids.add(identity, copy, new LongArrayList()));
    state.ids.remove(identity, 0);

    IdSpill spill = requireNonNull(state.ids.beginSpill(Long.MAX_VALUE, 1));
    state.ids.remove(identity, 1);
    state.ids.remove(identity, 399);
    state.ids.add(identity, 400, new LongArrayList());
    spill.write(file);
    state.ids.endSpill(spill);

    long[] left = LongStream.rangeClosed(2, 400).filter(copy -> copy != 399).toArray();
    assertThat(state.ids.find(identity).toLongArray()).containsExactlyInAnyOrder(left);
    spill(Long.MAX_VALUE);
    assertThat(state.ids.find(identity).toLongArray()).containsExactlyInAnyOrder(left);
  }

  @Test
  void anyFlippedByteOfSpilledIdsIsNoticed() throws DamagedException {
    fill(0);
    spill(Long.MAX_VALUE);
    List<DamagedException> damage = new ArrayList<>();
    state.onDamage(damage::add);
    String path = disk.paths().get(0);

    disk.corrupt(path, random.nextLong(disk.size(path)));
    requireNonNull(locatorsByWindow.get(0L)).keySet().forEach(state.ids::find);

    assertThat(damage).isNotEmpty();
  }

  /** Removed slots that pile up make each look-up longer, until they force a rebuild. */
  @Test
  void anIdThatComesAgainAndAgainUsesUpNoRoom() {
    fill(0);
    long identity = 7L << 32;
    state.ids.add(identity, 0, new LongArrayList());
    state.ids.add(identity, 1, new LongArrayList());
    state.ids.remove(identity, 1);
    int room = state.ids.roomFor(identity);

    for (int repeat = 0; repeat < 1_000; repeat++) {
      state.ids.add(identity, 1, new LongArrayList());
      state.ids.remove(identity, 1);
      assertThat(state.ids.roomFor(identity)).isEqualTo(room).isPositive();
    }
  }

  /** All are in one table, which thus is as large as each is with half a billion ids. */
  @Test
  @Tag("slow")
  void theHeapDoesNotGrowWithTheIdsOnTheDisk() throws DamagedException {
    long[] identities = random.longs(1_000_000).map(identity -> identity << 9).toArray();
    LongArrayList matches = new LongArrayList();
    for (int i = 0; i < identities.length; i++) {
      state.ids.addOnHeap(identities[i], locatorOf(i), matches);
      matches.clear();
      if (i % 1_000 == 999) {
        spill(Long.MAX_VALUE);
        assertThat(state.ids.heapBytes()).isLessThan(24 << 10);
      }
      if (i % 3_000 == 2_999) {
        state.ids.remove(identities[i / 3_000 * 1_000], locatorOf(i / 3_000 * 1_000));
      }
    }

    for (int i = 0; i < identities.length; i += 500) {
      boolean isRemoved = i % 1_000 == 0 && i < 333_000;
      assertThat(state.ids.find(identities[i]).contains(locatorOf(i))).isEqualTo(!isRemoved);
    }
  }

  /** They span far more than 32 bits. */
  private static long locatorOf(int copy) {
    return 1_000_003L * copy;
  }

  private void spill(long bytes) throws DamagedException {
    IdSpill spill = state.ids.beginSpill(bytes, 4 << 10);
    if (spill != null) {
      assertThat(spill.write(file)).isTrue();
      state.ids.endSpill(spill);
    }
    state.ids.takeUnused().forEach(file::free);
  }

  private void fill(int second) {
    long window = second * Micros.SECOND;
    Map<Long, Long> locators = new HashMap<>();
    for (int page = 0; page < PAGES_A_WINDOW; page++) {
      PageSlot slot =
          state.adopt(
              new PageView(
                  window, EventPage.MAX_EVENTS, window, window, window, 0, null, null, null));
      for (int i = 0; i < EventPage.MAX_EVENTS; i++) {
        long identity = random.nextLong();
        state.ids.add(identity, slot.locator(i), new LongArrayList());
        locators.put(identity, slot.locator(i));
      }
    }
    locatorsByWindow.put(window, locators);
    state.expireBefore(window - state.influence.rememberedMicros());
  }
}
