package io.tidemark.server.http.ingest;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Receipt;
import java.io.IOException;

/** Receipts in the contract's JSON. */
public final class ReceiptJson {
  private ReceiptJson() {}

  /** {@code id} is null for an event that had none. */
  public static void write(JsonGenerator out, String id, Receipt receipt, Settings settings)
      throws IOException {
    out.writeStartObject();
    out.writeStringField("id", id);
    if (receipt instanceof Receipt.Saved saved) {
      out.writeStringField("status", "saved");
      out.writeNumberField("earliest", saved.stamp().earliest());
      out.writeNumberField("latest", saved.stamp().latest());
      out.writeNumberField("window", saved.stamp().window(settings.window()));
    } else if (receipt instanceof Receipt.Refused refused) {
      out.writeStringField("status", "refused");
      out.writeStringField("code", refused.refusal().code());
      out.writeStringField("detail", refused.detail());
    } else {
      out.writeStringField("status", "unknown");
      out.writeStringField("detail", ((Receipt.Unknown) receipt).detail());
    }
    out.writeEndObject();
  }
}
