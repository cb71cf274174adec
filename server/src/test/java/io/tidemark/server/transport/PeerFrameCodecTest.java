package io.tidemark.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerFrameCodecTest {
  private static final List<String> TEXTS = List.of("a", "a longer one", "z".repeat(40));

  @Test
  void messagesSurviveBeingSplitAnywhere() {
    for (int piece = 1; piece <= stream().readableBytes(); piece++) {
      assertThat(read(stream(), piece)).isEqualTo(TEXTS);
    }
  }

  @Test
  void noFlippedBitYieldsAnAlteredMessage() {
    for (int bit = 0; bit < 8 * stream().readableBytes(); bit++) {
      ByteBuf damaged = stream();
      damaged.setByte(bit / 8, damaged.getByte(bit / 8) ^ 1 << bit % 8);
      damaged.writeZero(100);
      assertThatThrownBy(() -> read(damaged, 7)).isInstanceOf(MalformedException.class);
    }
  }

  private static ByteBuf stream() {
    ByteBuf stream = Unpooled.buffer();
    TEXTS.forEach(text -> PeerFrameCodec.write(text.getBytes(StandardCharsets.US_ASCII), stream));
    return stream;
  }

  private static List<String> read(ByteBuf stream, int piece) {
    var frames = new PeerFrameCodec(64);
    List<String> texts = new ArrayList<>();
    while (stream.isReadable() && texts.size() < TEXTS.size()) {
      ByteBuf some = stream.readSlice(Math.min(piece, stream.readableBytes()));
      for (byte[] message; texts.size() < TEXTS.size() && (message = frames.read(some)) != null; ) {
        texts.add(new String(message, StandardCharsets.US_ASCII));
      }
    }
    return texts;
  }
}
