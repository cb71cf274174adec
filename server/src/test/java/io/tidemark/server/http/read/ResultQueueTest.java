package io.tidemark.server.http.read;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.SizeLimit;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.server.http.call.EngineGateway;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A stream with 64 MiB for replies, against owners whose blocks have only a size. */
class ResultQueueTest {
  private static final int PARTITIONS = 6;
  private static final long START = 1_800_000_000L * SECOND;
  private static final byte[] SMALL = new byte[100];
  private static final byte[] WHOLE_PAGE = new byte[SizeLimit.RESULT_PAGE_BYTES.usual()];
  private static final List<List<byte[]>> SIZES =
      List.of(List.of(), List.of(SMALL), List.of(WHOLE_PAGE), List.of(WHOLE_PAGE, SMALL));

  private record Final(long window, int partition, int bytes) {}

  @Test
  void aWindowWithoutRoomIsReachedAtOnceAfterAnyNumberOfEmptyOnes() {
    for (long from : new long[] {0, START - 3_600 * SECOND, START}) {
      Story story = new Story(1);
      for (int partition = 0; partition < PARTITIONS; partition++) {
        story.stored.get(partition).put(START, List.of(WHOLE_PAGE));
      }

      assertThat(story.read(from, false)).as("from %d", from).isEqualTo(story.all());
      assertThat(story.wholePagesSent).isLessThanOrEqualTo(3 * PARTITIONS);
    }
  }

  @Test
  void goingToPagesAndBackMissesAndRepeatsNoFinal() {
    for (int seed = 0; seed < 100; seed++) {
      Story story = new Story(seed);
      Random random = story.random;
      for (long window = START; window < Story.END; window += (1 + random.nextInt(3)) * SECOND) {
        int sizes = 2 + random.nextInt(3);
        for (var windows : story.stored) {
          windows.put(window, SIZES.get(random.nextInt(sizes)));
          windows.remove(window, List.of());
        }
      }

      assertThat(story.read(START - 5 * SECOND, seed % 2 == 0))
          .as("seed %d", seed)
          .isEqualTo(story.all());
    }
  }

  @Test
  void aWindowThatWaitsWithoutRoomToPrintItIsReadInPagesThoughALargeOneFollows() {
    Story story = new Story(1);
    story.isLive = true;
    story.stored.get(0).put(START, List.of(SMALL));
    // While the reader rests, 48 MiB become final. Printing them would take 20 more.
    for (int partition = 0; partition < 3; partition++) {
      story.stored.get(partition).put(START + SECOND, List.of(WHOLE_PAGE));
    }
    story.stored.get(0).put(START + 2 * SECOND, List.of(WHOLE_PAGE, SMALL));

    assertThat(story.read(START, false)).isEqualTo(story.all());
  }

  @Test
  void vanishedKeysPrecedeTheirWindowsFinalsInPagesToo() {
    for (int seed = 0; seed < 10; seed++) {
      Story story = new Story(seed);
      story.shownBeforeMicros = Story.END;
      for (long window = START;
          window < Story.END;
          window += (1 + story.random.nextInt(9)) * SECOND) {
        for (var windows : story.stored) {
          windows.put(window, SIZES.get(1 + story.random.nextInt(3)));
        }
      }

      assertThat(story.read(START, true)).isEqualTo(story.all());
      assertThat(story.takenBack).hasSize(10 * PARTITIONS);
    }
  }

  @Test
  void aReaderThatResumesEverySecondGetsThroughABacklogWhoseVanishedKeysTakeLonger() {
    Story story = new Story(1);
    story.shownBeforeMicros = Story.END;
    story.vanishedMicros = 100 * MILLI;
    story.stayMicros = SECOND;
    for (long window = START; window < Story.END; window += SECOND) {
      for (var windows : story.stored) {
        windows.put(window, List.of(SMALL));
      }
    }

    assertThat(story.read(START, true)).isEqualTo(story.all());
    assertThat(story.takenBack).hasSize(10 * PARTITIONS);
  }

  @Test
  void anIncompleteWindowIsNamedOnceBeforeTheFirstOfItsPages() {
    Story story = new Story(1);
    story.incompleteWindow = START;
    story.stored.get(0).put(START, List.of(SMALL, SMALL, SMALL));

    assertThat(story.read(START, false)).isEqualTo(story.all());
    assertThat(story.named).containsExactly(new IncompleteSpan(START, START + SECOND, false));
  }

  private static final class Story extends FakeNode {
    static final long END = START + 30 * SECOND;

    final Random random;

    /** For each partition, the pages of each window that has any. */
    final List<NavigableMap<Long, List<byte[]>>> stored = new ArrayList<>();

    /** Whether one window becomes final each second, and the reader at first rests for five. */
    boolean isLive;

    int wholePagesSent;

    /** Before this, every third window has a vanished key in each partition. */
    long shownBeforeMicros = Long.MIN_VALUE;

    /** How long an owner takes to find one window's vanished keys. */
    long vanishedMicros;

    /** After this long, the reader leaves a stream and resumes in a new one. */
    long stayMicros = Long.MAX_VALUE;

    final Set<Final> takenBack = new HashSet<>();

    long incompleteWindow = Long.MIN_VALUE;
    final List<IncompleteSpan> named = new ArrayList<>();

    Story(int seed) {
      random = new Random(seed);
      for (int partition = 0; partition < PARTITIONS; partition++) {
        stored.add(new TreeMap<>());
      }
    }

    List<Final> all() {
      List<Final> all = new ArrayList<>();
      for (long window = START; window < END; window += SECOND) {
        for (int partition = 0; partition < PARTITIONS; partition++) {
          for (byte[] page : stored.get(partition).getOrDefault(window, List.of())) {
            all.add(new Final(window, partition, page.length));
          }
        }
      }
      return all;
    }

    /** What a reader that is slow now and then gets in a minute. */
    List<Final> read(long fromMicros, boolean provisional) {
      Interest interest = new Interest(Stage.FINAL, KeyFilter.ALL, provisional);
      ResultQueue queue =
          new ResultQueue(gateway(), interest, fromMicros, shownBeforeMicros, call(Map.of()));
      List<Final> finals = new ArrayList<>();
      long openedAtMicros = nowMicros();
      for (long place = fromMicros; place < END && nowMicros() < 60 * SECOND; ) {
        CompletableFuture<ResultQueue.Taken> taken = queue.take(0);
        CompletableFuture<Void> rested = new CompletableFuture<>();
        long restMicros = isLive && nowMicros() == 0 ? 5 * SECOND : random.nextInt(2) * 20 * MILLI;
        schedule(restMicros, () -> rested.complete(null));
        await(CompletableFuture.allOf(taken, rested));
        if (nowMicros() - openedAtMicros > stayMicros) {
          queue.cancel();
          queue = new ResultQueue(gateway(), interest, place, shownBeforeMicros, call(Map.of()));
          openedAtMicros = nowMicros();
          continue;
        }
        named.addAll(taken.join().incomplete());
        for (ComputedBlock computed : taken.join().blocks()) {
          ResultBlock block = computed.block();
          assertThat(block.window() == incompleteWindow && named.isEmpty()).isFalse();
          assertThat(block.window()).isGreaterThanOrEqualTo(place);
          if (block.bytes().length > 0 && block.stage() == Stage.PROVISIONAL) {
            assertThat(finals).noneMatch(one -> one.window() == block.window());
            takenBack.add(new Final(block.window(), block.partition(), 0));
          } else if (block.bytes().length > 0) {
            finals.add(new Final(block.window(), block.partition(), block.bytes().length));
          }
        }
        place = taken.join().completeBeforeMicros();
      }
      return finals;
    }

    private Answer answer(Query query) {
      var windows = stored.get(query.partition());
      if (query instanceof Query.Page page) {
        List<byte[]> pages = windows.getOrDefault(page.window(), List.of(new byte[0]));
        int index = page.after().length();
        ResultBlock block = block(query, page.window(), pages.get(index));
        return new Answer.Page(0, block, index + 1 < pages.size() ? page.after() + "k" : null);
      } else if (query instanceof Query.Vanished vanished) {
        long window = vanished.fromMicros();
        return new Answer.Page(
            0, block(query, window, new byte[window % (3 * SECOND) == 0 ? 9 : 0]), null);
      } else if (query instanceof Query.Finals finals) {
        List<ResultBlock> blocks = new ArrayList<>();
        long untilMicros =
            isLive ? finals.fromMicros() + SECOND : Math.max(END, finals.fromMicros());
        for (var window : windows.subMap(finals.fromMicros(), untilMicros).entrySet()) {
          boolean isLarge = window.getValue().size() > 1;
          if (isLarge && window.getKey() == finals.fromMicros()) {
            return new Answer.Large(window.getKey());
          } else if (isLarge || ResultBlock.bytesOf(blocks) > WHOLE_PAGE.length) {
            return new Answer.Blocks(0, blocks, window.getKey());
          }
          blocks.add(block(query, window.getKey(), window.getValue().get(0)));
        }
        return new Answer.Blocks(0, blocks, untilMicros);
      }
      return new Answer.Changes(0, List.of(), 0);
    }

    private long waitMicros(Query query) {
      if (query instanceof Query.Vanished) {
        return vanishedMicros;
      }
      return isLive && query instanceof Query.Finals finals
          ? finals.fromMicros() + SECOND - START - nowMicros()
          : 0;
    }

    private ResultBlock block(Query query, long window, byte[] bytes) {
      wholePagesSent += bytes.length == WHOLE_PAGE.length ? 1 : 0;
      var block = new ResultBlock(query.partition(), window, Stage.FINAL, true, bytes);
      return window == incompleteWindow ? block.finalUpTo(Stage.TOTALS_FINAL) : block;
    }

    private EngineGateway gateway() {
      QuerySender owners =
          (node, query, wait, reply) ->
              schedule(
                  waitMicros(query) + random.nextInt(10) * MILLI,
                  () -> reply.accept(answer(query)));
      return gateway(PARTITIONS, owners);
    }
  }
}
