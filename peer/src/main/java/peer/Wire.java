package peer;

import java.nio.ByteBuffer;

/**
 * The event (17 bytes and its id) and the 32-byte result. Both stay as bytes inside Flink. Times are epoch ms.
 */
final class Wire {
  /** END is sent once to each partition, far in the future, to close the last windows. */
  static final byte AUTHORIZATION = 0, SIGNAL = 1, END = 2;
  private static final int ID_AT = 17;
  private static final byte[] PREFIX = {'e', 'v', 't', '_'};
  private static final String ALPHABET = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

  /** The workload's kinds of id, each as long as in Tidemark's format, which packs the first two. */
  enum Ids {
    HEX(8), UUID(16), TEXT(20);

    final int bytes;

    Ids(int bytes) { this.bytes = bytes; }
  }

  /** Different numbers give different ids. */
  static byte[] event(Ids ids, long number, long time, int merchant, int cents, byte kind) {
    ByteBuffer out = ByteBuffer.allocate(ID_AT + ids.bytes).putLong(time).putInt(merchant).putInt(cents).put(kind);
    switch (ids) {
      case HEX -> out.putLong(number);
      case UUID -> out.putLong(number).putLong(hash(number) | Long.MIN_VALUE);
      case TEXT -> {
        putDigits(out.put(PREFIX), number >>> 32);
        putDigits(out, number & 0xFFFFFFFFL);
      }
    }
    return out.array();
  }

  /** Eight letters or digits that hold these 32 bits, and 15 more that follow from them. */
  private static void putDigits(ByteBuffer out, long bits) {
    long rest = hash(bits) >>> 49 << 32 | bits;
    for (int i = 0; i < 8; i++, rest /= 62) out.put((byte) ALPHABET.charAt((int) (rest % 62)));
  }

  /** With idLow, the whole id but for the prefix that all text ids share. The low half is never 0. */
  static long idHigh(byte[] event) { return ByteBuffer.wrap(event).getLong(Math.max(ID_AT, event.length - 16)); }
  static long idLow(byte[] event) {
    return event.length == ID_AT + Ids.HEX.bytes ? 1 : ByteBuffer.wrap(event).getLong(event.length - 8);
  }

  static long time(byte[] event) { return ByteBuffer.wrap(event).getLong(0); }
  static int merchant(byte[] event) { return ByteBuffer.wrap(event).getInt(8); }
  static int cents(byte[] event) { return ByteBuffer.wrap(event).getInt(12); }
  static byte kind(byte[] event) { return event[16]; }

  /** A window is named by its first second. */
  record Result(int merchant, long window, int count, long cents, long pairs) {
    byte[] encode() {
      return ByteBuffer.allocate(32).putInt(merchant).putLong(window).putInt(count)
          .putLong(cents).putLong(pairs).array();
    }

    static Result decode(byte[] bytes) {
      ByteBuffer in = ByteBuffer.wrap(bytes);
      return new Result(in.getInt(), in.getLong(), in.getInt(), in.getLong(), in.getLong());
    }
  }

  static long hash(long x) {
    x = (x + 1) * 0x9E3779B97F4A7C15L;
    x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }
}
