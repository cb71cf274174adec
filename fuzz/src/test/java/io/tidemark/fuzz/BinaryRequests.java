package io.tidemark.fuzz;

import io.tidemark.binary.Frame;
import io.tidemark.query.Follow;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.server.binary.BinaryApi;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * All that a client can send after the binary protocol's four magic bytes. An input that starts
 * with {@link #ONE_CALL} is just a frame's content, which gets a hello and the right length.
 */
final class BinaryRequests implements FuzzTarget {
  private static final byte ONE_CALL = -1;

  private final ClientPort port = new ClientPort(BinaryApi::install);

  @Override
  public void read(byte[] input) {
    byte[] stream = input.length > 0 && input[0] == ONE_CALL ? afterHello(input) : input;
    byte[] request = ByteBuffer.allocate(4 + stream.length).putInt(Frame.MAGIC).put(stream).array();
    if (!port.exchange(request, reply -> {})) {
      throw new AssertionError("The node hung up without leaving time to read why.");
    }
  }

  @Override
  public List<byte[]> seeds() {
    long soon = SeedSamples.WINDOW + 3 * Micros.SECOND;
    List<byte[]> seeds = new ArrayList<>();
    seeds.add(call(Frame.SUBMIT, new WireWriter().raw(SeedSamples.events(soon))));
    seeds.add(call(Frame.DESCRIBE, new WireWriter()));
    seeds.add(call(Frame.CONFIRM, new WireWriter().varint(0)));
    seeds.add(call(Frame.CANCEL, new WireWriter()));
    seeds.add(call(Frame.HOLD, new WireWriter().string("h").int64(soon).bool(false)));
    seeds.add(call(Frame.LIST_HOLDS, new WireWriter().string("h")));
    seeds.add(call(Frame.FIND_HOLD, new WireWriter().string("h")));
    seeds.add(call(Frame.READ_CLOCK, new WireWriter()));
    seeds.add(call(Frame.READ_LATEST, new WireWriter()));
    seeds.add(call(Frame.ADVANCE_HOLDS, new WireWriter().varint(0).varint(1).string("h").int64(1)));
    seeds.add(call(Frame.LIFT, new WireWriter().string("h")));
    for (Query query : SeedSamples.queries(new LiveCluster(1).world().layout())) {
      seeds.add(call(Frame.ASK, QueryCodec.write(new WireWriter().varint(0).varint(1_000), query)));
      if (query instanceof Query.Chained chained) {
        seeds.add(call(Frame.FOLLOW, new Follow(0, chained, true).writeTo(new WireWriter())));
      }
    }
    seeds.add(afterHello(seeds.get(0)));
    return seeds;
  }

  private static byte[] call(Frame type, WireWriter body) {
    return new WireWriter()
        .int8(ONE_CALL)
        .int8(type.ordinal())
        .varint(1)
        .raw(body.toBytes())
        .toBytes();
  }

  private static byte[] afterHello(byte[] call) {
    WireWriter hello = new WireWriter().varint(Frame.VERSION).optional(null);
    return SeedSamples.frame(new WireWriter(), Frame.HELLO, Frame.CONNECTION, hello)
        .int32(call.length - 1)
        .raw(call, 1, call.length - 1)
        .toBytes();
  }
}
