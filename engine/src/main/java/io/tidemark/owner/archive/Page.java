package io.tidemark.owner.archive;

import io.tidemark.cluster.Keys;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Up to {@link #MOST_EVENTS} copies in the order they came: their bytes as they are archived, and
 * columns to scan. It only grows at the end, so a job can read the part that was there at its
 * start.
 */
public final class Page {
  public static final int INDEX_BITS = 10;
  public static final int MOST_EVENTS = 1 << INDEX_BITS;

  private static final int USUAL_EVENT_BYTES = 36;
  private static final int LARGEST_EVENT_BYTES = 256;
  private static final long SIGNAL_SALT = 0x9E3779B97F4A7C15L;

  public final long[] earliest;
  public final long[] latest;
  public final long[] identities;
  public final int[] keyHashes;

  /** Each key's row in the totals of the page's window. Not kept in the archive. */
  public final int[] rows;

  /** Twice the offset of each key's length, plus 1 for a signal. */
  private final int[] bodies;

  private final boolean[] hasDevice;
  private final EventWriter writer;
  private byte[] bytes;
  private int count;

  private Page(int capacity, int byteCapacity) {
    earliest = new long[capacity];
    latest = new long[capacity];
    identities = new long[capacity];
    keyHashes = new int[capacity];
    rows = new int[capacity];
    bodies = new int[capacity];
    hasDevice = new boolean[capacity];
    writer = new EventWriter(byteCapacity);
    bytes = writer.array();
  }

  public static Page forWriting(int capacity) {
    return new Page(capacity, capacity * USUAL_EVENT_BYTES + LARGEST_EVENT_BYTES);
  }

  public static Page forReading(int capacity) {
    return new Page(capacity, 0);
  }

  public static long keyHash(EventCursor event) {
    return Keys.hash(event.array(), event.keyOffset(), event.keyLength());
  }

  /** A hash of the key, kind and id. */
  public static long identity(EventCursor event) {
    int length = event.idOffset() + event.idLength() - event.bodyOffset();
    return Keys.hash(event.array(), event.bodyOffset(), length)
        + (event.isSignal() ? SIGNAL_SALT : 0);
  }

  public boolean isFull() {
    return count == bodies.length || bytes.length - writer.size() < LARGEST_EVENT_BYTES;
  }

  public void append(EventCursor event, long keyHash, long identity, int row) {
    writer.addStamped(event, event.earliest(), event.latest());
    rows[count] = row;
    index(event, keyHash, identity, writer.size() - event.bodyLength());
  }

  public Page decode(byte[] archived, int listed) {
    bytes = archived;
    count = 0;
    for (EventCursor event = new EventCursor(archived); count < listed; ) {
      if (!event.next()) {
        throw new MalformedException("A page has fewer events than its list says.");
      }
      event.requireSaved();
      index(event, keyHash(event), identity(event), event.bodyOffset());
    }
    return this;
  }

  private void index(EventCursor event, long keyHash, long identity, int body) {
    earliest[count] = event.earliest();
    latest[count] = event.latest();
    identities[count] = identity;
    keyHashes[count] = (int) keyHash;
    hasDevice[count] = event.hasDevice();
    bodies[count++] = body << 1 | (event.isSignal() ? 1 : 0);
  }

  public void clear() {
    writer.clear();
    count = 0;
  }

  /** 1 for a signal and 0 for an authorization, so that callers need not branch. */
  public int signal(int i) {
    return bodies[i] & 1;
  }

  // A saved name is at most 64 bytes long, so its length takes one byte.

  public int keyOffset(int i) {
    return (bodies[i] >>> 1) + 1;
  }

  public int keyLength(int i) {
    return bytes[keyOffset(i) - 1];
  }

  public int idOffset(int i) {
    return keyOffset(i) + keyLength(i) + 1;
  }

  public int idLength(int i) {
    return bytes[idOffset(i) - 1];
  }

  public int deviceOffset(int i) {
    return idOffset(i) + idLength(i) + (hasDevice[i] ? 1 : 0);
  }

  public int deviceLength(int i) {
    return hasDevice[i] ? bytes[deviceOffset(i) - 1] : 0;
  }

  public boolean hasKey(int i, int hash, byte[] key) {
    return keyHashes[i] == hash && holds(keyOffset(i), keyLength(i), key);
  }

  /** Whether all but the stamp is the same. */
  public boolean hasContent(int i, EventCursor event) {
    int body = bodies[i] >>> 1;
    int length = event.bodyLength();
    return (signal(i) == 1) == event.isSignal()
        && hasDevice[i] == event.hasDevice()
        && Arrays.equals(
            bytes,
            body,
            body + length,
            event.array(),
            event.bodyOffset(),
            event.bodyOffset() + length);
  }

  public boolean hasId(int i, byte[] id) {
    return holds(idOffset(i), idLength(i), id);
  }

  /** No device is an empty one. */
  public boolean hasDevice(int i, byte[] device) {
    return holds(deviceOffset(i), deviceLength(i), device);
  }

  private boolean holds(int offset, int length, byte[] name) {
    return Arrays.equals(bytes, offset, offset + length, name, 0, name.length);
  }

  public long midpoint(int i) {
    return Stamp.midpoint(earliest[i], latest[i]);
  }

  public Event event(int i) {
    int end = deviceOffset(i) + deviceLength(i);
    return new Event(
        text(idOffset(i), idLength(i)),
        text(keyOffset(i), keyLength(i)),
        signal(i) == 1 ? Kind.SIGNAL : Kind.AUTHORIZATION,
        signal(i) == 1 ? 0 : new Reader(bytes, end, bytes.length - end).zigzag(),
        hasDevice[i] ? text(deviceOffset(i), deviceLength(i)) : null,
        null,
        new Stamp(earliest[i], latest[i]));
  }

  private String text(int offset, int length) {
    return new String(bytes, offset, length, StandardCharsets.US_ASCII);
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
