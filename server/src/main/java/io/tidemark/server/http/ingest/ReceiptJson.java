package io.tidemark.server.http.ingest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Receipt;
import io.tidemark.server.http.call.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receipts in the contract's JSON. */
public final class ReceiptJson {
  private static final SerializedString HEAD = new SerializedString("{\"id\":");
  private static final int USUAL_BYTES = 176;

  private ReceiptJson() {}

  /**
   * Most of a batch shares one receipt, whose text is made once. Under overload that is a refusal,
   * which must cost far less than the work that it sheds.
   */
  static byte[] array(List<String> ids, List<Receipt> receipts, Settings settings) {
    return Json.write(ids.size() * USUAL_BYTES, out -> writeArray(out, ids, receipts, settings));
  }

  private static void writeArray(
      JsonGenerator out, List<String> ids, List<Receipt> receipts, Settings settings)
      throws IOException {
    Receipt shared = null;
    SerializedString tail = null;
    out.writeRaw('[');
    for (int i = 0; i < ids.size(); i++) {
      if (i > 0) {
        out.writeRaw(',');
      }
      Receipt receipt = receipts.get(i);
      if (receipt != shared && i > 0 && receipt == receipts.get(i - 1)) {
        shared = receipt;
        tail = tail(receipt, settings);
      }
      if (receipt == shared) {
        out.writeRaw(HEAD);
        out.writeString(ids.get(i));
        out.writeRaw(tail);
      } else {
        write(out, ids.get(i), receipt, settings);
      }
    }
    out.writeRaw("]\n");
  }

  /** All that follows the id. */
  private static SerializedString tail(Receipt receipt, Settings settings) {
    byte[] whole = Json.write(256, out -> write(out, null, receipt, settings));
    int start = HEAD.charLength() + "null".length();
    return new SerializedString(
        new String(whole, start, whole.length - start, StandardCharsets.UTF_8));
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
    } else if (receipt instanceof Receipt.Refused refused) {
      out.writeStringField("status", "refused");
      out.writeStringField("code", refused.refusal().code());
      out.writeStringField("detail", refused.detail());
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
}
