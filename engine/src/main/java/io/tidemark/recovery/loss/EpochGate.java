package io.tidemark.recovery.loss;

import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Network;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The one place that keeps nodes with different records apart. Every message ends with the sender's
 * {@linkplain LossRecords#epoch epoch}. One of another epoch is dropped, and its sender is sent
 * this node's records. The gate also holds back what a frozen node must neither send nor take.
 */
public final class EpochGate implements Network {

  /** These change no lane, feed or archive. */
  private static final Set<MessageTopic> OPEN_WHILE_FROZEN =
      EnumSet.of(
          MessageTopic.LOSS,
          MessageTopic.LOSS_RECORDS,
          MessageTopic.IDENTITY,
          MessageTopic.FOUNDING,
          MessageTopic.CHANGES,
          MessageTopic.GOSSIP,
          MessageTopic.CLOCK,
          MessageTopic.SURVEY,
          MessageTopic.QUERY);

  private final Host host;
  private final LossStore store;
  private final int epoch;
  private final Map<Integer, Long> toldAtMicros = new HashMap<>();

  /** It sends through that host's network. */
  public EpochGate(Host host, LossStore store) {
    this.host = host;
    this.store = store;
    epoch = store.records().epoch();
  }

  @Override
  public void send(int to, Slices message, int payloadBytes) {
    if (!store.isFrozen() || maySendWhileFrozen(MessageTopic.of(message.firstByte()))) {
      host.network().send(to, message, payloadBytes);
    }
  }

  @Override
  public void sendBulk(int to, Slices message, int payloadBytes) {
    if (!store.isFrozen() || maySendWhileFrozen(MessageTopic.of(message.firstByte()))) {
      host.network().sendBulk(to, message, payloadBytes);
    }
  }

  @Override
  public long bulkBacklogBytes(int to) {
    return host.network().bulkBacklogBytes(to);
  }

  /** A folder that was given up must not hand a lost change to a node that has been emptied. */
  private boolean maySendWhileFrozen(MessageTopic topic) {
    return OPEN_WHILE_FROZEN.contains(topic)
        && (topic != MessageTopic.CHANGES || store.missed().isEmpty());
  }

  @Override
  public void expedite(int to) {
    host.network().expedite(to);
  }

  @Override
  public long backlogBytes(int to) {
    return host.network().backlogBytes(to);
  }

  @Override
  public long detourMicros(int to) {
    return host.network().detourMicros(to);
  }

  /** Whether the node may take a message whose sender is in that epoch. */
  public boolean admits(int from, MessageTopic topic, int theirEpoch) {
    if (theirEpoch != epoch) {
      tell(from, new RecordsNotice(store.records(), host.layout().history()));
      return topic == MessageTopic.LOSS_RECORDS;
    }
    if (store.missed().isPresent() && topic != MessageTopic.LOSS_RECORDS) {
      // The sender has missed them too, and may reach no node that has installed them.
      tell(from, store.missed().get());
    }
    return !store.isFrozen() || OPEN_WHILE_FROZEN.contains(topic);
  }

  private void tell(int node, RecordsNotice notice) {
    long nowMicros = host.loop().nowMicros();
    if (node < host.layout().cluster().size()
        && nowMicros - toldAtMicros.getOrDefault(node, Micros.BEGINNING) >= Timing.RETRY_MICROS) {
      toldAtMicros.put(node, nowMicros);
      send(node, notice.toMessage());
    }
  }
}
