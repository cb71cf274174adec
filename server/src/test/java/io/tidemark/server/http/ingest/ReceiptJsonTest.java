package io.tidemark.server.http.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.BusyKeys;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReceiptJsonTest {
  @Test
  void anUnknownReceiptShowsTheSentThatItGivesBack() {
    Receipt[] receipts = {new Receipt.Unknown("Again.", 42L), new Receipt.Unknown("Again.")};
    EchoedIds ids = new EchoedIds(new byte[0]);
    List.of("a", "b").forEach(id -> ids.add(ReceiptJson.value(id)));

    assertThat(ReceiptJson.array(ids, receipts, Settings.DEFAULTS))
        .asString(StandardCharsets.UTF_8)
        .isEqualToIgnoringWhitespace(
            """
            [{"id": "a", "status": "unknown", "sent": 42, "detail": "Again."},
             {"id": "b", "status": "unknown", "detail": "Again."}]
            """);
  }

  @Test
  void aBusyKeyIsNamedAsText() {
    Receipt[] receipts = {
      new Receipt.Refused(Refusal.OVERLOADED, "Key.", new BusyKeys(3, "é\"}")),
      new Receipt.Refused(Refusal.OVERLOADED, "All.", new BusyKeys(4, null))
    };
    EchoedIds ids = new EchoedIds(new byte[0]);
    List.of("a", "b").forEach(id -> ids.add(ReceiptJson.value(id)));

    assertThat(ReceiptJson.array(ids, receipts, Settings.DEFAULTS))
        .asString(StandardCharsets.UTF_8)
        .isEqualToIgnoringWhitespace(
            """
            [{"id": "a", "status": "refused", "code": "overloaded", "detail": "Key.",
              "busy": {"partition": 3, "key": "é\\"}"}},
             {"id": "b", "status": "refused", "code": "overloaded", "detail": "All.",
              "busy": {"partition": 4}}]
            """);
  }
}
