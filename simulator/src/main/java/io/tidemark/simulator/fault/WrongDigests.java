package io.tidemark.simulator.fault;

import io.tidemark.host.MessageTopic;
import io.tidemark.host.MessageTrailer;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.wire.WireReader;

/**
 * Makes the owners that check snapshots disagree with their sources now and then, so that the
 * receivers have to throw a snapshot away in the middle of any other fault. It is the checker that
 * lies, since a wrong source is rightly believed while there is no checker.
 */
public final class WrongDigests {
  /** The place of {@code SNAPSHOT_DIGEST} among the messages of {@link MessageTopic#ARCHIVE}. */
  private static final int DIGEST = 5;

  private WrongDigests() {}

  /** Falsifies one digest in {@code oneIn}, until the network is healed. */
  public static void start(SimulatedCluster nodes, RandomDraws draws, int oneIn) {
    nodes
        .world()
        .network()
        .drop(
            (from, to, message) -> {
              if (hasDigest(message) && draws.oneIn(oneIn)) {
                message[message.length - MessageTrailer.BYTES - 1] ^= 1;
                nodes.allowances().falsifiedDigest(to);
              }
              return false;
            });
  }

  private static boolean hasDigest(byte[] message) {
    if (message[0] != MessageTopic.ARCHIVE.code() || message[1] != DIGEST) {
      return false;
    }
    WireReader in = new WireReader(message, 2, message.length - 2);
    in.natural();
    in.skip(Long.BYTES);
    return in.bool();
  }
}
