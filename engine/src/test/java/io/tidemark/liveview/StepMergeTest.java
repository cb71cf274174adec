package io.tidemark.liveview;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.owner.archive.Run;
import io.tidemark.result.ViewKey;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.views.Partial;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StepMergeTest {
  /** Of every length that a key can have, and 2.6 MB in all. */
  private final List<ViewKey> keys =
      IntStream.range(0, 5_000).mapToObj(i -> ViewKey.of(List.of("k".repeat(i % 1_031)))).toList();

  private final ViewScratch views = new ViewScratch(new SimulatedDisk(1), 1);
  private final ViewScratch.Share scratch = views.open(1);
  private final StepStore store = new StepStore(scratch, 10, 0, true);

  @Test
  void aMergeCombinesKeysOfEveryLengthAndPausesOnItsWay() throws IOException {
    addRound();
    addRound();
    store.advance(1, 0, 0, 0);

    AtomicInteger pauses = new AtomicInteger();
    store.merge(true, pauses::incrementAndGet);

    List<ViewKey> merged = new ArrayList<>();
    Run.readMerged(
        store.steps(0, 0),
        (hash, step, entry, offset, length) -> merged.add(Entry.key(entry, offset)));
    assertThat(merged).isEqualTo(keys);
    assertThat(pauses).hasValue(2);
  }

  @Test
  void aWriteBackIsDueAfterAFewMegabytesAndAnotherViewsMergeDoesItToo() throws IOException {
    addRound();
    assertThat(scratch.needsWriteBack()).isFalse();
    addRound();
    assertThat(scratch.needsWriteBack()).isTrue();
    views.open(2).writeBack();
    assertThat(scratch.needsWriteBack()).isFalse();
  }

  private void addRound() throws IOException {
    store.add(
        0,
        scratch.write(
            run -> {
              for (int hash = 0; hash < keys.size(); hash++) {
                WireWriter entry = new WireWriter().bytes(keys.get(hash).bytes());
                new Partial().write(entry);
                run.add(hash, 0, entry.array(), 0, entry.size());
              }
            }));
  }
}
