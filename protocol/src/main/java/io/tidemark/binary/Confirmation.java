package io.tidemark.binary;

import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.ChangeLists;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@link Frame#CONFIRM}.
 *
 * @param isSure whether the node has every statement that was answered before it was asked
 * @param newer null if the client knows as much as the node. It has fewer changes than the client
 *     only if an accepted loss has taken the rest back
 */
public record Confirmation(boolean isSure, @Nullable ClusterDirectory newer) {
  /** As {@link ClusterDirectory#writeFor}. */
  public WireWriter writeFor(ChangeHistory.Prefix known, WireWriter out) {
    out.bool(isSure).bool(newer != null);
    return newer == null ? out : newer.writeFor(known, out);
  }

  public static Confirmation read(WireReader in, ChangeLists lists) {
    return new Confirmation(in.bool(), in.bool() ? ClusterDirectory.read(in, lists) : null);
  }
}
