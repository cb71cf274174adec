package io.tidemark.route.stream;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.util.Arrays;

/** The sending end of a stream. It numbers its messages, so that the follower can see any gap. */
public final class Outlet {
  /** A follower that has been silent for this long is gone, and not just behind a backlog. */
  private static final long LIFE = 10 * Micros.SECOND;

  /** What fills an outlet. */
  public interface Filler {
    void credited();

    void closed();
  }

  private final Host host;
  private final int follower;
  private final long stream;

  /** A repeated request may reopen a stream with other contents; this tells the two apart. */
  private final int opening;

  private final long openedAt;
  private Filler filler;
  private Credit credit;
  private long allowedMessages;
  private long creditedAt;
  private long sentAt;
  private long sentBytes;
  private long number;
  private boolean ended;

  Outlet(Host host, int follower, long stream, Credit credit, long allowedMessages) {
    this.host = host;
    this.follower = follower;
    this.stream = stream;
    this.credit = credit;
    this.allowedMessages = allowedMessages;
    this.opening = host.random().nextInt();
    this.openedAt = host.loop().now();
    this.creditedAt = openedAt;
  }

  /** Sends sections of events, and the mark that holds once they have arrived. */
  public void send(Mark mark, Writer sections) {
    sentAt = host.loop().now();
    Writer head =
        Streams.message(Streams.FEED, stream)
            .int32(opening)
            .varint(number++)
            .varint((sentAt - openedAt) / Micros.MILLI);
    mark.writeTo(head);
    byte[] message = Arrays.copyOf(head.array(), head.size() + sections.size());
    System.arraycopy(sections.array(), 0, message, head.size(), sections.size());
    sentBytes += sections.size();
    if (sections.size() > 0 && creditBytes() <= 0) {
      host.counters().add(Counter.FEED_CREDIT_WAITS, 1);
    }
    host.network().send(follower, message, sections.size());
  }

  /** Sends a mark without events, if a message is allowed. The next mark says all that it would. */
  public void offer(Mark mark) {
    if (maySendMessage()) {
      send(mark, new Writer(0));
    }
  }

  /**
   * Without credit, a message still goes now and then, like TCP's window probe. If all those on the
   * way were lost, it shows the follower the gap.
   */
  public boolean maySendMessage() {
    return number < allowedMessages || host.loop().now() - sentAt >= Inlet.PROBE_PERIOD;
  }

  /** Tells the follower that this node lacks what comes next, so that it asks another. */
  public void end() {
    ended = true;
    host.network().send(follower, Streams.message(Streams.GONE, stream));
  }

  /** Whether the follower allows another message with events. */
  public boolean hasCredit() {
    return creditBytes() > 0 && maySendMessage();
  }

  /** How many more bytes of events the follower has allowed. */
  public long creditBytes() {
    return credit.bytes() - sentBytes;
  }

  public Credit credit() {
    return credit;
  }

  public int follower() {
    return follower;
  }

  public long sentAt() {
    return sentAt;
  }

  void announceClosing() {
    host.network().send(follower, Streams.message(Streams.CLOSING, stream));
  }

  void fillBy(Filler filler) {
    this.filler = filler;
  }

  void take(Credit newer, long allowedMessages) {
    credit = newer;
    this.allowedMessages = allowedMessages;
    creditedAt = host.loop().now();
    filler.credited();
  }

  boolean isAbandoned(long now) {
    return ended || now - creditedAt > LIFE;
  }

  void close() {
    filler.closed();
  }
}
