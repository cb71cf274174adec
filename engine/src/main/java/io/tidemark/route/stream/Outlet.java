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
  private long creditedAt;
  private long sentAt;
  private long sentBytes;
  private long number;
  private boolean ended;

  Outlet(Host host, int follower, long stream, Credit credit) {
    this.host = host;
    this.follower = follower;
    this.stream = stream;
    this.credit = credit;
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
    if (sections.size() > 0 && !hasCredit()) {
      host.counters().add(Counter.FEED_CREDIT_WAITS, 1);
    }
    host.network().send(follower, message, sections.size());
  }

  public void send(Mark mark) {
    send(mark, new Writer(0));
  }

  /** Tells the follower that this node lacks what comes next, so that it asks another. */
  public void end() {
    ended = true;
    host.network().send(follower, Streams.message(Streams.GONE, stream));
  }

  public boolean hasCredit() {
    return creditBytes() > 0;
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

  void take(Credit newer) {
    credit = newer;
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
