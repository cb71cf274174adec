package io.tidemark.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.PartitionRange;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventFlags;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlocksTest {
  private static final long NOW = 1_800_000_000 * Micros.SECOND;
  private static final String BASE_62 =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

  private final Random random = new Random(1);

  @Test
  void anyPartitionsCanBeCutOutOfSharedBlocks() {
    BlockWriter writer = new BlockWriter();
    RowOrder order = new RowOrder();
    for (int round = 0; round < 200; round++) {
      PartitionRange section = new PartitionRange(5, 6 + random.nextInt(40));
      EventColumns all = new EventColumns();
      int variety = 1 + random.nextInt(6);
      for (int left = 1 + random.nextInt(round % 40 == 0 ? 3_000 : 40); left > 0; left--) {
        all.add(random.nextInt(5, section.end()), anyEvent(variety).withFields(anyFields(variety)));
      }
      WireWriter out = new WireWriter(0);
      order.sort(all, section.first(), section.end());
      writer.write(all, order, section.first(), section.end(), out);

      int first = random.nextInt(section.end());
      PartitionRange wanted = new PartitionRange(first, first + 1 + random.nextInt(45));
      EventColumns read = new EventColumns();
      for (WireReader in = new WireReader(out.toBytes()); in.remaining() > 0; ) {
        new BlockReader().read(in, section, wanted, read);
      }

      assertThat(rows(read).map(row -> describe(read, row)).toList())
          .isEqualTo(
              rows(all)
                  .filter(row -> all.partition(row) >= first && all.partition(row) < wanted.end())
                  .sorted(Comparator.comparing(all::partition).thenComparing(all::signal))
                  .map(row -> describe(all, row))
                  .toList());
    }
  }

  @Test
  void eachRowHasTheNumberOfItsKeyWhetherOrNotItsBlockListedThem() {
    EventColumns read = new EventColumns();
    BlockKeys keys = new BlockKeys();
    BlockReader reader = new BlockReader();
    int[] distinctKeys = {3, 100, 100, 1, 7, 100};
    for (int block = 0; block < distinctKeys.length; block++) {
      EventColumns events = new EventColumns();
      for (int i = 0; i < 100; i++) {
        String key = "key-" + (block + i) % distinctKeys[block];
        events.add(Event.signal("id" + i, key).withStamp(new Stamp(NOW, NOW)));
      }
      WireWriter out = new WireWriter(0);
      new BlockWriter().write(events, out);
      reader.read(new WireReader(out.toBytes()), read, keys);
    }
    keys.listRest(read);

    assertThat(keys.names().count()).isBetween(311, 400);
    assertThat(rows(read).map(row -> keys.names().text(keys.numbers()[row])).toList())
        .isEqualTo(rows(read).map(read.keys()::text).toList());
  }

  @Test
  void rowsAreGatheredWhetherOrNotTheyLieTogether() {
    EventColumns all = new EventColumns();
    for (int row = 0; row < 300; row++) {
      all.add(anyEvent(1 + row / 50).withFields(anyFields(1 + row / 50)));
    }
    int[] chosen = IntStream.range(0, all.count()).filter(row -> random.nextInt(6) > 0).toArray();
    EventColumns gathered = new EventColumns();
    gathered.add(all, chosen, 0, chosen.length);
    gathered.add(all, chosen, 0, chosen.length);

    for (int row = 0; row < 2 * chosen.length; row++) {
      assertThat(describe(gathered, row)).isEqualTo(describe(all, chosen[row % chosen.length]));
    }
  }

  @Test
  void integersOfEveryWidthComeBack() {
    for (int bits = 0; bits < Long.SIZE; bits++) {
      int shift = bits;
      long[] values = random.longs(19).map(value -> value >> shift).toArray();
      WireWriter out = new WireWriter(0);
      IntColumn.write(values, values.length, out);
      long[] read = new long[values.length];
      IntColumn.read(new WireReader(out.toBytes()), read.length, read, 0);
      assertThat(read).isEqualTo(values);
    }
  }

  @Test
  void anIdHasOneSpellingHoweverItWasSentAndWhateverFollowsIt() {
    for (int i = 0; i < 5_000; i++) {
      String id = anyId(6);
      EventWriter packed = new EventWriter(0);
      packed.add(Event.signal(id, "m"));
      WireWriter plain = new WireWriter().int8(EventFlags.SIGNAL).string("m").string(id);
      EventColumns columns = new EventColumns();
      columns.add(0, first(packed.toBytes()), 1, 2);
      columns.add(0, first(plain.toBytes()), 1, 2);
      columns.add(0, first(plain.int64(random.nextLong()).toBytes()), 1, 2);

      byte[] spelled = IdSpelling.of(id);
      for (int row = 0; row < columns.count(); row++) {
        ByteColumn ids = columns.ids();
        assertThat(Arrays.copyOfRange(ids.bytes(), ids.start(row), ids.start(row + 1)))
            .isEqualTo(spelled);
      }
      assertThat(IdSpelling.text(spelled, 0, spelled.length))
          .isEqualTo(id.getBytes(StandardCharsets.US_ASCII));
    }
  }

  @Test
  void identitiesAreThoseOfTheRowsThatStoredDigestsWereMadeOf() {
    EventColumns columns = new EventColumns();
    IntStream.range(0, 500).forEach(i -> columns.add(anyEvent(6)));
    long[] identities = new long[columns.count()];
    new Identities().fill(columns, 0, columns.count(), identities);

    for (int i = 0; i < identities.length; i++) {
      EventWriter out = new EventWriter(0);
      out.add(columns.event(i));
      EventCursor row = first(out.toBytes());
      int length = row.idOffset() + row.idLength() - row.bodyOffset();
      long salt = (row.flags() & (EventFlags.SIGNAL | EventFlags.ID_FORM)) * 0x9E3779B97F4A7C15L;
      assertThat(identities[i])
          .isEqualTo(KeyHash.hash(row.array(), row.bodyOffset(), length) + salt);
    }
  }

  @Test
  void fieldsBreakTiesAfterTheDeviceWithAbsentOnesFirst() {
    Event event = Event.signal("s", "m").withStamp(new Stamp(1, 2));
    EventColumns copies = new EventColumns();
    copies.add(event.withFields(Arrays.asList(null, null)));
    copies.add(event.withFields(Arrays.asList(null, -7L)));
    copies.add(event.withFields(Arrays.asList(null, 3L)));
    copies.add(event.withFields(List.of("")));
    copies.add(event.withFields(List.of("aa")));
    copies.add(event.withFields(List.of("aa", 0L)));
    copies.add(event.withFields(List.of("b")));
    copies.add(event.withFields(List.of("\uff21")));
    copies.add(event.withFields(List.of("\ud83d\ude00")));
    copies.add(event.withDevice("d"));
    EventColumns read = SavedBatch.of(copies).toColumns();

    assertThat(read.fields().length(0)).isZero();
    assertThat(read.fieldsOf(1)).containsExactly(null, -7L);
    for (int one = 0; one < read.count(); one++) {
      for (int other = 0; other < read.count(); other++) {
        assertThat(Integer.signum(read.compareCopies(one, copies, other)))
            .isEqualTo(Integer.compare(one, other));
      }
    }
  }

  @Test
  void anEverydayEventTakesUnder22Bytes() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 800; i++) {
      String id = "evt_" + text(BASE_62, 16);
      String key = text("0123456789abcdef", 8);
      Event event =
          i % 2 == 0
              ? Event.signal(id, key)
              : Event.authorization(id, key, random.nextInt(500_000));
      events.add(event.withStamp(new Stamp(NOW + i / 100, NOW + 9_000)));
    }
    assertThat(SavedBatch.of(events).sizeBytes()).isLessThan(22 * events.size());
  }

  @Test
  void aKeyThatRepeatsIsWrittenOnceAndNeverTakenForASimilarOne() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      String key = "k".repeat(random.nextInt(40)) + text("ab", 1);
      events.add(Event.signal("s", key).withStamp(new Stamp(NOW, NOW)));
    }

    SavedBatch saved = SavedBatch.of(events);

    assertThat(saved.toEvents()).isEqualTo(events);
    assertThat(saved.sizeBytes()).isLessThan(5 * events.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aDamagedBlockIsReadOrRefusedAndLeavesWholeRows(int variety) {
    EventColumns sound = new EventColumns();
    IntStream.range(0, 6).forEach(i -> sound.add(anyEvent(variety)));
    byte[] block = SavedBatch.of(sound).writeTo(new WireWriter()).toBytes();
    int refused = 0;
    for (int bit = 0; bit < block.length * Byte.SIZE; bit++) {
      byte[] damaged = block.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      EventColumns read = new EventColumns();
      try {
        new BlockReader().read(new WireReader(damaged), read);
      } catch (MalformedException expected) {
        refused++;
      }
      rows(read).forEach(read::event);
      assertThat(List.of(read.keys(), read.ids(), read.devices(), read.fields()))
          .allMatch(column -> column.count() == read.count());
    }
    assertThat(refused).isPositive();
  }

  private static Stream<Integer> rows(EventColumns columns) {
    return IntStream.range(0, columns.count()).boxed();
  }

  private static List<Object> describe(EventColumns columns, int row) {
    return List.of(columns.partition(row), columns.event(row));
  }

  private static EventCursor first(byte[] rows) {
    EventCursor event = new EventCursor(rows);
    event.next();
    return event;
  }

  /** With more variety, a block's events have less in common. */
  private Event anyEvent(int variety) {
    boolean signal = random.nextBoolean();
    long earliest = NOW + random.nextLong(1L << (variety * variety));
    return new Event(
        anyId(variety),
        anyName(variety),
        signal ? Kind.SIGNAL : Kind.AUTHORIZATION,
        signal ? 0 : random.nextLong() >> (Long.SIZE - 6 * variety),
        variety > 2 && random.nextBoolean() ? anyName(variety) : null,
        null,
        new Stamp(earliest, earliest + random.nextInt(variety)));
  }

  private String anyName(int variety) {
    return switch (random.nextInt(variety)) {
      case 0 -> "a merchant whose name begins as all others do " + text("ab", 1);
      case 1 -> "a merchant " + text("ab", random.nextInt(9));
      case 2 -> text("\u00e9\u00df", 1 + random.nextInt(Event.MAX_KEY_BYTES / 2));
      default -> text(BASE_62, 1 + random.nextInt(20));
    };
  }

  private String anyId(int variety) {
    int length = 1 + random.nextInt(Event.MAX_NAME_LENGTH);
    return switch (random.nextInt(variety)) {
      case 0 -> "evt_" + text(BASE_62, 16);
      case 1 -> new UUID(random.nextLong(), random.nextLong()).toString();
      case 2 -> text("09af", length);
      case 3 -> text("-_0Az", length);
      case 4 -> text("-", length);
      default -> text(BASE_62 + " :~", length);
    };
  }

  private List<Object> anyFields(int variety) {
    Object[] values = {null, (long) random.nextInt(), text("\u00e9", random.nextInt(129))};
    return Arrays.asList(values).subList(0, variety < 5 ? 0 : random.nextInt(4));
  }

  private String text(String alphabet, int length) {
    StringBuilder text = new StringBuilder();
    random.ints(length, 0, alphabet.length()).forEach(i -> text.append(alphabet.charAt(i)));
    return text.toString();
  }
}
