package io.tidemark.server.runtime;

import io.netty.channel.ChannelHandler;
import io.tidemark.binary.ClusterDirectory;
import io.tidemark.event.EventBatch;
import io.tidemark.event.Field;
import io.tidemark.gateway.BatchReply;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A running gateway, as its binary endpoint sees it. Use it on its loop. */
public interface GatewayContext extends ClientContext {
  /** Empty until a node has given one. */
  Optional<ClusterDirectory> directory();

  /** The node that takes its events, or else one of the nearest. */
  int nearestNode();

  /** {@code meant} are the fields that the positions in those events stand for. */
  void submit(EventBatch events, @Nullable String token, List<Field> meant, BatchReply reply);

  /** A handler that joins its connection to a new one to that node, which gets the bytes first. */
  ChannelHandler tunnelTo(int node, byte[] firstBytes);
}
