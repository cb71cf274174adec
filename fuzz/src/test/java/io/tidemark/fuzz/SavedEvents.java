package io.tidemark.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.EventBatch;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A producer's batch, followed from its bytes to the stored finals. Whatever ingest accepts, an
 * owner must be able to count, store and find again: a saved event is in its lane for good.
 */
final class SavedEvents implements FuzzTarget {
  private static final long START_MICROS = 2_500 * Micros.MILLI;
  private static final long SENT = SeedSamples.WINDOW + 2 * Micros.SECOND;

  @Override
  public void read(byte[] input) {
    LiveCluster cluster = new LiveCluster(1).boot(message -> message);
    cluster.world().runFor(START_MICROS);
    List<Receipts> answered = new ArrayList<>();
    try {
      cluster.node(0).submit(new EventBatch(input), answered::add);
    } catch (MalformedException refusedAsAWhole) {
      return;
    }
    cluster.world().runFor(3 * Micros.SECOND);

    EventCursor event = new EventCursor(input);
    for (int position = 0; event.next(); position++) {
      if (answered.get(0).get(position) instanceof Receipt.Saved saved) {
        requireFinal(cluster, event.toEvent(), saved.stamp());
      }
    }
  }

  private static void requireFinal(LiveCluster cluster, Event event, Stamp stamp) {
    int partition = cluster.world().layout().partitionOf(event.key());
    var query =
        new Query.FindEvent(partition, event.key(), event.kind(), event.id(), stamp.earliest());
    List<Answer> answers = new ArrayList<>();
    cluster.node(0).querySender().ask(0, query, Micros.SECOND, answers::add);
    for (int step = 0; step < 500 && answers.isEmpty(); step++) {
      cluster.world().runFor(10 * Micros.MILLI);
    }
    assertThat(answers)
        .singleElement()
        .isInstanceOfSatisfying(
            Answer.Found.class,
            found -> {
              assertThat(found.isFinal()).isTrue();
              assertThat(found.event().id()).isEqualTo(event.id());
            });
  }

  @Override
  public List<byte[]> seeds() {
    byte[] plain = run(Event.signal("s", "key"));
    int keyLengthAt = 1 + Long.BYTES;
    // The key's length of 3, spelled in ten bytes, once halted every owner.
    WireWriter overlong = new WireWriter().raw(plain, 0, keyLengthAt).int8(0x83);
    for (int i = 0; i < 8; i++) {
      overlong.int8(0x80);
    }
    overlong.int8(2).raw(plain, keyLengthAt + 1, plain.length - keyLengthAt - 1);
    return List.of(
        overlong.toBytes(),
        run(
            Event.authorization("a".repeat(64), "k".repeat(256), 1 - Event.AMOUNT_LIMIT)
                .withDevice("\u00e9".repeat(128)),
            Event.authorization("123e4567-e89b-12d3-a456-426614174000", "key", 5),
            Event.signal("s", "key").withStamp(new Stamp(SENT - Micros.SECOND / 2, SENT))));
  }

  private static byte[] run(Event... events) {
    EventWriter run = new EventWriter(64);
    for (Event event : events) {
      run.add(event.withSent(SENT));
    }
    return run.toBytes();
  }

  /** Each input runs a node of its own. */
  @Override
  public long allowanceBytes() {
    return 512 << 20;
  }
}
