package io.tidemark.server.gateway;

import io.tidemark.binary.ClusterDirectory;
import io.tidemark.server.security.Tokens;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * All that a gateway knows of its cluster comes from a node in this form.
 *
 * @param node the number of the one that tells it
 */
public record ClusterNews(int node, ClusterDirectory directory, Tokens tokens) {
  long recency() {
    return ClusterDirectory.recency(directory.history());
  }

  public byte[] encode() {
    return tokens.writeTo(directory.write(new WireWriter().varint(node))).toBytes();
  }

  public static ClusterNews decode(byte[] bytes) {
    var in = new WireReader(bytes);
    var news = new ClusterNews(in.natural(), ClusterDirectory.read(in), Tokens.read(in));
    if (news.node >= news.directory.addresses().size()) {
      throw new MalformedException("A node is not in its own directory.");
    }
    return news;
  }
}
