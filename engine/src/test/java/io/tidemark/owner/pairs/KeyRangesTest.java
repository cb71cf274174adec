package io.tidemark.owner.pairs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class KeyRangesTest {
  private final Archive archive = Archive.none(new TableHash(1));
  private long eventsRead;
  private int largestPartBytes;
  private int mostBorders;

  @Test
  @Tag("slow")
  void fourTimesTheKeysAreReadLittleMoreThanFourTimesAsMuch() throws IOException {
    archive.beforeEachStep(events -> eventsRead += events);
    long[] read = new long[2];
    for (int i = 0; i < 2; i++) {
      List<PageView> pages = pages(20_000 << (2 * i));
      byte[] atOnce = count(pages, Long.MAX_VALUE, Long.MAX_VALUE);
      eventsRead = 0;
      assertThat(count(pages, 256 << 10, 64 << 10)).isEqualTo(atOnce);
      read[i] = eventsRead;
    }
    assertThat(read[1]).isLessThan(6 * read[0]);
  }

  @Test
  void theBordersFitInTheMemoryForCounting() throws IOException {
    long limitBytes = 128 << 10;
    long arrayHeaderBytes = 16;
    CountFromPages count = new CountFromPages(Settings.DEFAULTS, archive, 0, pages(15_000));

    List<byte[]> held =
        count.nextRound(count.allKeys(limitBytes), limitBytes, 1 << 20).rest().borders();

    long heldBytes = held.stream().mapToLong(key -> arrayHeaderBytes + key.length).sum();
    assertThat(heldBytes).isLessThan(limitBytes);
  }

  @Test
  @Tag("slow")
  void rangesThatAreTooLargeAreHalvedUntilTheyFit() throws IOException {
    List<PageView> pages = pages(100_000);
    byte[] atOnce = count(pages, Long.MAX_VALUE, Long.MAX_VALUE);
    largestPartBytes = 0;
    mostBorders = 0;

    assertThat(count(pages, 128 << 10, 0)).isEqualTo(atOnce);
    assertThat(largestPartBytes).isLessThan(32 << 10);
    assertThat(mostBorders).isLessThan(64);
  }

  private byte[] count(List<PageView> pages, long limitBytes, long borderBytes) throws IOException {
    World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    world.boot(host -> (from, message) -> {});
    ScratchFile scratch = new ScratchFile(world.machine(0).host().disk(), 1);
    CountFromPages count = new CountFromPages(Settings.DEFAULTS, archive, 0, pages);
    WireWriter finals = new WireWriter();
    for (KeyRanges rest = count.allKeys(borderBytes); !rest.isEmpty(); ) {
      KeyRanges left = rest;
      if (left.isWorthDealing()) {
        rest =
            scratch
                .tryTo(file -> left.deal(pages, archive, limitBytes, file, new ArrayList<>()))
                .orElseThrow();
      } else {
        CountFromPages.Round round = count.nextRound(left, limitBytes, 1 << 20);
        for (byte[] part : round.parts()) {
          finals.raw(part);
          largestPartBytes = Math.max(largestPartBytes, part.length);
        }
        rest = round.rest();
        mostBorders = Math.max(mostBorders, rest.borders().size());
      }
    }
    return finals.toBytes();
  }

  /** Two events for each key on average, some of them outside the window. */
  private static List<PageView> pages(int keys) {
    SplittableRandom random = new SplittableRandom(keys);
    List<PageView> pages = new ArrayList<>();
    while (pages.size() * EventPage.MAX_EVENTS < 2 * keys) {
      EventPage page = new EventPage();
      while (page.count() < EventPage.MAX_EVENTS) {
        String id = pages.size() + "-" + page.count();
        String key = "m" + random.nextInt(keys);
        long earliest = random.nextLong(-200_000, 1_100_000);
        Event event =
            random.nextBoolean() ? Event.signal(id, key) : Event.authorization(id, key, earliest);
        page.events.add(event.withStamp(new Stamp(earliest, earliest + 150_000)));
      }
      pages.add(PageView.of(0, pages.size(), page));
    }
    return pages;
  }
}
