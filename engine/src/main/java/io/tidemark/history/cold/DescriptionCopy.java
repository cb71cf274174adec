package io.tidemark.history.cold;

import io.tidemark.history.Codec;
import io.tidemark.host.ColdStoreException;
import io.tidemark.wire.Format;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The description under which a manifest was written. It follows the {@link Manifest} in the same
 * object, so the store can't lose the one and keep the other. 0.2.0 reads no further than the
 * manifest, and writes no copy.
 */
record DescriptionCopy(long rank, int contentBytes, ByteBuffer deflated) {
  static byte[] after(byte[] manifest, ColdStore.Description description) {
    byte[] content = description.writeTo(new WireWriter()).toBytes();
    return new WireWriter()
        .raw(manifest)
        .int8(Format.DESCRIPTION_COPY.version())
        .int64(description.rank())
        .varint(content.length)
        .bytes(Codec.DEFLATE.encode(Slices.of(ByteBuffer.wrap(content))).toBytes())
        .toBytes();
  }

  /** Reads what is left after a manifest. */
  static Optional<DescriptionCopy> read(WireReader in) {
    if (in.remaining() == 0) {
      return Optional.empty();
    }
    int version = in.int8();
    if (!Format.DESCRIPTION_COPY.reads(version)) {
      throw new ColdStoreException(
          "A manifest's description has format %d, and this program reads only format %s. Run the release that wrote it."
              .formatted(version, Format.DESCRIPTION_COPY.readableVersions()));
    }
    return Optional.of(new DescriptionCopy(in.int64(), in.natural(), ByteBuffer.wrap(in.bytes())));
  }

  WireReader content() {
    return new WireReader(Codec.DEFLATE.decode(deflated, contentBytes).array());
  }
}
