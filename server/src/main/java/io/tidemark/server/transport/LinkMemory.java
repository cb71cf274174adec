package io.tidemark.server.transport;

import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MemoryBudget.Use;
import io.tidemark.host.Tuning;
import java.util.HashMap;
import java.util.Map;

/**
 * Charges what waits on all of a node's links to its budget. A link may grow while it holds less
 * than twice what is still free, as the ports of a switch share their buffers. So a peer that has
 * stopped reading never takes it all.
 */
final class LinkMemory {
  /** Heartbeats and small entries must not be lost behind one large answer. */
  private static final int SMALL_MESSAGE_BYTES = 64 << 10;

  private final Map<PeerLink, Long> charged = new HashMap<>();
  private MemoryBudget memory = new MemoryBudget(Long.MAX_VALUE, Long.MAX_VALUE, Tuning.USUAL);
  private MemoryBudget.Account account = memory.open(Use.LINKS);

  void chargeTo(MemoryBudget newer) {
    long bytes = account.bytes();
    account.close();
    memory = newer;
    account = newer.open(Use.LINKS);
    account.set(bytes);
  }

  boolean hasRoom(PeerLink link, int messageBytes) {
    long backlogBytes = link.backlogBytes();
    if (backlogBytes <= SMALL_MESSAGE_BYTES) {
      return true;
    }
    charge(link);
    return backlogBytes < 2 * memory.roomBytes(Use.LINKS)
        || (messageBytes <= SMALL_MESSAGE_BYTES
            && backlogBytes < memory.ceilingBytes(Use.LINKS)
            && memory.heldBytes(Use.LINKS) < 2 * memory.ceilingBytes(Use.LINKS));
  }

  /** Bulk leaves half of the room to live messages. Each link may have one message of any size. */
  boolean hasRoomForBulk(PeerLink link, long allBulkBytes) {
    long backlogBytes = link.bulkBacklogBytes();
    long ceilingBytes = memory.ceilingBytes(Use.LINKS);
    return backlogBytes == 0
        || (backlogBytes < ceilingBytes / 4 && allBulkBytes < ceilingBytes / 2);
  }

  /** Whether so much may be kept for copies, which must leave most of the room to messages. */
  boolean canSpare(int bytes) {
    return memory.heldBytes(Use.LINKS) + bytes < memory.roomBytes(Use.LINKS) / 3;
  }

  void charge(PeerLink link) {
    long bytes = link.heldBytes();
    Long before = bytes == 0 ? charged.remove(link) : charged.put(link, bytes);
    if (bytes != 0 || before != null) {
      account.add(bytes - (before == null ? 0 : before));
    }
  }

  /** A socket does not tell when it has sent its backlog, so this is called now and then. */
  void refresh() {
    for (PeerLink link : charged.keySet().toArray(new PeerLink[0])) {
      charge(link);
    }
  }
}
