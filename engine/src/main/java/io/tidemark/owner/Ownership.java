package io.tidemark.owner;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import java.util.stream.IntStream;

/**
 * This node's part in one partition, from when the partition is placed here until others have taken
 * it over.
 *
 * <pre>
 * NONE --> WAITING --> COMPUTING --> HANDING_OVER --> LINGERING --> NONE
 * </pre>
 *
 * The last two go back to {@code COMPUTING} if the partition is placed here again.
 */
final class Ownership {
  private static final long LINGER_MICROS = Timing.FAILOVER_MICROS + Timing.REFRESH_MICROS;

  private enum State {
    /** Other nodes compute it. */
    NONE,
    /** This node should stand in for an owner, but may not take on such work yet. */
    WAITING,
    /** It is placed here, and has a shard here. */
    COMPUTING,
    /** It is placed on other nodes, and not all of them have caught up. */
    HANDING_OVER,
    /** They have. The shard stays a little longer, while its readers move. */
    LINGERING
  }

  private final Host host;
  private final OtherOwners others;
  private final int partition;
  private State state = State.NONE;
  private long lingersUntilMicros;

  Ownership(Host host, OtherOwners others, int partition) {
    this.host = host;
    this.others = others;
    this.partition = partition;
  }

  /** Whether the layout makes this node an owner, and not only a stand-in. */
  boolean isOwner() {
    return IntStream.of(host.layout().owners(partition)).anyMatch(node -> node == host.self());
  }

  /** Whether this node should compute the partition now, as an owner or as a stand-in. */
  boolean isPlacedHere() {
    return state == State.WAITING || state == State.COMPUTING;
  }

  /** Follows a change of the placement, and says whether a shard must be started. */
  boolean place(boolean mayStandIn) {
    boolean hasShard = state != State.NONE && state != State.WAITING;
    if (IntStream.of(others.placed(partition)).anyMatch(node -> node == host.self())) {
      state = hasShard || isOwner() || mayStandIn ? State.COMPUTING : State.WAITING;
    } else if (isPlacedHere()) {
      state = hasShard ? State.HANDING_OVER : State.NONE;
    }
    return !hasShard && state == State.COMPUTING;
  }

  /** Follows the other nodes' progress, and says whether the shard in that group must stop. */
  boolean handOver(PartitionGroup group) {
    long now = host.loop().nowMicros();
    if (state == State.COMPUTING) {
      return false;
    } else if (!group.caughtUp() && others.anyCaughtUp(partition)) {
      // Nobody reads from it yet, and its catch-up would compete with that of the returning owner.
      state = State.NONE;
    } else if (!others.haveTakenOver(partition, group.frontier().micros())) {
      state = State.HANDING_OVER;
    } else if (state == State.HANDING_OVER) {
      state = State.LINGERING;
      lingersUntilMicros = now + host.layout().settings().paced(LINGER_MICROS);
    } else if (now >= lingersUntilMicros) {
      state = State.NONE;
    }
    return state == State.NONE;
  }
}
