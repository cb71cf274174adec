package io.tidemark.query;

import static io.tidemark.testkit.world.World.EPOCH_MICROS;
import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers of a few keys each, who come and dawdle at random, on a mirror of one owner. */
@Tag("slow")
class SharedReadsTest {
  private static final List<String> KEYS = IntStream.range(0, 500).mapToObj(i -> "m" + i).toList();
  private static final long RUN = 1L << Query.Changes.RUN_SHIFT;

  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private final List<Query.Chained> asked = new ArrayList<>();
  private final Loop loop;
  private final SharedReads shared;
  private long answerMicros = 100 * MILLI;
  private boolean allKeysAreTooMany;

  /** Each millisecond adds one, and changes the next key. */
  private long firstVersion;

  SharedReadsTest() {
    world.boot(host -> (from, message) -> {});
    world.runFor(20 * SECOND);
    loop = world.machine(0).host().loop();
    shared = new SharedReads(loop, SECOND, Owner::new, bytes -> true);
  }

  @Test
  void readersAtAnyPaceGetEachWindowOnceWithTheirOwnKeys() {
    List<FinalsReader> readers = addFinalsReaders(60, 500 * MILLI, 8 * SECOND);
    world.runFor(30 * SECOND);

    assertThat(readers).allMatch(reader -> reader.next > world.nowMicros() - 20 * SECOND);
  }

  @Test
  void aCrowdThatIsBehindCostsASlowOwnerFewReadsAndThenGetsOnlyItsOwnKeys() {
    answerMicros = 2 * SECOND;
    List<FinalsReader> readers = addFinalsReaders(300, 10 * MILLI, 1);
    assertThat(asked).hasSizeLessThan(20);

    answerMicros = 100 * MILLI;
    world.runFor(20 * SECOND);
    asked.clear();
    world.runFor(5 * SECOND);

    assertThat(asked).hasSize(5).noneMatch(query -> query.keys().isAll());
    assertThat(readers).allMatch(reader -> reader.next > world.nowMicros() - 2 * SECOND);
  }

  @Test
  void aCrowdMergesAlsoWhereAllKeysAreTooMany() {
    allKeysAreTooMany = true;
    List<FinalsReader> readers = addFinalsReaders(100, 10 * MILLI, 1);
    assertThat(asked).anyMatch(query -> query.keys().isAll());

    world.runFor(10 * SECOND);
    asked.clear();
    world.runFor(5 * SECOND);

    assertThat(asked).hasSize(5);
    assertThat(readers).allMatch(reader -> reader.next > world.nowMicros() - 2 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, (1L << 32) - 25_000})
  void noReaderMissesAChangeAlsoWhenTheirCountWrapsRound(long first) {
    firstVersion = first;
    List<ChangesReader> readers = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      readers.add(new ChangesReader(1 + world.random().nextLong(i % 2 == 0 ? MILLI : SECOND)));
      world.runFor(130 * MILLI);
    }
    world.runFor(15 * SECOND);

    assertThat(readers).allMatch(reader -> reader.version > version() - 6_000);
  }

  private List<FinalsReader> addFinalsReaders(int count, long apartMicros, long mostPauseMicros) {
    List<FinalsReader> readers = new ArrayList<>();
    while (readers.size() < count) {
      long from = (world.nowMicros() / SECOND - world.random().nextInt(8)) * SECOND;
      readers.add(new FinalsReader(from, mostPauseMicros));
      world.runFor(apartMicros);
    }
    return readers;
  }

  private KeyFilter someKeys() {
    return KeyFilter.only(
        world.random().ints(3, 0, KEYS.size()).distinct().mapToObj(KEYS::get).sorted().toList());
  }

  private void follow(Query.Chained query, long mostPauseMicros, Consumer<Answer> reader) {
    shared.ask(
        new SharedReads.Ask(0, query, "", 0),
        answer -> {
          reader.accept(answer);
          loop.schedule(
              world.random().nextLong(mostPauseMicros),
              () -> follow(query.after(answer).orElseThrow(), mostPauseMicros, reader));
        });
  }

  private long version() {
    return firstVersion + (world.nowMicros() - EPOCH_MICROS) / MILLI;
  }

  private long versionOf(long token) {
    return version() - (version() - token & 0xFFFFFFFFL);
  }

  private static long lastChange(String key, long version) {
    return version - Math.floorMod(version - Integer.parseInt(key.substring(1)), KEYS.size());
  }

  private final class FinalsReader {
    private final KeyFilter keys = someKeys();
    long next;

    FinalsReader(long from, long mostPauseMicros) {
      next = from;
      follow(new Query.Finals(0, from, Stage.TOTALS_FINAL, keys), mostPauseMicros, this::take);
    }

    private void take(Answer answer) {
      Answer.Blocks finals = (Answer.Blocks) answer;
      for (ResultBlock block : finals.blocks()) {
        assertThat(block.window()).isEqualTo(next);
        assertThat(block.toList().stream().map(Result::key).sorted()).isEqualTo(keys.keys());
        next += SECOND;
      }
      assertThat(finals.nextMicros()).isEqualTo(next);
    }
  }

  private final class ChangesReader {
    private final KeyFilter keys = someKeys();
    private final Map<String, Long> sums = new HashMap<>();
    long version;

    ChangesReader(long mostPauseMicros) {
      follow(new Query.Changes(0, 0, keys, false), mostPauseMicros, this::take);
    }

    private void take(Answer answer) {
      Answer.Changes changes = (Answer.Changes) answer;
      assertThat(versionOf(changes.token())).isGreaterThanOrEqualTo(version);
      version = versionOf(changes.token());
      for (ResultBlock block : changes.blocks()) {
        block.toList().forEach(result -> sums.put(result.key(), result.totals().sum()));
      }
      assertThat(sums).hasSameSizeAs(keys.keys());
      keys.keys().forEach(key -> assertThat(sums).containsEntry(key, lastChange(key, version)));
    }
  }

  private final class Owner implements SharedReads.Source {
    @Override
    public Cancellable ask(SharedReads.Ask ask, Consumer<Answer> reply) {
      Query.Chained query = ask.query();
      asked.add(query);
      if (query instanceof Query.Finals) {
        long endsInMicros = Math.max(0, query.position() + SECOND - world.nowMicros());
        return loop.schedule(endsInMicros + answerMicros, () -> reply.accept(finals(query)));
      }
      Answer changes = changes(query);
      return loop.schedule(
          MILLI + world.random().nextLong(answerMicros), () -> reply.accept(changes));
    }

    private Answer finals(Query.Chained query) {
      long next = query.position();
      if (allKeysAreTooMany && query.keys().isAll()) {
        return new Answer.Large(next);
      }
      List<ResultBlock> blocks = new ArrayList<>();
      for (; next + SECOND <= world.nowMicros(); next += SECOND) {
        blocks.add(block(next, Stage.TOTALS_FINAL, KEYS, key -> 1).filter(query.keys()));
      }
      return new Answer.Blocks(0, blocks, next);
    }

    private Answer changes(Query.Chained query) {
      long now = version();
      long since = query.position() == 0 ? 0 : versionOf(query.position());
      List<String> changed = KEYS.stream().filter(key -> lastChange(key, now) > since).toList();
      ResultBlock block = block(0, Stage.PROVISIONAL, changed, key -> lastChange(key, now));
      return new Answer.Changes(0, List.of(block.filter(query.keys())), RUN | (now & 0xFFFFFFFFL));
    }

    private ResultBlock block(
        long window, Stage stage, List<String> keys, ToLongFunction<String> sums) {
      ResultWriter out = new ResultWriter(64);
      for (String key : keys) {
        long sum = sums.applyAsLong(key);
        out.totals(WireWriter.utf8(key), 0, key.length(), 1, sum, sum, sum, 0);
      }
      return new ResultBlock(0, window, stage, false, out.toBytes());
    }

    @Override
    public void cancel() {}
  }
}
