package io.tidemark.server.http.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.cluster.Settings;
import io.tidemark.event.BusyKeys;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.server.http.call.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Receipts in the contract's JSON. */
public final class ReceiptJson {
  private static final String HEAD = "{\"id\":";
  private static final byte[] OPENING = ("[" + HEAD).getBytes(UTF_8);
  private static final byte[] NULL = "null".getBytes(UTF_8);

  private ReceiptJson() {}

  /** An id as a JSON value. */
  static byte[] value(@Nullable String id) {
    if (id == null) {
      return NULL;
    }
    return Event.isName(id) && id.indexOf('"') < 0 && id.indexOf('\\') < 0
        ? ('"' + id + '"').getBytes(UTF_8)
        : Json.write(2 * id.length(), out -> out.writeString(id));
  }

  /**
   * Most of a batch shares one receipt, whose text is made once. Under overload that is a refusal,
   * which must cost far less than the work that it sheds.
   */
  static byte[] array(EchoedIds ids, Receipt[] receipts, Settings settings) {
    byte[][] tails = tails(receipts, settings);
    if (tails.length == 0) {
      return "[]\n".getBytes(UTF_8);
    }
    int size = ids.sizeBytes() + OPENING.length;
    for (byte[] tail : tails) {
      size += tail.length;
    }
    byte[] out = Arrays.copyOf(OPENING, size);
    for (int i = 0, at = OPENING.length; i < tails.length; at += tails[i++].length) {
      at = ids.copy(i, out, at);
      System.arraycopy(tails[i], 0, out, at, tails[i].length);
    }
    return out;
  }

  /** Of each receipt, all from its id to the next one, or to the end of the reply. */
  private static byte[][] tails(Receipt[] receipts, Settings settings) {
    byte[][] tails = new byte[receipts.length][];
    ByteArrayOutputStream text = new ByteArrayOutputStream(256);
    try (JsonGenerator out = Json.FACTORY.createGenerator(text).setRootValueSeparator(null)) {
      for (int i = 0; i < receipts.length; i++) {
        boolean isLast = i == receipts.length - 1;
        if (i > 0 && !isLast && Objects.equals(receipts[i], receipts[i - 1])) {
          tails[i] = tails[i - 1];
        } else {
          text.reset();
          write(out, null, receipts[i], settings);
          out.writeRaw(isLast ? "]\n" : "," + HEAD);
          out.flush();
          tails[i] =
              Arrays.copyOfRange(text.toByteArray(), HEAD.length() + NULL.length, text.size());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tails;
  }

  /** {@code id} is null for an event that had none. */
  public static void write(
      JsonGenerator out, @Nullable String id, Receipt receipt, Settings settings)
      throws IOException {
    out.writeStartObject();
    out.writeStringField("id", id);
    if (receipt instanceof Receipt.Saved saved) {
      out.writeStringField("status", "saved");
      out.writeNumberField("earliest", saved.stamp().earliest());
      out.writeNumberField("latest", saved.stamp().latest());
      out.writeNumberField("window", saved.stamp().window(settings.windowMicros()));
      out.writeStringField("identity", HexFormat.of().toHexDigits(saved.identity()));
    } else if (receipt instanceof Receipt.Refused refused) {
      out.writeStringField("status", "refused");
      out.writeStringField("code", refused.refusal().code());
      out.writeStringField("detail", refused.detail());
      if (refused.busy() != null) {
        writeBusyKeys(out, refused.busy());
      }
    } else {
      var unknown = (Receipt.Unknown) receipt;
      out.writeStringField("status", "unknown");
      if (unknown.sent() != null) {
        out.writeNumberField("sent", unknown.sent());
      }
      out.writeStringField("detail", unknown.detail());
    }
    out.writeEndObject();
  }

  private static void writeBusyKeys(JsonGenerator out, BusyKeys busy) throws IOException {
    out.writeObjectFieldStart("busy");
    out.writeNumberField("partition", busy.partition());
    if (busy.key() != null) {
      out.writeStringField("key", busy.key());
    }
    out.writeEndObject();
  }
}
