package io.tidemark.server.http.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.NameValidator;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.limits.Resource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The body of {@code POST /v1/events}, turned into runs for the engine. Elements that are not even
 * shaped like events are refused here, each by itself.
 */
final class PostedEvents {
  static final int MAX_EVENTS = 500_000;

  /** A huge batch goes to the engine in runs, so that it never holds up the node's loop. */
  private static final int RUN_EVENTS = 16_384;

  /**
   * What an element takes in memory, with its receipt. It may be as little as two bytes of body.
   */
  private static final int EVENT_BYTES = 256;

  private static final int READ_DEPTH = 100;

  private static final int CHARGED_AT_ONCE_BYTES = 64 << 10;

  /** A receipt repeats even an id that is too long, but not one that would make the reply huge. */
  private static final int MAX_ECHOED_ID_LENGTH = 4 * Event.MAX_NAME_LENGTH;

  private final Settings settings;
  private final Lease lease;
  private final List<String> ids = new ArrayList<>();
  private final Map<Integer, Receipt> malformed = new HashMap<>();
  private final List<EventWriter> runs = new ArrayList<>();
  private int unchargedBytes;

  private PostedEvents(Settings settings, Lease lease) {
    this.lease = lease;
    this.settings = settings;
  }

  static PostedEvents parse(byte[] body, int length, Settings settings, Lease lease) {
    try {
      try {
        return read(body, length, settings, lease);
      } catch (StreamConstraintsException tooDeep) {
        blankOutDeepValues(body, length);
        return read(body, length, settings, lease);
      }
    } catch (IOException e) {
      throw Json.broken(e);
    }
  }

  /**
   * Each level of nesting takes the parser memory, so it has a limit. An element with any is
   * refused in any case, and what is deep inside it need not be read.
   */
  private static void blankOutDeepValues(byte[] body, int length) {
    if (body[0] == 0 || body[1] == 0 || body[2] == 0 || body[3] == 0) {
      // It is not UTF-8.
      return;
    }
    int depth = 0;
    boolean inString = false;
    boolean escaped = false;
    for (int i = 0; i < length; i++) {
      byte next = body[i];
      depth -= !inString && (next == ']' || next == '}') ? 1 : 0;
      body[i] = depth >= READ_DEPTH ? (byte) ' ' : next;
      depth += !inString && (next == '[' || next == '{') ? 1 : 0;
      inString ^= next == '"' && !escaped;
      escaped = inString && next == '\\' && !escaped;
    }
  }

  private static PostedEvents read(byte[] body, int length, Settings settings, Lease lease)
      throws IOException {
    PostedEvents batch = new PostedEvents(settings, lease);
    try (JsonParser in = Json.FACTORY.createParser(body, 0, length)) {
      if (in.nextToken() != JsonToken.START_ARRAY) {
        throw Problem.malformed(
            null, "The body must be a JSON array of events. Put even a single one in [ ].");
      }
      while (in.nextToken() != JsonToken.END_ARRAY) {
        batch.add(EventFields.read(in, settings), length);
      }
      if (in.nextToken() != null) {
        throw Problem.malformed(null, "The body goes on after its array. Nothing was saved.");
      }
    }
    return batch;
  }

  private void add(EventFields fields, int bodyLength) {
    if (ids.size() == MAX_EVENTS) {
      throw Problem.tooLarge(
          "The array has over " + MAX_EVENTS + " events. Nothing was saved: send less at a time.");
    }
    String fault = fields.fault();
    if (fault != null) {
      malformed.put(ids.size(), new Receipt.Refused(Refusal.MALFORMED, fault));
    } else {
      if (runs.isEmpty() || runs.get(runs.size() - 1).count() == RUN_EVENTS) {
        runs.add(new EventWriter(Math.min(bodyLength / 2, 32 * RUN_EVENTS)));
      }
      runs.get(runs.size() - 1).add(fields.toEvent());
    }
    String id = fields.id();
    ids.add(id == null || id.length() <= MAX_ECHOED_ID_LENGTH ? id : NameValidator.shortened(id));
    unchargedBytes += fault == null ? EVENT_BYTES : EVENT_BYTES + 2 * fault.length();
    if (unchargedBytes >= CHARGED_AT_ONCE_BYTES) {
      lease.take(Resource.REQUEST_BYTES, unchargedBytes);
      unchargedBytes = 0;
    }
  }

  List<EventWriter> runs() {
    return runs;
  }

  int malformedCount() {
    return malformed.size();
  }

  /** Puts the receipts of the runs, and the refusals made here, back in the producer's order. */
  HttpReply reply(List<Receipts> ofRuns) {
    List<Receipt> receipts = new ArrayList<>(ids.size());
    int submitted = 0;
    for (int position = 0; position < ids.size(); position++) {
      Receipt receipt = malformed.isEmpty() ? null : malformed.get(position);
      if (receipt == null) {
        receipt = ofRuns.get(submitted / RUN_EVENTS).get(submitted % RUN_EVENTS);
        submitted++;
      }
      receipts.add(receipt);
    }
    boolean allSaved = receipts.stream().allMatch(Receipt.Saved.class::isInstance);
    return HttpReply.of(
        allSaved ? 200 : 207, HttpReply.JSON, ReceiptJson.array(ids, receipts, settings));
  }
}
