package io.tidemark.server.gateway;

import io.tidemark.binary.ClusterDirectory;
import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Proposal;
import io.tidemark.server.security.Tokens;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * All that a gateway knows of its cluster comes from a node in this form.
 *
 * @param node the number of the one that tells it
 */
public record ClusterNews(int node, ClusterDirectory directory, Tokens tokens) {
  long recency() {
    return ClusterDirectory.recency(directory.history());
  }

  /** The changes that the link's last news or else its greeting had are not written again. */
  public byte[] encode(ChangeHistory.Prefix known) {
    return tokens.writeTo(directory.writeFor(known, new WireWriter().varint(node))).toBytes();
  }

  public static ClusterNews decode(byte[] bytes, List<Proposal> known) {
    var in = new WireReader(bytes);
    var news =
        new ClusterNews(
            in.natural(), ClusterDirectory.read(in, ChangeLists.after(known)), Tokens.read(in));
    if (news.node >= news.directory.addresses().size()) {
      throw new MalformedException("A node is not in its own directory.");
    }
    return news;
  }
}
