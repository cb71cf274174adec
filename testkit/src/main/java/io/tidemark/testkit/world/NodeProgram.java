package io.tidemark.testkit.world;

import io.tidemark.host.Host;
import io.tidemark.host.Network;
import java.io.IOException;

/** What a machine runs at each start: a whole node, or just the part that a test is about. */
public interface NodeProgram {
  interface Receiver extends Network.Receiver {
    /** The connection to that node was reset, as when its process has ended. */
    default void connectionLost(int peer) {}
  }

  /** Called on the host's loop. If it throws, the node has halted. */
  Receiver open(Host host) throws IOException;
}
