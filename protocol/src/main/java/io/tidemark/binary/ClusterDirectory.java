package io.tidemark.binary;

import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.ClusterCodec;
import io.tidemark.cluster.CopyRate;
import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Map;

/**
 * What a node tells a client of its cluster.
 *
 * @param history the changes to the members since it was founded
 * @param addresses where clients reach each node, removed ones too, by number
 */
public record ClusterDirectory(Cluster founding, List<Proposal> history, List<String> addresses) {
  public Layout layout() {
    return new Layout(founding).upTo(history);
  }

  /** It rises with each change, even with one that follows the accepted loss of several. */
  public static long recency(List<Proposal> history) {
    return history.isEmpty()
        ? 0
        : Math.max(0, history.get(history.size() - 1).timeMicros()) + history.size();
  }

  /** For a client that may not read. It gives the same members and fields. */
  public ClusterDirectory withoutViews() {
    return new ClusterDirectory(
        founding,
        history.stream()
            .map(
                one ->
                    one.change() instanceof MemberChange.Define define
                        ? new Proposal(one.timeMicros(), one.id(), define.withoutViews())
                        : one)
            .toList(),
        addresses);
  }

  public WireWriter write(WireWriter out) {
    return write(out, new ChangeLists());
  }

  /** A request for the directory may end with the changes that its client has. */
  public static ChangeHistory.Prefix knownTo(WireReader restOfRequest) {
    return restOfRequest.remaining() == 0
        ? ChangeHistory.Prefix.NONE
        : ChangeHistory.Prefix.read(restOfRequest);
  }

  /** For a client that has those changes. If they are this cluster's, they are not written. */
  public WireWriter writeFor(ChangeHistory.Prefix known, WireWriter out) {
    return write(out, ChangeLists.after(ChangeHistory.of(history), known));
  }

  public WireWriter write(WireWriter out, ChangeLists lists) {
    Map<String, String> settings = founding.settings().toMap();
    // Clients of 0.3.0 and before take only a number there. Newer ones read its absence as auto.
    settings.remove("copy_mb_per_s", CopyRate.AUTO.text());
    return lists
        .write(ClusterCodec.write(out, founding, settings), history)
        .list(addresses, WireWriter::string);
  }

  public static ClusterDirectory read(WireReader in) {
    return read(in, new ChangeLists());
  }

  public static ClusterDirectory read(WireReader in, ChangeLists lists) {
    var directory =
        new ClusterDirectory(ClusterCodec.read(in), lists.read(in), in.list(WireReader::string));
    int joined =
        directory.history.stream()
            .mapToInt(
                one -> one.change() instanceof MemberChange.Join join ? join.nodes().size() : 0)
            .sum();
    if (directory.addresses.size() != directory.founding.size() + joined) {
      throw new MalformedException("The directory needs one address for each node.");
    }
    return directory;
  }

  /** Differs between any two clusters, even if only their ids do. */
  public static long fingerprint(String clusterId, Cluster founding) {
    WireWriter out =
        ClusterCodec.write(
            new WireWriter().string(clusterId), founding, founding.settings().binding());
    return KeyHash.hash(out.array(), 0, out.size());
  }
}
