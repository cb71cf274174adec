package io.tidemark.server.http.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Receipt;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReceiptJsonTest {
  @Test
  void anUnknownReceiptShowsTheSentThatItGivesBack() {
    List<Receipt> receipts =
        List.of(new Receipt.Unknown("Again.", 42L), new Receipt.Unknown("Again."));

    assertThat(ReceiptJson.array(List.of("a", "b"), receipts, Settings.DEFAULTS))
        .asString(StandardCharsets.UTF_8)
        .isEqualToIgnoringWhitespace(
            """
            [{"id": "a", "status": "unknown", "sent": 42, "detail": "Again."},
             {"id": "b", "status": "unknown", "detail": "Again."}]
            """);
  }
}
