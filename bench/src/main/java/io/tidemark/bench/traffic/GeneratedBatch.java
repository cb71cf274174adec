package io.tidemark.bench.traffic;

import io.tidemark.event.EventWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Events for one node, ready to send, with what it takes to make sense of their receipts. */
public final class GeneratedBatch {
  private static final EventCase[] ROLES = EventCase.values();

  private final int node;
  private final int tick;
  private final boolean resends;
  private @Nullable EventWriter events;
  private int size;
  private long[] serials;
  private int[] waits;
  private byte[] roles;
  private int plain;

  GeneratedBatch(int node, int tick, boolean resends, int capacity) {
    this.node = node;
    this.tick = tick;
    this.resends = resends;
    events = new EventWriter(capacity * 32);
    serials = new long[capacity];
    waits = new int[capacity];
    roles = new byte[capacity];
  }

  /** Makes room for one more event, which the caller must write to what this returns. */
  EventWriter add(long serial, EventCase role, int wait) {
    int position = size++;
    if (position == serials.length) {
      serials = Arrays.copyOf(serials, 2 * position);
      waits = Arrays.copyOf(waits, 2 * position);
      roles = Arrays.copyOf(roles, 2 * position);
    }
    serials[position] = serial;
    waits[position] = wait;
    roles[position] = (byte) role.ordinal();
    plain += sharesStamp(position) ? 1 : 0;
    return writer();
  }

  public int node() {
    return node;
  }

  public int tick() {
    return tick;
  }

  /** Whether these are second copies, sent on purpose. */
  public boolean isResends() {
    return resends;
  }

  public int size() {
    return size;
  }

  public byte[] toBytes() {
    return writer().toBytes();
  }

  /** The same, but only once: the batches that wait in a flood must not hold their events too. */
  public byte[] takeBytes() {
    byte[] run = toBytes();
    events = null;
    return run;
  }

  private EventWriter writer() {
    return Objects.requireNonNull(events, "Its events have been taken.");
  }

  public long serial(int position) {
    return serials[position];
  }

  /** Whether it comes from one of the workload's {@code hot} entries. */
  public boolean isHot(int position) {
    return EventSerial.source(serials[position]) != 0;
  }

  public EventCase role(int position) {
    return ROLES[roles[position]];
  }

  /** How long before the batch is due this event was scheduled. */
  public int waited(int position) {
    return waits[position];
  }

  /** Whether this event's stamp can be found again from its node and tick alone. */
  public boolean sharesStamp(int position) {
    return !resends && roles[position] == EventCase.PLAIN.ordinal();
  }

  public int sharingStamp() {
    return plain;
  }
}
