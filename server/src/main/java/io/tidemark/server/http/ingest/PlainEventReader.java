package io.tidemark.server.http.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.event.Names;
import io.tidemark.event.RowParts;
import io.tidemark.json.EventFields;
import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Reads well-formed events straight from the bytes of a JSON body, several times faster than
 * Jackson. It judges nothing: at anything unusual it gives up, and {@link EventFields} reads that
 * element. What it does take, it must read as they would, which the fuzz target {@code json}
 * checks.
 */
final class PlainEventReader {
  private static final byte[] TRUE = "true".getBytes(StandardCharsets.UTF_8);
  private static final byte[] FALSE = "false".getBytes(StandardCharsets.UTF_8);
  private static final int ID = Event.MEMBERS.indexOf("id");
  private static final int KEY = Event.MEMBERS.indexOf("key");
  private static final int KIND = Event.MEMBERS.indexOf("kind");
  private static final int AMOUNT = Event.MEMBERS.indexOf("amount");
  private static final int DEVICE = Event.MEMBERS.indexOf("device");
  private static final int SENT = Event.MEMBERS.indexOf("sent");
  private static final int EARLIEST = Event.MEMBERS.indexOf("earliest");
  private static final int LATEST = Event.MEMBERS.indexOf("latest");
  private static final int START = Event.MEMBERS.size();
  private static final int FIRST_ADDED = START + 1;
  private static final int NEEDED = 1 << ID | 1 << KEY | 1 << KIND;

  /** Each member's name in quotes, its first eight bytes, and a mask of those that it has. */
  private static final byte[][] NAMES =
      Event.MEMBERS.stream().map(name -> ('"' + name + '"').getBytes(UTF_8)).toArray(byte[][]::new);

  private static final long[] HEADS =
      Arrays.stream(NAMES).mapToLong(name -> LittleEndian.getLongOrLess(name, 0)).toArray();
  private static final long[] MASKS =
      Arrays.stream(HEADS).map(head -> -1L >>> (Long.numberOfLeadingZeros(head) & ~7)).toArray();

  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long TOP_BITS = EACH_BYTE << 7;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(9).toArray();

  /** Any number with no more fits in a long. */
  private static final int MAX_DIGITS = 18;

  private final byte[] body;
  private final int end;
  private final byte[] authorizationKind;
  private final byte[] signalKind;
  private final RowParts event = new RowParts();
  private final RowParts.Text kind = new RowParts.Text();
  private final long[] numbers = new long[NAMES.length];
  private final PlainFields added;
  private int at;

  /**
   * A producer writes all its events alike. So after each member, and at the start, this remembers
   * the bytes that last led to the next value, such as {@code , "key": }, and whose value that was.
   */
  private final Lead[] leads;

  /** How an authorization's kind and a signal's have been written, with their quotes. */
  private final Expected[] kinds = new Expected[2];

  private record Lead(Expected text, int member) {}

  /** Up to 16 bytes, as two words and their masks. */
  private record Expected(long first, long firstMask, long second, long secondMask, int length) {
    static Expected of(byte[] bytes, int offset, int length) {
      long firstMask = maskOf(length);
      long secondMask = maskOf(length - Long.BYTES);
      return new Expected(
          LittleEndian.getLongOrLess(bytes, offset) & firstMask,
          firstMask,
          LittleEndian.getLongOrLess(bytes, offset + Long.BYTES) & secondMask,
          secondMask,
          length);
    }
  }

  PlainEventReader(byte[] body, int length, Settings settings, List<Field> fields) {
    added = new PlainFields(fields);
    leads = new Lead[FIRST_ADDED + fields.size()];
    this.body = body;
    end = length;
    authorizationKind = plainKind(settings.authorizationKind());
    signalKind = plainKind(settings.signalKind());
  }

  /** A name that JSON can't have unescaped becomes one that no string's bytes equal. */
  private static byte[] plainKind(String name) {
    return (Names.keyFault("kind", name) == null ? name : "\"").getBytes(UTF_8);
  }

  int position() {
    return at;
  }

  /** Steps over white space, and then over that character if it comes next. */
  boolean take(char wanted) {
    if (peek() != wanted) {
      skipSpace();
      if (peek() != wanted) {
        return false;
      }
    }
    at++;
    return true;
  }

  /** Steps over white space, and returns whether the body ends there. */
  boolean skipSpace() {
    for (int next = peek();
        next == ' ' || next == '\n' || next == '\r' || next == '\t';
        next = peek()) {
      at++;
    }
    return at == end;
  }

  private int peek() {
    return at < end ? body[at] : 0;
  }

  /** What {@link #readEvent} has read. Its id needs no escape in JSON. */
  RowParts event() {
    return event;
  }

  /** Reads the next element if it is a plain event. If not, it stays where it was. */
  boolean readEvent() {
    int start = at;
    if (readMembers()) {
      return true;
    }
    at = start;
    return false;
  }

  private boolean readMembers() {
    int seen = 0;
    int given = 0;
    long seenAdded = 0;
    long givenAdded = 0;
    int member = START;
    while ((member = readLead(member)) >= 0) {
      if (member >= FIRST_ADDED) {
        long bit = 1L << (member - FIRST_ADDED);
        boolean isNull = peek() == 'n' && take(NULL);
        if ((seenAdded & bit) != 0 || !(isNull || readAdded(member - FIRST_ADDED))) {
          return false;
        }
        seenAdded |= bit;
        givenAdded |= isNull ? 0 : bit;
        continue;
      }
      if ((seen & 1 << member) != 0) {
        return false;
      }
      seen |= 1 << member;
      if (peek() == 'n' && take(NULL)) {
        continue;
      } else if (!readValue(member)) {
        return false;
      }
      given |= 1 << member;
    }
    event.fields.length = 0;
    if (givenAdded != 0) {
      added.encode(givenAdded, event.fields);
    }
    return take('}') && (given & NEEDED) == NEEDED && finish(given);
  }

  /** Steps over that text if it comes next. It may miss one near the end of the body. */
  private boolean take(Expected text) {
    int from = at;
    if (from >= end - 2 * Long.BYTES
        || (LittleEndian.getLong(body, from) & text.firstMask) != text.first
        || (LittleEndian.getLong(body, from + Long.BYTES) & text.secondMask) != text.second) {
      return false;
    }
    at = from + text.length;
    return true;
  }

  /** Goes to the next value, and returns its member. If none follows, it gives -1 and stays. */
  private int readLead(int previous) {
    Lead last = leads[previous];
    if (last != null && take(last.text)) {
      if (body[at] <= ' ') {
        skipSpace();
      }
      return last.member;
    }
    return peek() == '}' ? -1 : readNewLead(previous);
  }

  private int readNewLead(int previous) {
    int start = at;
    int member = take(previous == START ? '{' : ',') ? readName() : -1;
    if (member < 0 || !take(':')) {
      at = start;
      return -1;
    }
    skipSpace();
    if (at - start <= 2 * Long.BYTES) {
      leads[previous] = new Lead(Expected.of(body, start, at - start), member);
    }
    return member;
  }

  private static long maskOf(int bytes) {
    return bytes >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, bytes))) - 1;
  }

  private boolean finish(int given) {
    event.hasDevice = (given & 1 << DEVICE) != 0;
    event.hasSent = (given & 1 << SENT) != 0;
    event.hasStamp = (given & 1 << EARLIEST) != 0;
    event.amount = event.isSignal ? 0 : numbers[AMOUNT];
    event.sent = numbers[SENT];
    event.earliest = numbers[EARLIEST];
    event.latest = numbers[LATEST];
    return event.isSignal == ((given & 1 << AMOUNT) == 0)
        && event.hasStamp == ((given & 1 << LATEST) != 0)
        && (!event.hasStamp || event.earliest <= event.latest);
  }

  private boolean readKind() {
    event.isSignal = kinds[1] != null && take(kinds[1]);
    return event.isSignal || (kinds[0] != null && take(kinds[0])) || readNewKind();
  }

  private boolean readNewKind() {
    int start = at;
    if (!readString(kind)) {
      return false;
    }
    event.isSignal = isKind(signalKind);
    boolean isKnown = event.isSignal || isKind(authorizationKind);
    if (isKnown && at - start <= 2 * Long.BYTES) {
      kinds[event.isSignal ? 1 : 0] = Expected.of(body, start, at - start);
    }
    return isKnown;
  }

  private boolean isKind(byte[] name) {
    return Arrays.equals(body, kind.offset, kind.offset + kind.length, name, 0, name.length);
  }

  /** Its place in {@link Event#MEMBERS}, or that of an added field after those, or -1. */
  private int readName() {
    skipSpace();
    long word = LittleEndian.getLongOrLess(body, at);
    for (int member = 0; member < HEADS.length; member++) {
      if ((word & MASKS[member]) == HEADS[member]) {
        if (NAMES[member].length > Long.BYTES) {
          return take(NAMES[member]) ? member : -1;
        }
        at += NAMES[member].length;
        return member;
      }
    }
    for (int position = 0; position < added.names.length; position++) {
      if (take(added.names[position])) {
        return FIRST_ADDED + position;
      }
    }
    return -1;
  }

  private boolean take(byte[] text) {
    boolean comes =
        text.length <= end - at && Arrays.equals(body, at, at + text.length, text, 0, text.length);
    at += comes ? text.length : 0;
    return comes;
  }

  private boolean readValue(int member) {
    if (member == ID) {
      return readString(event.id) && Names.isId(body, event.id.offset, event.id.length);
    } else if (member == KEY || member == DEVICE) {
      RowParts.Text name = member == KEY ? event.key : event.device;
      return readText(name) && Names.isKey(name.bytes, name.offset, name.length);
    }
    return member == KIND ? readKind() : readNumber(numbers, member);
  }

  private boolean readAdded(int position) {
    RowParts.Text text = added.texts[position];
    return switch (added.types[position]) {
      case STRING ->
          readText(text) && (text.length == 0 || Names.isKey(text.bytes, text.offset, text.length));
      case BIGINT ->
          readNumber(added.integers, position) && Field.isInteger(added.integers[position]);
      case BOOLEAN -> {
        added.integers[position] = take(TRUE) ? 1 : 0;
        yield added.integers[position] == 1 || take(FALSE);
      }
    };
  }

  private boolean readText(RowParts.Text into) {
    return readString(into) || (peek() == '\\' && readEscaped(into));
  }

  /** If it fails, it is at a backslash within the string, or else at the end of the body. */
  private boolean readString(RowParts.Text into) {
    if (peek() != '"') {
      at = end;
      return false;
    }
    int start = ++at;
    skipUnescaped();
    into.set(body, start, at - start);
    return peek() == '"' && take('"');
  }

  /** Goes to the next quote or backslash, eight bytes at a time. */
  private void skipUnescaped() {
    int next = at;
    for (int plain = Long.BYTES; plain == Long.BYTES && next < end; next += plain) {
      long word = LittleEndian.getLongOrLess(body, next);
      long found = firstZero(word ^ '"' * EACH_BYTE) | firstZero(word ^ '\\' * EACH_BYTE);
      plain = Long.numberOfTrailingZeros(found) / Byte.SIZE;
    }
    at = Math.min(next, end);
  }

  /** Its lowest bit lies in the first byte that is zero. */
  private static long firstZero(long word) {
    return (word - EACH_BYTE) & ~word & TOP_BITS;
  }

  /** Goes on from a backslash. Python escapes every accent, and PHP every slash. */
  private boolean readEscaped(RowParts.Text text) {
    StringBuilder read = new StringBuilder(new String(body, text.offset, text.length, UTF_8));
    while (peek() == '\\' && read.length() <= Event.MAX_KEY_BYTES) {
      at++;
      int escaped = peek();
      at++;
      if (escaped == 'u') {
        escaped = 0;
        for (int digits = 0; digits < 4; digits++, at++) {
          if (peek() < 0 || !HexFormat.isHexDigit(peek())) {
            return false;
          }
          escaped = escaped << 4 | HexFormat.fromHexDigit(peek());
        }
      } else if (escaped != '"' && escaped != '\\' && escaped != '/') {
        return false;
      }
      int start = at;
      skipUnescaped();
      read.append((char) escaped).append(new String(body, start, at - start, UTF_8));
    }
    text.set(WireWriter.utf8(read.toString()));
    return peek() == '"' && take('"');
  }

  private boolean readNumber(long[] into, int index) {
    boolean negative = peek() == '-';
    int start = negative ? at + 1 : at;
    long value = 0;
    int next = start;
    for (int count = Long.BYTES; count == Long.BYTES && next < end; next += count) {
      long digits = LittleEndian.getLongOrLess(body, next) ^ '0' * EACH_BYTE;
      count =
          Long.numberOfTrailingZeros(((digits + 0x76 * EACH_BYTE) | digits) & TOP_BITS) / Byte.SIZE;
      if (count > 0) {
        value = value * POWERS_OF_TEN[count] + valueOf(digits << (Long.SIZE - Byte.SIZE * count));
      }
    }
    at = Math.min(next, end);
    into[index] = negative ? -value : value;
    return at > start && at - start <= MAX_DIGITS && (body[start] != '0' || at - start == 1);
  }

  /** Of eight digits, one in each byte, with the highest in the lowest byte. */
  private static long valueOf(long digits) {
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (fours * 10_000 + (fours >>> 32)) & 0xFFFFFFFFL;
  }

  /**
   * Steps over the object that comes next, by its quotes and brackets alone. False if none does, or
   * if it has a byte 0, from which Jackson would guess another encoding.
   */
  boolean skipObject() {
    if (!take('{')) {
      return false;
    }
    boolean inString = false;
    for (int depth = 1; depth > 0; at++) {
      int next = peek();
      if (next == 0) {
        return false;
      } else if (next == '"') {
        inString = !inString;
      } else if (inString) {
        at += next == '\\' ? 1 : 0;
      } else {
        depth += next == '{' || next == '[' ? 1 : next == '}' || next == ']' ? -1 : 0;
      }
    }
    return true;
  }
}
