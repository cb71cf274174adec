package io.tidemark.simulator.old.owner.archive;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.KeyHash;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventFlags;
import io.tidemark.event.EventWriter;
import io.tidemark.event.IdCodec;
import io.tidemark.event.Kind;
import io.tidemark.host.TableHash;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #MAX_EVENTS} copies in the order they came: their bytes as they are archived, and
 * columns to scan. It only grows at the end, so a job can read the part that was there at its
 * start.
 */
public final class EventPage {
  public static final int INDEX_BITS = 10;
  public static final int MAX_EVENTS = 1 << INDEX_BITS;

  private static final int USUAL_EVENT_BYTES = 36;
  private static final int LARGEST_EVENT_BYTES = 640;
  private static final long FLAG_SALT = 0x9E3779B97F4A7C15L;

  public final long[] earliest;
  public final long[] latest;

  /** The same on every node, so digests are made of them. Producers can make them collide. */
  public final long[] identities;

  /** By the node's {@link TableHash}. */
  public final int[] keyHashes;

  /**
   * Each key's row in the totals of the page's window, or -1 if it has none. Not kept in the
   * archive.
   */
  public final int[] rows;

  /** The offset of each key's length. */
  private final int[] bodies;

  /** Null in a page for writing, which copies its columns from others. */
  private final @Nullable TableHash hash;

  private final byte[] flags;
  private final EventWriter writer;
  private byte[] bytes;
  private int count;

  private EventPage(int capacity, int capacityBytes, @Nullable TableHash hash) {
    this.hash = hash;
    earliest = new long[capacity];
    latest = new long[capacity];
    identities = new long[capacity];
    keyHashes = new int[capacity];
    rows = new int[capacity];
    bodies = new int[capacity];
    flags = new byte[capacity];
    writer = new EventWriter(capacityBytes);
    bytes = writer.array();
  }

  public static EventPage forWriting(int capacity) {
    return new EventPage(capacity, capacity * USUAL_EVENT_BYTES + LARGEST_EVENT_BYTES, null);
  }

  public static EventPage forReading(int capacity, TableHash hash) {
    return new EventPage(capacity, 0, hash);
  }

  /** A hash of the key, kind and id. */
  public static long identity(EventCursor event) {
    int length = event.idOffset() + event.idLength() - event.bodyOffset();
    return KeyHash.hash(event.array(), event.bodyOffset(), length) + saltOf(event.flags());
  }

  /** The same by the node's secret hash, for the table of ids. */
  public static long tableIdentity(EventCursor event, TableHash hash) {
    int length = event.idOffset() + event.idLength() - event.bodyOffset();
    return hash.of(event.array(), event.bodyOffset(), length) + saltOf(event.flags());
  }

  /** Only in a page for reading. */
  public long tableIdentity(int i) {
    return requireNonNull(hash).of(bytes, bodies[i], idOffset(i) + idLength(i) - bodies[i])
        + saltOf(flags[i]);
  }

  private static long saltOf(int flags) {
    return (flags & (EventFlags.SIGNAL | EventFlags.ID_FORM)) * FLAG_SALT;
  }

  /** How many more copies are sure to fit. */
  public int room() {
    return Math.min(bodies.length - count, (bytes.length - writer.size()) / LARGEST_EVENT_BYTES);
  }

  /** Appends a stretch, or a part of one. */
  public void append(DecodedBatch batch, int from, int to) {
    EventPage source = batch.events;
    int end = batch.bodyEnd(to - 1);
    writer.addStretch(
        source.flags[from],
        source.earliest[from],
        source.latest[from],
        source.bytes,
        source.bodies[from],
        end);
    int shift = writer.size() - end;
    int at = count;
    for (int i = from; i < to; i++, at++) {
      earliest[at] = source.earliest[i];
      latest[at] = source.latest[i];
      identities[at] = source.identities[i];
      keyHashes[at] = source.keyHashes[i];
      rows[at] = source.rows[i];
      bodies[at] = source.bodies[i] + shift;
      flags[at] = source.flags[i];
    }
    count = at;
  }

  /** Writes the stretch whose first copy is {@code from}, and whose bytes end at {@code end}. */
  void copyTo(EventWriter out, int from, int end) {
    out.addStretch(flags[from], earliest[from], latest[from], bytes, bodies[from], end);
  }

  public EventPage decode(byte[] archived, int listed) {
    startOver(archived);
    for (EventCursor event = new EventCursor(archived); count < listed; index(event)) {
      if (!event.next()) {
        throw new MalformedException("A page has fewer events than its list says.");
      }
    }
    return this;
  }

  /** Empties the columns, which will next describe events that lie in {@code others}. */
  void startOver(byte[] others) {
    bytes = others;
    count = 0;
  }

  void index(EventCursor event) {
    event.requireSaved();
    int at = count++;
    earliest[at] = event.earliest();
    latest[at] = event.latest();
    identities[at] = identity(event);
    keyHashes[at] = (int) requireNonNull(hash).of(bytes, event.keyOffset(), event.keyLength());
    bodies[at] = event.bodyOffset();
    flags[at] = (byte) (event.flags() & EventFlags.OF_BODY);
  }

  public void clear() {
    writer.clear();
    count = 0;
  }

  /** 1 for a signal and 0 for an authorization, so that callers need not branch. */
  public int signal(int i) {
    return flags[i] & EventFlags.SIGNAL;
  }

  private boolean hasDevice(int i) {
    return (flags[i] & EventFlags.DEVICE) != 0;
  }

  int bodyOffset(int i) {
    return bodies[i];
  }

  /** A name follows its length, which is a varint of one or two bytes. */
  private int nameAfter(int length) {
    return length + (bytes[length] < 0 ? 2 : 1);
  }

  private int lengthAt(int at) {
    return bytes[at] < 0 ? (bytes[at] & 0x7F) | bytes[at + 1] << 7 : bytes[at];
  }

  public int keyOffset(int i) {
    return nameAfter(bodies[i]);
  }

  public int keyLength(int i) {
    return lengthAt(bodies[i]);
  }

  private int idOffset(int i) {
    return keyOffset(i) + keyLength(i) + 1;
  }

  private int idLength(int i) {
    return bytes[idOffset(i) - 1];
  }

  /** The id as its producer gave it. */
  public byte[] id(int i) {
    return IdCodec.text(flags[i], bytes, idOffset(i), idLength(i));
  }

  public int deviceOffset(int i) {
    int idEnd = idOffset(i) + idLength(i);
    return hasDevice(i) ? nameAfter(idEnd) : idEnd;
  }

  public int deviceLength(int i) {
    return hasDevice(i) ? lengthAt(idOffset(i) + idLength(i)) : 0;
  }

  public boolean hasKey(int i, int hash, byte[] key) {
    return keyHashes[i] == hash && holds(keyOffset(i), keyLength(i), key);
  }

  /** Whether all but the stamp is the same. */
  public boolean hasContent(int i, DecodedBatch batch, int arrival) {
    EventPage other = batch.events;
    int body = other.bodies[arrival];
    int end = batch.bodyEnd(arrival);
    return flags[i] == other.flags[arrival]
        && Arrays.equals(bytes, bodies[i], bodies[i] + end - body, other.bytes, body, end);
  }

  public boolean hasId(int i, byte[] id) {
    return Arrays.equals(id(i), id);
  }

  /** No device is an empty one. */
  public boolean hasDevice(int i, byte[] device) {
    return holds(deviceOffset(i), deviceLength(i), device);
  }

  private boolean holds(int offset, int length, byte[] name) {
    return Arrays.equals(bytes, offset, offset + length, name, 0, name.length);
  }

  public long midpointMicros(int i) {
    return Stamp.midpoint(earliest[i], latest[i]);
  }

  /** 0 for a signal. */
  public long amount(int i) {
    int end = deviceOffset(i) + deviceLength(i);
    return signal(i) == 1 ? 0 : new WireReader(bytes, end, bytes.length - end).zigzag();
  }

  public Event event(int i) {
    return new Event(
        new String(id(i), StandardCharsets.US_ASCII),
        text(keyOffset(i), keyLength(i)),
        signal(i) == 1 ? Kind.SIGNAL : Kind.AUTHORIZATION,
        amount(i),
        hasDevice(i) ? text(deviceOffset(i), deviceLength(i)) : null,
        null,
        new Stamp(earliest[i], latest[i]));
  }

  private String text(int offset, int length) {
    return new String(bytes, offset, length, StandardCharsets.UTF_8);
  }

  public byte[] bytes() {
    return bytes;
  }

  /** How many of the {@link #bytes} have been written. */
  int size() {
    return writer.size();
  }

  public int capacity() {
    return bodies.length;
  }

  public long memoryBytes() {
    return 37L * capacity() + bytes.length;
  }
}
