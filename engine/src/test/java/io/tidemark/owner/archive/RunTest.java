package io.tidemark.owner.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final ScratchFile file = new ScratchFile(disk, 1);

  /** Each entry's time and value follow from its key. */
  private Run write(long[] keys) throws DamagedException {
    return write(keys, key -> key % 7);
  }

  private Run write(long[] keys, LongUnaryOperator timeOfKey) throws DamagedException {
    return file.tryTo(
            writing -> {
              Run.Writer writer = new Run.Writer(writing);
              for (long key : keys) {
                WireWriter value = new WireWriter().int64(~key).int64(key);
                writer.add(key, timeOfKey.applyAsLong(key), value.array(), 0, value.size());
              }
              return writer.finish();
            })
        .orElseThrow();
  }

  private static long[] read(Run run, long from, long to) throws DamagedException {
    LongArrayList keys = new LongArrayList();
    for (Run.Cursor entry = run.read(from, to); entry.next(); ) {
      keys.add(
          entry.value().int64() == ~entry.key() && entry.timeMicros() == entry.key() % 7
              ? entry.key()
              : Long.MIN_VALUE);
    }
    return keys.toLongArray();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100, 1_000_000})
  void aRangeHasAllItsEntriesThoughEqualKeysSpanBlocksAndPieces(int spread)
      throws DamagedException {
    long[] keys = random.longs(20_000, -spread, spread).sorted().toArray();
    Run run = write(keys);
    assertThat(run.pieces()).hasSizeGreaterThan(2);
    for (int i = 0; i < 30; i++) {
      long from = keys[random.nextInt(keys.length)] + random.nextInt(-1, 2);
      long to = from + random.nextInt(3);
      assertThat(read(run, from, to))
          .isEqualTo(LongStream.of(keys).filter(key -> key >= from && key <= to).toArray());
    }
  }

  @Test
  void aMergeKeepsJustWhatHasNotExpired() throws DamagedException {
    long[] one = random.longs(3_000, 0, 5_000).sorted().toArray();
    long[] other = random.longs(500, 0, 9_000).sorted().toArray();
    List<Run> runs = List.of(write(one), write(new long[0]), write(other));
    Run merged = file.tryTo(writing -> Run.merge(runs, 3, writing, key -> {})).orElseThrow();
    assertThat(read(merged, 0, 9_000))
        .isEqualTo(
            LongStream.concat(LongStream.of(one), LongStream.of(other))
                .filter(key -> key % 7 >= 3)
                .sorted()
                .toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 7, 64})
  void anyNumberOfRunsIsReadByKeyAndThenByTimeUpToTheHighestKey(int count) throws IOException {
    List<Run> runs = new ArrayList<>();
    List<List<Long>> written = new ArrayList<>();
    for (int run = 0; run < count; run++) {
      long time = random.nextLong(100);
      long[] keys =
          random
              .longs(random.nextInt(20), 0, 9)
              .map(key -> Long.MAX_VALUE - key)
              .sorted()
              .toArray();
      runs.add(write(keys, key -> time));
      LongStream.of(keys).forEach(key -> written.add(List.of(key, time)));
    }
    written.sort(
        Comparator.<List<Long>>comparingLong(one -> one.get(0))
            .thenComparingLong(one -> one.get(1)));

    List<List<Long>> read = new ArrayList<>();
    Run.readMerged(runs, (key, time, value, offset, length) -> read.add(List.of(key, time)));
    assertThat(read).isEqualTo(written);
  }

  @Test
  void aMergeLeavesLittleToBeWrittenBack() throws DamagedException {
    List<Run> runs = List.of(write(LongStream.range(0, 250_000).toArray()));
    assertThat(file.needsWriteBack()).isTrue();

    assertThat(file.tryTo(writing -> Run.merge(runs, 0, writing, key -> {}))).isPresent();

    assertThat(file.needsWriteBack()).isFalse();
  }

  @Test
  void blocksThatWereReadAheadAreCheckedToo() throws IOException {
    Run run = write(LongStream.range(0, 2_000).toArray());
    String path = disk.paths().get(0);
    byte[] sound = new byte[(int) disk.size(path)];
    disk.open(path).read(0, sound, 0, sound.length);
    for (long at = 0; at < sound.length; at += 1_000) {
      disk.corrupt(path, at);
      assertThatThrownBy(() -> read(run, 0, 2_000)).isInstanceOf(DamagedException.class);
      disk.open(path).write(0, sound, 0, sound.length);
    }
  }

  @Test
  void anyFlippedByteIsNoticed() throws IOException {
    Run run = write(LongStream.range(0, 120).toArray());
    String path = disk.paths().get(0);
    byte[] sound = new byte[(int) disk.size(path)];
    disk.open(path).read(0, sound, 0, sound.length);
    for (long at = 0; at < disk.size(path); at += 5) {
      disk.corrupt(path, at);
      assertThatThrownBy(() -> read(run, 0, 120)).isInstanceOf(DamagedException.class);
      disk.open(path).write(0, sound, 0, sound.length);
    }
    assertThat(read(run, 0, 120)).hasSize(120);
  }

  @Test
  void roomIsUsedAgainAndGivenBack() throws IOException {
    Run kept = write(LongStream.range(0, 5_000).toArray());
    long bytes = disk.usedBytes();
    for (int i = 0; i < 10; i++) {
      Run next = write(LongStream.range(0, 5_000).toArray());
      file.free(kept.pieces());
      kept = next;
    }
    assertThat(disk.usedBytes()).isLessThanOrEqualTo(2 * bytes);
    file.free(kept.pieces());
    file.shrink();
    assertThat(disk.paths()).isEmpty();
  }
}
