package io.tidemark.recovery.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.SavedBatch;
import io.tidemark.event.Event;
import io.tidemark.history.Range;
import io.tidemark.host.TableHash;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.time.Stamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OwnersInStepTest {
  private static final int IN_WINDOW = 50;
  private static final int IN_CHUNK = 20;

  /** It holds a twentieth of a stall. */
  private static final long LITTLE_BYTES = 20_000;

  private final List<Event> staged = new ArrayList<>();
  private int ends;

  @Test
  void aStallFarLargerThanTheMemoryIsStagedOnceThoughOneOwnerIsSlow() {
    List<List<Event>> owners = List.of(stall(1), stall(2), stall(3));

    read(owners, LITTLE_BYTES);

    assertThat(staged).hasSameSizeAs(stall(1));
    assertThat(staged.stream().distinct()).hasSameSizeAs(stall(1));
    assertThat(ends).isEqualTo(1);
  }

  @Test
  void copiesThatDifferInAnyWayAreAllKept() {
    List<Event> copies =
        List.of(
            signal(1, 5),
            signal(1, 6),
            signal(2, 5),
            signal(1, 5).withStamp(new Stamp(5, 7)),
            Event.signal("e1", "another key").withStamp(new Stamp(5, 5)));

    read(List.of(copies.subList(0, 2), List.of(), copies, copies.subList(0, 1)), LITTLE_BYTES);

    assertThat(staged).containsExactlyInAnyOrderElementsOf(copies);
    assertThat(ends).isEqualTo(1);
  }

  @Test
  void withoutMemoryCopiesAreRepeatedAndNoneIsLost() {
    read(List.of(stall(1).subList(0, 3_000), stall(2)), 0);

    assertThat(staged.stream().distinct()).hasSameSizeAs(stall(2));
  }

  /** The same events for each seed, in another order within each window. */
  private static List<Event> stall(long seed) {
    List<Event> events = new ArrayList<>();
    Random random = new Random(seed);
    for (int from = 0; from < 200 * IN_WINDOW; from += IN_WINDOW) {
      IntStream.range(from, from + IN_WINDOW).forEach(i -> events.add(signal(i, i)));
      Collections.shuffle(events.subList(from, from + IN_WINDOW), random);
    }
    return events;
  }

  private static Event signal(int id, long micros) {
    return Event.signal("e" + id, "k").withStamp(new Stamp(micros, micros));
  }

  /** The first owner answers only when no other has been asked. */
  private void read(List<List<Event>> owners, long bytes) {
    Deque<Runnable> answers = new ArrayDeque<>();
    OwnersInStep.Fetcher fetcher =
        (read, cursor, taker) -> {
          Runnable answer = () -> taker.accept(chunkAfter(cursor, owners.get(read.node())));
          if (read.node() == 0) {
            answers.addLast(answer);
          } else {
            answers.addFirst(answer);
          }
        };
    new OwnersInStep(
            IntStream.range(0, owners.size())
                .mapToObj(node -> new SalvagePlan.OwnerRead(node, 0, new Range(0, 1 << 20), false))
                .toList(),
            fetcher,
            new SeenCopies(new TableHash(1), new TableHash(2), bytes),
            (events, next) -> {
              staged.addAll(events.toEvents());
              next.run();
            },
            () -> ends++)
        .readMore();
    while (!answers.isEmpty()) {
      answers.remove().run();
    }
  }

  private static SnapshotChunk chunkAfter(SnapshotCursor cursor, List<Event> events) {
    int from = cursor.windows().values().stream().mapToInt(one -> (int) one.copies()).sum();
    int to = Math.min(events.size(), from + IN_CHUNK);
    Map<Long, SnapshotCursor.Copied> windows = new TreeMap<>();
    for (long start = 0; start < to; start += IN_WINDOW) {
      windows.put(start, new SnapshotCursor.Copied(0, Math.min(IN_WINDOW, to - start)));
    }
    return new SnapshotChunk(
        SavedBatch.of(events.subList(from, to)),
        new SnapshotCursor(0, windows),
        to == events.size());
  }
}
