package io.tidemark.lane.store;

import io.tidemark.cluster.Layout;
import io.tidemark.host.CopyThrottle;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.UnavailableEntries;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Moves lanes' history between nodes, outside replication: it answers what others ask for, and
 * keeps a {@link LaneBackfill} going for each of this node's copies. It runs on the node's loop.
 */
final class HistoryTransfer {
  private static final long TICK_MICROS = 100 * Micros.MILLI;

  /**
   * What all of a node's lanes have in common.
   *
   * @param fileBytes about the most that a {@link HistoryFile} holds
   */
  record Shared(
      Host host,
      HistoryFiles files,
      CopyPolicy policy,
      CopyThrottle throttle,
      long fileBytes,
      BooleanSupplier diskFull) {}

  private final Shared shared;
  private final Host host;
  private final Map<Integer, JournalLog> logs;
  private final Map<Integer, LaneBackfill> lanes = new TreeMap<>();

  /** The map is the journal's own, and gains lanes as they come. */
  HistoryTransfer(Shared shared, Map<Integer, JournalLog> logs) {
    this.shared = shared;
    this.logs = logs;
    host = shared.host();
    host.loop().every(host.layout().settings().paced(TICK_MICROS), this::tick);
  }

  /** Takes a record of the journal whose body is damaged. */
  void wantAgain(RecordHeader record) {
    if (logs.containsKey(record.lane()) && logs.get(record.lane()).copy().index.holds(record)) {
      lane(record.lane()).wantAgain(record);
    }
  }

  /** As {@link LaneStore#missingHistory}, for one lane. */
  Optional<String> missing(int lane) {
    return lane(lane)
        .missing()
        .map(what -> "Its copy of " + host.layout().cluster().name(lane) + "'s lane " + what + ".");
  }

  /** As {@link LaneStore#missingEntries}. */
  List<MissingEntries> missingEntries(int lane) {
    return lane(lane).missingEntries();
  }

  void noteAwaited(int lane, long after) {
    lane(lane).noteAwaited(after);
  }

  List<UnavailableEntries> unavailableEntries() {
    return lanes.values().stream().flatMap(lane -> lane.unavailableEntries().stream()).toList();
  }

  void receive(int hop, WireReader in) {
    HistoryMessageHeader envelope = HistoryMessageHeader.read(in);
    Layout layout = host.layout();
    // The sender's layout may be newer. It asks again, and by then this node will have heard.
    if (envelope.lane() >= layout.cluster().size()
        || !layout.isMember(envelope.sender())
        || !layout.isMember(envelope.receiver())) {
      return;
    }
    if (envelope.receiver() != host.self()) {
      passOn(hop, envelope, in);
    } else if (logs.containsKey(envelope.lane())) {
      take(hop, envelope, in);
    } else if (envelope.kind() == HistoryMessageHeader.Kind.SURVEY) {
      answerSurvey(hop, envelope, in, LaneInventory.empty(layout.version()));
    }
  }

  private void answerSurvey(
      int hop, HistoryMessageHeader survey, WireReader in, LaneInventory inventory) {
    WireWriter out =
        survey.answer(HistoryMessageHeader.Kind.INVENTORY).message(64).int64(in.int64());
    host.network().send(hop, inventory.writeTo(out));
  }

  private void take(int hop, HistoryMessageHeader envelope, WireReader in) {
    LaneBackfill lane = lane(envelope.lane());
    switch (envelope.kind()) {
      case SURVEY -> answerSurvey(hop, envelope, in, lane.inventory());
      case INVENTORY ->
          lane.onInventory(
              new HistorySources.Source(
                  envelope.sender(), hop, in.int64(), LaneInventory.read(in)));
      case FETCH ->
          new Answer(
                  hop,
                  envelope,
                  new EntryRange(
                      HistoryMessageHeader.natural(in), HistoryMessageHeader.natural(in)),
                  in.oneOf(CopyUrgency.values()))
              .readOn();
      case ENTRIES ->
          lane.onEntries(
              envelope.sender(),
              HistoryMessageHeader.natural(in),
              HistoryMessageHeader.natural(in),
              in.list(StoredEntry::read));
    }
  }

  private void passOn(int from, HistoryMessageHeader envelope, WireReader rest) {
    if (from != envelope.sender()) {
      throw new MalformedException("Node " + from + " passed on a message to the wrong node.");
    }
    int length = rest.remaining();
    WireWriter out = envelope.message(length).raw(rest.array(), rest.position(), length);
    host.network()
        .send(
            envelope.receiver(),
            out.toBytes(),
            envelope.kind() == HistoryMessageHeader.Kind.ENTRIES ? length : 0);
    host.counters().add(Counter.MESSAGES_FORWARDED, 1);
  }

  private void tick() {
    // Lanes that the layout has not heard of have nobody to ask yet.
    for (int lane : List.copyOf(logs.keySet())) {
      if (lane < host.layout().cluster().size()) {
        lane(lane).tick();
      }
    }
  }

  private LaneBackfill lane(int lane) {
    return lanes.computeIfAbsent(lane, first -> new LaneBackfill(shared, lane, logs.get(lane)));
  }

  /** One answer to a {@code FETCH}. A read ends with its file, so it may take several. */
  private final class Answer {
    private final int hop;
    private final HistoryMessageHeader request;
    private final JournalLog log;
    private final EntryRange wanted;
    private final List<StoredEntry> entries = new ArrayList<>();
    private final int mostBytes;

    /**
     * As of before the reads: an entry that is read now may be replaced, and its number committed.
     */
    private final long committed;

    private int bytes;

    Answer(int hop, HistoryMessageHeader request, EntryRange wanted, CopyUrgency urgency) {
      mostBytes = urgency.speed * host.tuning().get(SizeLimit.HISTORY_REPLY_BYTES);
      this.hop = hop;
      this.request = request;
      this.wanted = wanted;
      log = logs.get(request.lane());
      committed = log.committed();
    }

    void readOn() {
      log.readStored(wanted.after() + entries.size(), wanted.upTo(), mostBytes - bytes, this::take);
    }

    private void take(List<StoredEntry> more) {
      entries.addAll(more);
      bytes += more.stream().mapToInt(StoredEntry::length).sum();
      if (!more.isEmpty() && bytes < mostBytes && entries.size() < wanted.size()) {
        readOn();
        return;
      }
      WireWriter out =
          request.answer(HistoryMessageHeader.Kind.ENTRIES).message(bytes + 16 * entries.size());
      out.varint(wanted.after()).varint(committed).list(entries, (to, entry) -> entry.writeTo(to));
      host.network().send(hop, out.toBytes(), bytes);
    }
  }
}
