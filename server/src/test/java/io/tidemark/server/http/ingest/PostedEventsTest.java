package io.tidemark.server.http.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A run becomes one entry of a lane, so a large body must be cut into several. */
class PostedEventsTest {
  private static final int EVENTS = 8_000;

  @Test
  void wideEventsComeInRunsOfUnderAMegabyteAndEachGetsItsOwnReceipt() throws IOException {
    byte[] body =
        IntStream.range(0, EVENTS)
            .mapToObj(i -> isBroken(i) ? "7" : wideEvent(i))
            .collect(Collectors.joining(",", "[", "]"))
            .getBytes(StandardCharsets.UTF_8);
    PostedEvents posted =
        new PostedEvents(body, body.length, Settings.DEFAULTS, Schema.EMPTY, bytes -> {}).read();

    assertThat(posted.runs()).allSatisfy(run -> assertThat(run.array().length).isLessThan(1 << 20));
    List<Receipts> receipts = new ArrayList<>();
    posted.runs().forEach(run -> receipts.add(refuseByAmount(run)));
    JsonNode reply = new ObjectMapper().readTree(posted.reply(receipts).body());
    for (int i = 0; i < EVENTS; i++) {
      if (isBroken(i)) {
        assertThat(reply.get(i).toString()).contains("malformed");
      } else {
        assertThat(reply.get(i).toString()).contains("\"e" + i + "\"", "\"amount " + i + "\"");
      }
    }
  }

  private static boolean isBroken(int position) {
    return position % 999 == 0;
  }

  private static String wideEvent(int i) {
    String text = "x".repeat(250);
    return "{\"id\":\"e%d\",\"key\":\"%s\",\"device\":\"%s\",\"kind\":\"authorization\",\"amount\":%d,\"sent\":1799070000000000}"
        .formatted(i, text, text, i);
  }

  private static Receipts refuseByAmount(EventWriter run) {
    Map<Integer, Receipt> each = new HashMap<>();
    for (EventCursor event = run.batch().cursor(); event.next(); ) {
      each.put(each.size(), new Receipt.Refused(Refusal.OVERLOADED, "amount " + event.amount()));
    }
    return new Receipts(new Receipt.Unknown("no event has this receipt"), each);
  }
}
