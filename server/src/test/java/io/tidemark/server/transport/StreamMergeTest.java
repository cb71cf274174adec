package io.tidemark.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StreamMergeTest {
  private final ByteArrayOutputStream merged = new ByteArrayOutputStream();
  private final StreamMerge merge =
      new StreamMerge(bytes -> merged.writeBytes(ByteBufUtil.getBytes(bytes)));

  @Test
  void aCopyWaitsForAllThatComesBeforeIt() {
    merge.takeOriginal(text("ab"));
    assertThat(merge.takeCopy(4, text("ef"))).isFalse();
    assertThat(merge.takeCopy(7, text("h"))).isFalse();
    assertThat(merged).hasToString("ab");

    assertThat(merge.takeCopy(1, text("bcd"))).isTrue();
    assertThat(merged).hasToString("abcdef");

    merge.takeOriginal(text("cdefg"));
    assertThat(merged).hasToString("abcdefgh");
    assertThat(merge.heldBytes()).isZero();
  }

  @Test
  void copiesFromAGrowingRingGiveEachByteOnceHoweverTheyOverlap() {
    var random = new Random(1);
    byte[] stream = new byte[300_000];
    random.nextBytes(stream);
    var recent = new RecentBytes(0);
    int firstArrivals = 0;
    for (int arrived = 0; arrived < stream.length; ) {
      int written = (int) recent.end();
      recent.growTo(written / 50);
      int more = Math.min(random.nextInt(600), stream.length - written);
      recent.append(Unpooled.wrappedBuffer(stream, written, more));

      long from = random.nextLong(recent.start(), recent.end() + 1);
      ByteBuf copy = Unpooled.buffer();
      recent.copy(from, random.nextInt((int) (recent.end() - from) + 1), copy);
      firstArrivals += merge.takeCopy(from, copy) ? 1 : 0;

      int count = random.nextInt((int) recent.end() - arrived + 1);
      merge.takeOriginal(Unpooled.wrappedBuffer(stream, arrived, count));
      arrived += count;
    }
    assertThat(merged.toByteArray()).isEqualTo(stream);
    assertThat(firstArrivals).isGreaterThan(50);
  }

  @Test
  void copiesBehindAGapTakeBoundedMemory() {
    for (int i = 0; i < 100_000; i++) {
      merge.takeCopy(1 + i, text("x"));
    }
    assertThat(merge.heldBytes()).isBetween(1L, (long) Spares.MAX_COPIED_BYTES);
    assertThat(merged.size()).isZero();
  }

  private static ByteBuf text(String text) {
    return Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.US_ASCII));
  }
}
