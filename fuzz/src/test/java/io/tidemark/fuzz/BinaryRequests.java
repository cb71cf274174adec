package io.tidemark.fuzz;

import io.tidemark.binary.Frame;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.server.binary.BinaryApi;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** All that a client can send after the binary protocol's four magic bytes. */
final class BinaryRequests implements Target {
  private final ClientPort port = new ClientPort(BinaryApi::install);

  @Override
  public void read(byte[] input) {
    byte[] request = ByteBuffer.allocate(4 + input.length).putInt(Frame.MAGIC).put(input).array();
    if (!port.exchange(request, reply -> {})) {
      throw new AssertionError("The node hung up without leaving time to read why.");
    }
  }

  @Override
  public List<byte[]> seeds() {
    long soon = Samples.WINDOW + 3 * Micros.SECOND;
    List<byte[]> seeds = new ArrayList<>();
    seeds.add(call(Frame.SUBMIT, new Writer().raw(Samples.events(soon))));
    seeds.add(call(Frame.DESCRIBE, new Writer()));
    seeds.add(call(Frame.CANCEL, new Writer()));
    seeds.add(call(Frame.HOLD, new Writer().string("h").int64(soon)));
    seeds.add(call(Frame.LIFT, new Writer().string("h")));
    for (Query query : Samples.queries(new LiveCluster(1).world().layout())) {
      seeds.add(call(Frame.ASK, QueryCodec.write(new Writer().varint(0).varint(1_000), query)));
    }
    return seeds;
  }

  private static byte[] call(Frame type, Writer body) {
    Writer hello = new Writer().varint(Frame.VERSION).optional(null);
    return Samples.frame(
            Samples.frame(new Writer(), Frame.HELLO, Frame.CONNECTION, hello), type, 1, body)
        .toBytes();
  }
}
