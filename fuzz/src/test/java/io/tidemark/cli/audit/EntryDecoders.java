package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.fuzz.FuzzTarget;
import io.tidemark.lane.EntryContent;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Nodes and the audit each have a decoder of entries. If both take one, they must agree. */
public final class EntryDecoders implements FuzzTarget {
  private static final int EVENTS = 12;

  /** No cluster has nearly so many, and nodes skip the sections of any further ones. */
  private static final int PARTITIONS = 1 << 20;

  @Override
  public void read(byte[] input) {
    // Messages and logs refuse a shorter entry before it comes to either decoder.
    if (input.length >= LaneEntry.HEADER_BYTES) {
      compare(input);
    }
    // Few inputs of their own get past the header.
    compare(LaneEntry.header(0, 0, 0).raw(input).toBytes());
  }

  private static void compare(byte[] entry) {
    Optional<List<Event>> computed =
        unlessMalformed(() -> new LaneEntry(entry).events().toEvents());
    Optional<List<Event>> audited = unlessMalformed(() -> audit(new LaneEntry(entry)));
    if (computed.isPresent() && audited.isPresent()) {
      assertThat(audited).isEqualTo(computed);
    }
  }

  private static List<Event> audit(LaneEntry entry) {
    List<Event> events = new ArrayList<>();
    var decoder = new EntryDecoder(partition -> true);
    for (CopyRow copy = decoder.decode(entry); copy.next(); ) {
      if (decoder.partition(events.size()) >= PARTITIONS) {
        throw new MalformedException("LaneScan reports a key in the wrong partition.");
      }
      events.add(copy.toEvent());
    }
    return events;
  }

  private static Optional<List<Event>> unlessMalformed(Supplier<List<Event>> decoder) {
    try {
      return Optional.of(decoder.get());
    } catch (MalformedException declared) {
      return Optional.empty();
    }
  }

  /** A block lists its keys if they are few. */
  @Override
  public List<byte[]> seeds() {
    return List.of(entry(1), entry(3), entry(EVENTS));
  }

  private static byte[] entry(int keys) {
    EntryContent content = new EntryContent(4);
    for (int i = 0; i < EVENTS; i++) {
      String key = "shop " + "\u00e9".repeat(3 * (i % keys));
      Event event =
          i % 3 == 0
              ? Event.signal("s:" + i, key).withDevice("d")
              : Event.authorization("00f" + i, key, 7 - i).withFields(List.of("EUR", 7L));
      content.events().add(i % keys % 2, event.withStamp(new Stamp(i / 4, 9)));
    }
    return content.writeTo(new WireWriter()).toBytes();
  }
}
