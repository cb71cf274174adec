package io.tidemark.fuzz;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A change to something that is sound. Inputs that are lists of these get far deeper than raw bytes
 * would, and outlive changes of format.
 *
 * @param subject which file, or which topic
 * @param skip how many of that topic's messages to let through first
 */
record Edit(int subject, int skip, Action action, int offset, byte[] bytes) {
  enum Action {
    OVERWRITE,
    ADD,
    SPLICE,
    CUT,
    REPLACE
  }

  private static final int HEAD_BYTES = 6;
  private static final int LONGEST = 32;
  private static final long[] EDGES = {
    0,
    1,
    -1,
    2,
    127,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    Micros.BEGINNING,
    Micros.NEVER,
    Long.MAX_VALUE,
    Long.MIN_VALUE
  };

  /**
   * The first byte asks for up to 127 more edits, drawn from the input's hash. With those a slow
   * target tries many new things in each run, and one input still gives one history.
   */
  static List<Edit> parse(byte[] input) {
    List<Edit> edits = new ArrayList<>();
    if (input.length == 0) {
      return edits;
    }
    WireReader in = new WireReader(input);
    int drawn = (1 << in.int8() % 8) - 1;
    while (in.remaining() >= HEAD_BYTES) {
      int subject = in.int8();
      int skip = in.int8();
      Action action = Action.values()[in.int8() % Action.values().length];
      int offset = in.int8() | in.int8() << 8;
      int length = Math.min(1 + in.int8() % LONGEST, in.remaining());
      int start = in.skip(length);
      edits.add(
          new Edit(
              subject, skip, action, offset, Arrays.copyOfRange(input, start, start + length)));
    }
    SplittableRandom random = new SplittableRandom(Arrays.hashCode(input));
    Stream.generate(() -> draw(random)).limit(drawn).forEach(edits::add);
    return edits;
  }

  private static Edit draw(SplittableRandom random) {
    long value =
        random.nextBoolean()
            ? EDGES[random.nextInt(EDGES.length)]
            : random.nextLong() >> random.nextInt(64);
    WireWriter bytes = new WireWriter();
    int form = random.nextInt(5);
    switch (form) {
      case 0 -> bytes.varint(value);
      case 1 -> bytes.int64(value);
      case 2 -> bytes.int32((int) value);
      default -> bytes.int8((int) value);
    }
    Action action = form == 0 ? Action.SPLICE : form == 4 ? Action.ADD : Action.OVERWRITE;
    return new Edit(
        random.nextInt(256),
        random.nextInt(1 << random.nextInt(7)),
        action,
        random.nextInt(1 << 16),
        bytes.toBytes());
  }

  /** One input for each subject, which adds 1 to one byte and draws some more edits. */
  static List<byte[]> seeds(int subjects) {
    return IntStream.range(0, subjects)
        .mapToObj(subject -> new byte[] {(byte) subject, (byte) subject, 3, 1, 12, 0, 0, 1})
        .toList();
  }

  byte[] applyTo(byte[] sound) {
    if (action == Action.REPLACE || sound.length == 0) {
      return bytes;
    }
    int at = offset % sound.length;
    if (action == Action.SPLICE) {
      return new WireWriter()
          .raw(sound, 0, at)
          .raw(bytes)
          .raw(sound, at + 1, sound.length - at - 1)
          .toBytes();
    }
    byte[] edited = Arrays.copyOf(sound, action == Action.CUT ? at : sound.length);
    for (int i = 0; i < bytes.length && at + i < edited.length; i++) {
      edited[at + i] = (byte) (bytes[i] + (action == Action.ADD ? sound[at + i] : 0));
    }
    return edited;
  }
}
