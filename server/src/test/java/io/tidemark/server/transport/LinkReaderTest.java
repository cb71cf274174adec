package io.tidemark.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinkReaderTest {
  private final List<Integer> live = new ArrayList<>();
  private final List<Integer> bulk = new ArrayList<>();
  private final PeerSocket channel =
      new PeerSocket(new EmbeddedChannel(), ByteBuf::release, () -> {});
  private LinkReader reader = newReader();

  private LinkReader newReader() {
    return new LinkReader(message -> live.add((int) message[0]), one -> bulk.add((int) one[0]));
  }

  @Test
  void messagesKeepTheirOrderThroughSwitchesWhicheverConnectionIsAhead() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new SplittableRandom(seed);
      live.clear();
      reader = newReader();
      List<Queue<Runnable>> connections = sendHundredMessages(random);
      while (connections.stream().anyMatch(one -> !one.isEmpty())) {
        Queue<Runnable> ahead = connections.get(random.nextInt(connections.size()));
        for (int left = random.nextInt(60); left > 0 && !ahead.isEmpty(); left--) {
          ahead.remove().run();
        }
      }

      assertThat(live).as("seed " + seed).isEqualTo(IntStream.range(0, 100).boxed().toList());
      assertThat(reader.heldBytes()).isZero();
    }
  }

  /** The first connection is the main one. */
  private List<Queue<Runnable>> sendHundredMessages(SplittableRandom random) {
    List<Queue<Runnable>> connections =
        Stream.<Queue<Runnable>>generate(ArrayDeque::new).limit(3).toList();
    boolean wide = false;
    long offset = 0;
    for (int number = 0; number < 100; ) {
      boolean switches = random.nextInt(5) == 0;
      byte[] frame = {switches ? WideLink.SWITCH : (byte) number++};
      if (wide) {
        for (ByteBuf bytes = framed(frame); bytes.isReadable(); ) {
          int sizeBytes = 1 + random.nextInt(bytes.readableBytes());
          var piece = new Piece(Piece.LIVE, offset, bytes.readSlice(sizeBytes));
          offset += sizeBytes;
          connections.get(random.nextInt(3)).add(() -> reader.takePiece(piece, channel));
        }
      } else {
        connections.get(0).add(() -> reader.takePlain(frame));
      }
      wide ^= switches;
    }
    return connections;
  }

  @Test
  void aNewStreamOfBulkEndsTheOldOne() {
    reader.takePiece(new Piece(1, 0, framed(new byte[] {1}).slice(0, 4)), channel);
    reader.takePiece(new Piece(2, 0, framed(new byte[] {2})), channel);
    reader.takePiece(new Piece(1, 4, framed(new byte[] {1}).skipBytes(4)), channel);

    assertThat(bulk).containsExactly(2);
  }

  @Test
  void aConnectionThatRunsFarAheadRestsUntilTheGapIsFilled() {
    ByteBuf first = framed(new byte[] {1});
    long offset = first.readableBytes();
    while (!channel.isPaused()) {
      assertThat(reader.heldBytes()).isLessThan(32 << 20);
      ByteBuf frame = framed(new byte[100_000]);
      offset += frame.readableBytes();
      reader.takePiece(new Piece(1, offset - frame.readableBytes(), frame), channel);
    }
    assertThat(List.of(reader.age(), reader.age())).containsExactly(1, 2);

    reader.takePiece(
        new Piece(1, 0, first), new PeerSocket(new EmbeddedChannel(), ByteBuf::release, () -> {}));
    assertThat(channel.isPaused()).isFalse();
    assertThat(reader.heldBytes()).isZero();
    assertThat(reader.age()).isZero();
  }

  @Test
  void aRepeatedPieceIsMalformed() {
    reader.takePiece(new Piece(1, 0, framed(new byte[] {1})), channel);

    assertThatThrownBy(() -> reader.takePiece(new Piece(1, 0, framed(new byte[] {1})), channel))
        .isInstanceOf(MalformedException.class);
  }

  private static ByteBuf framed(byte[] message) {
    ByteBuf frame = Unpooled.buffer();
    PeerFrameCodec.write(message, frame);
    return frame;
  }
}
