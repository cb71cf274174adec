package io.tidemark.route.stream;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.Frontier;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;
import java.util.List;

/** The sending end of a stream. It numbers its messages, so that the consumer can see any gap. */
public final class StreamSender {

  /** What fills a sender. */
  public interface Producer {
    void credited();

    void closed();
  }

  private final Host host;
  private final int consumerNode;
  private final long stream;

  /** A repeated request may reopen a stream with other contents; this tells the two apart. */
  private final int opening;

  private final long openedAtMicros;
  private StreamCredit credit;
  private long allowedMessages;
  private long creditedAtMicros;
  private long sentAtMicros;
  private long sentBytes;
  private long windowBytes;
  private long number;
  private long waitedMicros;
  private long sourcesMicros;
  private boolean ended;

  StreamSender(
      Host host, int consumerNode, long stream, StreamCredit credit, long allowedMessages) {
    this.host = host;
    this.consumerNode = consumerNode;
    this.stream = stream;
    this.credit = credit;
    windowBytes = credit.bytes();
    this.allowedMessages = allowedMessages;
    this.opening = host.random().nextInt();
    this.openedAtMicros = host.loop().nowMicros();
    this.creditedAtMicros = openedAtMicros;
  }

  /**
   * What is sent from now on has waited so much longer than usual: for this stream, and if it is a
   * relay's, in the latest of its lanes.
   */
  public void noteWaited(long micros, long inSourcesMicros) {
    waitedMicros = micros;
    sourcesMicros = inSourcesMicros;
  }

  /** Sends sections of events, and the mark that holds once they have arrived. */
  public void send(StreamMark mark, Slices sections) {
    sentAtMicros = host.loop().nowMicros();
    WireWriter head =
        StreamMultiplexer.message(StreamMultiplexer.FEED, stream)
            .int32(opening)
            .varint(number++)
            .varint((sentAtMicros - openedAtMicros) / Micros.MILLI)
            .varint(waitedMicros / Micros.MILLI)
            .varint(sourcesMicros / Micros.MILLI);
    mark.writeTo(head);
    sentBytes += sections.sizeBytes();
    if (sections.sizeBytes() > 0 && creditBytes() <= 0) {
      host.counters().add(Counter.FEED_CREDIT_WAITS, 1);
    }
    host.network().send(consumerNode, Slices.of(head).add(sections), sections.sizeBytes());
  }

  /** Guards what is sent in this turn against a lost packet, if finals wait for its mark. */
  public void expediteIfAwaited(Frontier before, StreamMark mark) {
    if (mark.current()
        && FrontierSteps.isExpedited(host.layout(), before.micros(), mark.frontier().micros())) {
      host.network().expedite(consumerNode);
    }
  }

  /** Sends a mark without events, if a message is allowed. The next mark says all that it would. */
  public void offer(StreamMark mark) {
    if (maySendMessage()) {
      send(mark, new Slices());
    }
  }

  /**
   * Without credit, a message still goes now and then, like TCP's window probe. If all those on the
   * way were lost, it shows the consumer the gap.
   */
  public boolean maySendMessage() {
    return number < allowedMessages
        || host.loop().nowMicros() - sentAtMicros >= StreamReceiver.PROBE_PERIOD_MICROS;
  }

  /** Tells the consumer that this node lacks what comes next, so that it asks another. */
  public void end() {
    ended = true;
    host.network().send(consumerNode, StreamMultiplexer.message(StreamMultiplexer.GONE, stream));
  }

  /** Whether the consumer allows another message with events, and the link has room for it. */
  public boolean hasCredit() {
    return creditBytes() > 0
        && maySendMessage()
        && host.network().backlogBytes(consumerNode) < host.busyLinkBytes();
  }

  /** How many more bytes of events the consumer has allowed. */
  public long creditBytes() {
    return credit.bytes() - sentBytes;
  }

  /** How much that was when the consumer last allowed more. */
  public long windowBytes() {
    return windowBytes;
  }

  public StreamCredit credit() {
    return credit;
  }

  /** As {@link StreamCredit#lags}. A consumer that has fallen silent slows nobody. */
  public List<OwnerLag> lags() {
    return host.loop().nowMicros() - creditedAtMicros > Timing.SILENCE_MICROS
        ? List.of()
        : credit.lags();
  }

  public int consumerNode() {
    return consumerNode;
  }

  public long sentAtMicros() {
    return sentAtMicros;
  }

  void announceClosing() {
    host.network().send(consumerNode, StreamMultiplexer.message(StreamMultiplexer.CLOSING, stream));
  }

  void take(StreamCredit newer, long allowedMessages) {
    windowBytes = newer.bytes() > credit.bytes() ? newer.bytes() - sentBytes : windowBytes;
    credit = newer;
    this.allowedMessages = allowedMessages;
    creditedAtMicros = host.loop().nowMicros();
  }

  boolean isAbandoned(long nowMicros) {
    return ended || nowMicros - creditedAtMicros > Timing.GIVE_UP_MICROS;
  }
}
