package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageLocation;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.owner.archive.SpillFiles;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The pages are stored ones, as at a start. */
class PagePoolTest {
  private static final Settings SETTINGS = Settings.of(Map.of("window", "10ms", "horizon", "3h"));
  private static final long WINDOW = SETTINGS.windowMicros();

  private final PartitionState state = new PartitionState(SETTINGS, 0, new TableHash(1));
  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final ScratchFile file = new SpillFiles(disk, state.influence, 1).ids();

  @Test
  @Tag("slow")
  void aPartitionRemembersTwoLongHorizonsOfShortWindowsWithOneEventEach() {
    long end = 13 * 3_600 * Micros.SECOND;
    for (long time = 0; time < end; time += WINDOW) {
      adopt(time);
      if (time % (60 * Micros.SECOND) == 0) {
        spillBefore(time);
        state.pages.expireBefore(time - state.influence.rememberedMicros());
        state.pages.takeUnused().forEach(file::free);
        assertThat(state.pages.slotBytes()).isLessThan(1 << 20);
      }
    }

    long first = end - state.influence.rememberedMicros();
    for (long time = first; time < end; time += 1_001 * WINDOW) {
      long locator = time / WINDOW << 10;
      assertThat(locator).isGreaterThanOrEqualTo(state.pages.firstLocator());
      assertThat(requireNonNull(state.pages.find(locator)).window).isEqualTo(time);
    }
    assertThat(state.pages.firstLocator()).isGreaterThan((first / WINDOW - 10_000) << 10);
  }

  @Test
  void aListingHasEachWindowsPagesInOrderWhereverTheirSlotsAre() throws DamagedException {
    SplittableRandom random = new SplittableRandom(1);
    TreeMap<Long, List<PageLocation>> expected = new TreeMap<>();
    for (int i = 0; i < 3_000; i++) {
      long window = (i / 5 + random.nextInt(20)) * WINDOW;
      expected.computeIfAbsent(window, key -> new ArrayList<>()).add(adopt(window).location);
      if (random.nextInt(100) == 0) {
        spillBefore(i / 5 * WINDOW);
      }
    }
    assertThat(state.pages.findOnHeap(2_000 << 10)).isNull();

    PageListing listing = state.pages.listing(100 * WINDOW);
    long next = 100 * WINDOW;
    for (Map.Entry<Long, List<PageLocation>> window : expected.tailMap(next).entrySet()) {
      assertThat(listing.firstFrom(next).stream().map(PageView::location).toList())
          .isEqualTo(window.getValue());
      next = window.getKey() + WINDOW;
    }
    assertThat(listing.firstFrom(next)).isEmpty();
  }

  @Test
  void aPageThatWasOpenedFarAheadKeepsNoOtherSlotOnTheHeap() throws DamagedException {
    PageSlot ahead = adopt(50_000 * WINDOW);
    for (int i = 1; i < 20_000; i++) {
      adopt(i * WINDOW);
      if (i % 100 == 0) {
        spillBefore(i * WINDOW);
        state.pages.expireBefore((i - 5_000) * WINDOW);
      }
    }

    assertThat(state.pages.findOnHeap(15_000 << 10)).isNull();
    assertThat(requireNonNull(state.pages.find(15_000 << 10)).window).isEqualTo(15_000 * WINDOW);
    assertThat(state.pages.firstLocator()).isZero();
    assertThat(state.pages.find(0)).isSameAs(ahead);
    assertThat(state.pages.findOnHeap(0)).isSameAs(ahead);
    assertThat(state.pages.listing(20_000 * WINDOW).firstFrom(20_000 * WINDOW))
        .containsExactly(ahead.view());

    state.pages.expireBefore(50_001 * WINDOW);
    assertThat(state.pages.slotBytes()).isZero();
  }

  @Test
  void slotsMayExpireWhileTheyAreWritten() {
    for (int i = 0; i < 3_000; i++) {
      adopt(i * WINDOW);
    }
    SlotSpill spill = requireNonNull(state.pages.beginSpill(2_500 * WINDOW));
    state.pages.expireBefore(1_500 * WINDOW);
    spill.write(file);
    state.pages.endSpill(spill);

    assertThat(state.pages.takeUnused()).hasSize(1);
    assertThat(state.pages.firstLocator()).isEqualTo(1_500 << 10);
    for (int i = 1_500; i < 3_000; i += 7) {
      assertThat(requireNonNull(state.pages.find(i << 10)).window).isEqualTo(i * WINDOW);
    }
  }

  @Test
  void aFlippedByteOfSpilledSlotsIsReported() {
    adopt(0);
    adopt(WINDOW);
    spillBefore(2 * WINDOW);
    List<DamagedException> damage = new ArrayList<>();
    state.onDamage(damage::add);

    disk.corrupt(disk.paths().get(0), 3);

    assertThat(state.pages.find(0)).isNull();
    assertThat(damage).hasSize(1);
  }

  private PageSlot adopt(long time) {
    int number = (int) (state.pages.mostCopies() >> 10);
    PageLocation location =
        number % 50 == 0
            ? new PageLocation.Spilled("spill/a", number, 7, -number)
            : new PageLocation.Archived(number, -number);
    return state.pages.adopt(
        new PageView(time, 1, time, time, time, 0, new CopyFlags(1), null, location));
  }

  private void spillBefore(long window) {
    SlotSpill spill = state.pages.beginSpill(window);
    if (spill != null) {
      assertThat(spill.write(file)).isTrue();
      state.pages.endSpill(spill);
    }
  }
}
