package io.tidemark.server.gateway;

import io.tidemark.binary.ClusterDirectory;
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

  /** The changes that were in the link's last news, {@code told}, are not written again. */
  public byte[] encode(List<Proposal> told) {
    return tokens
        .writeTo(directory.write(new WireWriter().varint(node), ChangeLists.after(told)))
        .toBytes();
  }

  public static ClusterNews decode(byte[] bytes, List<Proposal> told) {
    var in = new WireReader(bytes);
    var news =
        new ClusterNews(
            in.natural(), ClusterDirectory.read(in, ChangeLists.after(told)), Tokens.read(in));
    if (news.node >= news.directory.addresses().size()) {
      throw new MalformedException("A node is not in its own directory.");
    }
    return news;
  }
}
