package io.tidemark.liveview;

import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MemoryBudget;
import io.tidemark.result.Bounds;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.views.LiveViews;
import io.tidemark.views.Partial;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.sql.SqlChange;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What is kept for fresh reads stays within its memory, however many distinct values there are. */
class KeptKeyTest {
  private static final long HOUR = 3_600 * SECOND;
  private static final long MOST_BYTES = 64 << 10;
  private static final int HASH = 7;
  private static final ViewKey SHOP = ViewKey.of(List.of("shop"));

  private final ViewPlan plan = plan();
  private final ViewScratch.Share scratch = new ViewScratch(new SimulatedDisk(1), 1).open(1);
  private final StepStore store = new StepStore(scratch, plan.stepsInWindow(), 0, true);

  @Test
  void aKeyWhoseOpenStepOutgrowsItsMemoryIsCountedAfresh() throws IOException {
    KeptKey kept = new KeptKey(SHOP, HASH, store);
    add(List.of(SHOP), 30, 10);
    assertThat(requireNonNull(read(kept, 30)).values()).containsExactly(Bounds.of(10, 10, 10));

    add(List.of(SHOP), 30, 20_000);

    assertThat(read(kept, 30)).isNull();
    assertThat(kept.heapBytes()).isLessThan(MOST_BYTES);
  }

  @Test
  void aKeyIntoWhoseWindowTooMuchSlidesIsCountedAfresh() throws IOException {
    KeptKey kept = new KeptKey(SHOP, HASH, store);
    assertThat(read(kept, 30)).isNotNull();

    add(List.of(SHOP), 30, 20_000);

    assertThat(read(kept, 31)).isNull();
    assertThat(kept.heapBytes()).isLessThan(MOST_BYTES);
  }

  @Test
  void eachOfManyKeysIsChargedAsSoonAsItIsRead() throws IOException {
    World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    world.machine(0).setMemoryBudget(1 << 20);
    world.boot(host -> (from, message) -> {});
    MemoryBudget budget = world.machine(0).host().memory();
    KeptKeys kept = new KeptKeys(store, new ViewMemory(budget, new KeyOrder(1)));
    List<ViewKey> keys =
        IntStream.range(0, 80).mapToObj(n -> ViewKey.of(List.of("m" + n))).toList();
    add(keys, 29, 500);
    StepStore.Published stored = publish(30);
    // The first key with a hash is not kept.
    assertThat(kept.result(plan, stored, SHOP, HASH, 30, List.of())).isNull();

    for (ViewKey key : keys) {
      assertThat(requireNonNull(kept.result(plan, stored, key, HASH, 30, List.of())).values())
          .containsExactly(Bounds.of(500, 500, 500));
      assertThat(budget.heldBytes(MemoryBudget.Use.STATE)).isBetween(30_000L, 512L << 10);
    }
  }

  private @Nullable ViewResult read(KeptKey kept, long step) throws IOException {
    return kept.result(plan, publish(step), step, List.of(), MOST_BYTES);
  }

  private StepStore.Published publish(long step) {
    store.publish(new SourcePositions(new int[] {0}, new long[] {step * HOUR + SECOND}));
    return store.published(step - 23).orElseThrow();
  }

  private void add(List<ViewKey> keys, long step, int ids) throws IOException {
    long time = step * HOUR;
    int roles = plan.view.hop().roles(time, time, time, time + HOUR);
    Object[] row = ViewCatalog.newRow();
    store.add(
        step,
        scratch.write(
            run -> {
              for (ViewKey key : keys) {
                for (int id = 0; id < ids; id++) {
                  row[ViewCatalog.ID] = "e" + id;
                  WireWriter entry = new WireWriter().bytes(key.bytes());
                  Partial.writeEvent(plan.view, row, roles, entry);
                  run.add(HASH, step, entry.array(), 0, entry.size());
                }
              }
            }));
  }

  private static ViewPlan plan() {
    String sql =
        """
        CREATE VIEW v AS SELECT COUNT(DISTINCT id) AS n
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' HOUR, INTERVAL '1' DAY))
        GROUP BY key, window_start, window_end""";
    Layout layout = new Layout(Cluster.standard(1, Settings.DEFAULTS));
    var change = SqlChange.compile(sql, layout.schema(), layout.settings(), 0);
    Schema schema = layout.after(new Proposal(0, 1, change.orElseThrow())).schema();
    return new ViewPlan(
        schema.views().get(0), new LiveViews().of(schema).get(0), schema, layout.settings());
  }
}
