package io.tidemark.history;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Slices;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** How a block's content is stored. The order is part of the format. */
public enum Codec {
  NONE,
  DEFLATE;

  public Slices encode(Slices content) {
    return this == NONE
        ? content
        : Slices.of(read(new DeflaterInputStream(open(content.toBuffer())), Integer.MAX_VALUE));
  }

  public ByteBuffer decode(ByteBuffer stored, int contentBytes) {
    ByteBuffer content =
        this == NONE ? stored : read(new InflaterInputStream(open(stored)), contentBytes);
    if (content.remaining() != contentBytes) {
      throw new MalformedException("A block's content does not have the stated length.");
    }
    return content;
  }

  private static InputStream open(ByteBuffer bytes) {
    return new ByteArrayInputStream(bytes.array(), bytes.arrayOffset(), bytes.remaining());
  }

  private static ByteBuffer read(InputStream stream, int maxBytes) {
    try (stream) {
      return ByteBuffer.wrap(stream.readNBytes(maxBytes));
    } catch (IOException e) {
      throw new MalformedException("A block can't be decompressed: " + e.getMessage());
    }
  }
}
