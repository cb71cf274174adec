package io.tidemark.server.gateway;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameRoomTest {
  private static final long FRAME_BYTES = 1 << 20;

  private static final class Link implements FrameRoom.Link {
    boolean isResumed;
    boolean isClosed;

    @Override
    public void resumeReading() {
      isResumed = true;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }

  private long nowMicros;
  private final FrameRoom room = new FrameRoom(2 * FRAME_BYTES, () -> nowMicros);
  private final List<Link> links = Stream.generate(Link::new).limit(4).toList();

  @Test
  void framesBeyondTheRoomWaitTheirTurnButShortOnesNever() {
    links.forEach(link -> room.claim(link, FRAME_BYTES));
    links.forEach(link -> room.claim(link, FRAME_BYTES));
    Link brief = new Link();
    room.claim(brief, 1_000);

    assertThat(links).map(room::isWaiting).containsExactly(false, false, true, true);
    assertThat(room.isWaiting(brief)).isFalse();

    room.release(links.get(1));

    assertThat(links).map(link -> link.isResumed).containsExactly(false, false, true, false);
  }

  @Test
  void aFrameThatIsLargerThanTheRoomComesAlone() {
    room.claim(links.get(0), 9 * FRAME_BYTES);

    assertThat(room.isWaiting(links.get(0))).isFalse();
  }

  @Test
  void aStalledGatewayLosesItsLinkOnlyIfAnotherWaits() {
    room.claim(links.get(0), FRAME_BYTES);
    room.claim(links.get(1), FRAME_BYTES);
    nowMicros += 60 * SECOND;
    room.closeStalled();

    assertThat(links).noneMatch(link -> link.isClosed);

    room.claim(links.get(2), FRAME_BYTES);
    room.closeStalled();

    assertThat(links).map(link -> link.isClosed).containsExactly(true, false, false, false);
    assertThat(links.get(2).isResumed).isTrue();
  }
}
