package io.tidemark.server.http.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.event.RowParts;
import io.tidemark.host.Counters;
import io.tidemark.json.EventFields;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.NameValidator;
import io.tidemark.server.http.call.Problem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * The body of {@code POST /v1/events}, turned into runs for the engine. Elements that are not even
 * shaped like events are refused here, each by itself.
 */
public final class PostedEvents {
  static final int MAX_EVENTS = 500_000;

  /** A huge batch goes to the engine in runs, so that it never holds up the node's loop. */
  private static final int RUN_EVENTS = 16_384;

  /**
   * A run also ends with the event that takes it past this. It becomes one entry of a lane, which
   * nodes copy whole, and several times over.
   */
  private static final int RUN_BYTES = 960 << 10;

  /**
   * What an element takes in memory, with its receipt. It may be as little as two bytes of body.
   */
  private static final int EVENT_BYTES = 256;

  /**
   * When a run's buffer has doubled once, it has room for {@link #RUN_BYTES} and one more event.
   */
  private static final int FIRST_RUN_BYTES = 500 << 10;

  private static final int READ_DEPTH = 100;

  private static final int CHARGED_AT_ONCE_BYTES = 64 << 10;

  /** A receipt repeats even an id that is too long, but not one that would make the reply huge. */
  private static final int MAX_ECHOED_ID_LENGTH = 4 * Event.MAX_NAME_LENGTH;

  /** Jackson starts anew for each unusual element. If there are many, it had better read all. */
  private static final int UNUSUAL_ONE_IN = 8;

  private static final int FEW_UNUSUAL = 16;

  private static final Receipt MEMBER_MAY_BE_NEW =
      new Receipt.Refused(
          Refusal.UNAVAILABLE,
          "The event has a member that this node does not know, and the node may have missed an ALTER TABLE. Send to another node.");

  private final Settings settings;
  private final Schema schema;
  private final LongConsumer charge;
  private final byte[] body;
  private final int length;

  private final EchoedIds ids;

  private final Map<Integer, Receipt> malformed = new HashMap<>();
  private final BitSet withUnknownMember = new BitSet();
  private final List<EventWriter> runs = new ArrayList<>();
  private long neededBytes;
  private long chargedBytes;

  /**
   * Reads nothing yet. Reading may change the body.
   *
   * @param charge is told of the memory that the events and their receipts take, and may throw
   */
  public PostedEvents(
      byte[] body, int length, Settings settings, Schema schema, LongConsumer charge) {
    this.body = body;
    ids = new EchoedIds(body);
    this.length = length;
    this.settings = settings;
    this.schema = schema;
    this.charge = charge;
  }

  /** Takes a short time whatever the body is. If it returns false, {@link #read} is needed. */
  boolean readIfAllPlain() {
    return readPlainly(false);
  }

  public PostedEvents read() {
    return readPlainly(true) ? this : readWithJackson();
  }

  /** False if the body is not valid JSON, or not an array of plain events, or mostly such. */
  private boolean readPlainly(boolean takesUnusual) {
    startOver();
    PlainEventReader in = new PlainEventReader(body, length, settings, schema.fields());
    if (!in.take('[')) {
      return false;
    }
    int unusual = 0;
    do {
      if (in.readEvent()) {
        RowParts event = in.event();
        requireRoom();
        run().add(event);
        ids.addFromBody(event.id.offset - 1, event.id.length + 2);
        charge(EVENT_BYTES + event.fields.length);
      } else if (!takesUnusual
          || ++unusual > FEW_UNUSUAL + ids.count() / UNUSUAL_ONE_IN
          || !readUnusual(in)) {
        return false;
      }
    } while (in.take(','));
    return in.take(']') && in.skipSpace();
  }

  private boolean readUnusual(PlainEventReader in) {
    int start = in.position();
    if (!in.skipObject()) {
      return false;
    }
    try (JsonParser element = Json.FACTORY.createParser(body, start, in.position() - start)) {
      element.nextToken();
      add(EventFields.read(element, settings, schema));
      return element.nextToken() == null;
    } catch (IOException broken) {
      // A reading of the whole body says where.
      return false;
    }
  }

  /** By the general parser alone, which the quick one must agree with. */
  public PostedEvents readWithJackson() {
    try {
      try {
        readAll();
      } catch (StreamConstraintsException tooDeep) {
        blankOutDeepValues(body, length);
        readAll();
      }
      return this;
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

  private void startOver() {
    ids.clear();
    malformed.clear();
    withUnknownMember.clear();
    runs.clear();
    neededBytes = 0;
  }

  private void readAll() throws IOException {
    startOver();
    try (JsonParser in = Json.FACTORY.createParser(body, 0, length)) {
      if (in.nextToken() != JsonToken.START_ARRAY) {
        throw Problem.malformed(
            null, "The body must be a JSON array of events. Put even a single one in [ ].");
      }
      while (in.nextToken() != JsonToken.END_ARRAY) {
        add(EventFields.read(in, settings, schema));
      }
      if (in.nextToken() != null) {
        throw Problem.malformed(null, "The body goes on after its array. Nothing was saved.");
      }
    }
  }

  private void add(EventFields fields) {
    requireRoom();
    String fault = fields.fault();
    if (fault != null) {
      malformed.put(ids.count(), new Receipt.Refused(Refusal.MALFORMED, fault));
      withUnknownMember.set(ids.count(), fields.faultIsUnknownMember());
    } else {
      Event event = fields.toEvent();
      run().add(event);
      charge(event.fieldsMemoryBytes());
    }
    String id = fields.id();
    byte[] echoed =
        ReceiptJson.value(
            id == null || id.length() <= MAX_ECHOED_ID_LENGTH ? id : NameValidator.shortened(id));
    ids.add(echoed);
    charge(fault == null ? EVENT_BYTES : EVENT_BYTES + 2 * (fault.length() + echoed.length));
  }

  private void requireRoom() {
    if (ids.count() == MAX_EVENTS) {
      throw Problem.tooLarge(
          "The array has over " + MAX_EVENTS + " events. Nothing was saved: send less at a time.");
    }
  }

  private EventWriter run() {
    if (runs.isEmpty() || isFull(runs.get(runs.size() - 1))) {
      runs.add(new EventWriter(Math.min(length / 2, FIRST_RUN_BYTES)));
    }
    return runs.get(runs.size() - 1);
  }

  private static boolean isFull(EventWriter run) {
    return run.count() == RUN_EVENTS || run.size() >= RUN_BYTES;
  }

  private void charge(int bytes) {
    neededBytes += bytes;
    if (neededBytes - chargedBytes >= CHARGED_AT_ONCE_BYTES) {
      charge.accept(neededBytes - chargedBytes);
      chargedBytes = neededBytes;
    }
  }

  public List<EventWriter> runs() {
    return runs;
  }

  Schema schema() {
    return schema;
  }

  boolean hasUnknownMembers() {
    return !withUnknownMember.isEmpty();
  }

  /** Counts the refusals made here. An unknown member is malformed only under the newest schema. */
  void settleRefusals(boolean schemaIsNewest, Counters counters) {
    int doubtful = schemaIsNewest ? 0 : withUnknownMember.cardinality();
    if (doubtful > 0) {
      withUnknownMember.stream().forEach(position -> malformed.put(position, MEMBER_MAY_BE_NEW));
      counters.add(Refusal.UNAVAILABLE, doubtful);
    }
    counters.add(Refusal.MALFORMED, (long) malformed.size() - doubtful);
  }

  /** Puts the receipts of the runs, and the refusals made here, back in the producer's order. */
  public HttpReply reply(List<Receipts> ofRuns) {
    Receipt[] receipts = new Receipt[ids.count()];
    boolean allSaved = true;
    for (int position = 0, run = 0, inRun = 0; position < receipts.length; position++) {
      Receipt receipt = malformed.isEmpty() ? null : malformed.get(position);
      if (receipt == null) {
        receipt = ofRuns.get(run).get(inRun++);
        if (inRun == runs.get(run).count()) {
          run++;
          inRun = 0;
        }
      }
      receipts[position] = receipt;
      allSaved &= receipt instanceof Receipt.Saved;
    }
    return HttpReply.of(
        allSaved ? 200 : 207, HttpReply.JSON, ReceiptJson.array(ids, receipts, settings));
  }
}
