package io.tidemark.server.http.read;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.server.http.call.Json;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A result as a server-sent event. Streams send the same results at about the same time, so the
 * latest texts are kept for all streams of the process. Any thread may call it.
 */
final class EventTexts {
  /** An entry takes about 1 KiB, and four times that with the longest key. */
  private static final int SLOTS =
      (int) Math.min(1 << 15, Long.highestOneBit(Runtime.getRuntime().maxMemory() >> 18));

  private record Entry(Result result, String computedBy, SerializedString text) {}

  private static final AtomicReferenceArray<Entry> KEPT = new AtomicReferenceArray<>(SLOTS);

  /** A text is kept only when it is needed again, so that a lone stream pays nothing. */
  private static final int[] LAST_HASHES = new int[SLOTS];

  private EventTexts() {}

  static void write(JsonGenerator out, Result result, String computedBy) throws IOException {
    int place = HashCommon.mix(31 * result.key().hashCode() + computedBy.hashCode());
    int slot = place & (SLOTS - 1);
    Entry entry = KEPT.get(slot);
    if (entry == null || !entry.result.equals(result) || !entry.computedBy.equals(computedBy)) {
      int hash = place + Long.hashCode(result.window() + result.completeBeforeMicros());
      if (LAST_HASHES[slot] != hash) {
        LAST_HASHES[slot] = hash;
        render(out, result, computedBy);
        return;
      }
      byte[] text = Json.write(512, alone -> render(alone, result, computedBy));
      entry =
          new Entry(
              result, computedBy, new SerializedString(new String(text, StandardCharsets.UTF_8)));
      // It makes its bytes at the first use, and that must come before other threads see it.
      entry.text.asUnquotedUTF8();
      KEPT.set(slot, entry);
    }
    out.writeRaw(entry.text);
  }

  private static void render(JsonGenerator out, Result result, String computedBy)
      throws IOException {
    if (result.settled() == Stage.FINAL) {
      out.writeRaw("id: " + new ResultEventId(result.window(), result.key()).format() + "\n");
    }
    out.writeRaw("data: ");
    ResultJson.writeLine(out, result, computedBy);
    out.writeRaw('\n');
  }
}
