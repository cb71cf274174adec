package io.tidemark.server.gateway;

import io.tidemark.server.binary.ClientFields;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway tells its node of whoever wrote a batch. The node judges both: the gateway may not
 * yet know that a token has gone, or that another field has taken the place of a lost one.
 */
record Producer(@Nullable String token, ClientFields fields) {
  byte[] encode() {
    return new WireWriter()
        .bytes(WireWriter.utf8(token == null ? "" : token))
        .list(fields.meant(), (out, field) -> field.writeTo(out))
        .toBytes();
  }

  static Producer decode(byte[] credential) {
    var in = new WireReader(credential);
    String token = new String(in.bytes(), StandardCharsets.UTF_8);
    return new Producer(token.isEmpty() ? null : token, ClientFields.read(in));
  }
}
