package io.tidemark.simulator.check;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Event;
import io.tidemark.history.Catalog;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.SeriesSnapshot;
import io.tidemark.host.Counters;
import io.tidemark.host.Host;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Watches every holder of every lane, and keeps the one history that they must all agree on. */
public final class ReplicationChecker {
  /** How far back in a journal an entry is looked for, before the whole disk is read. */
  private static final int JUST_NOW_BYTES = 8 << 10;

  /** A node in a hub writes seven lanes' entries, and a far holder's sync takes a while to show. */
  private static final int LATELY_BYTES = 128 << 10;

  private static final int READ_BYTES = 1 << 16;
  private static final long READ_AGAIN_MICROS = 200 * Micros.MILLI;

  /** Peers can't see a lie that is smaller than the delay of their messages. */
  private static final long UNSEEN_LIE_MICROS = 10 * Micros.SECOND;

  private final World world;
  private final AgreedKeeps keeps = new AgreedKeeps();
  private final FaultAllowances allowances;
  private final List<LaneHistory> histories = new ArrayList<>();
  private final Map<Long, Long> closedAt = new HashMap<>();
  private final Map<SimulatedDisk, SyncedJournal> journals = new HashMap<>();

  private final BitSet lanesGoneBack = new BitSet();

  /** What has been committed since entries may last have been lost, and which loss that was. */
  private final Map<EntryId, LaneEntry> sinceLoss = new LinkedHashMap<>();

  private int lastLoss;

  /** The smallest majority that any layout has given a lane. */
  private int leastMajority = Integer.MAX_VALUE;

  private record EntryId(int lane, long number) {}

  /** For each committed entry that has not been read yet, what its voters had synced by then. */
  private final Map<EntryId, Map<SimulatedDisk, SimulatedDisk>> syncedAtCommit = new HashMap<>();

  public ReplicationChecker(World world, FaultAllowances allowances) {
    this.world = world;
    world.onNewLayout(keeps::note);
    this.allowances = allowances;
    addLanes(world.layout());
    world.onNewLayout(this::addLanes);
  }

  private void addLanes(Layout layout) {
    leastMajority = Math.min(leastMajority, layout.holdersPerLane() / 2 + 1);
    while (histories.size() < layout.cluster().size()) {
      histories.add(new LaneHistory(histories.size()));
    }
  }

  /** Follows what a node that has just started commits from now on. */
  public void watch(Host host, FencedLanes lanes) {
    lanes.onOpen(lane -> watch(host, lane));
  }

  void watch(Host host, Lane lane) {
    // A log that was written anew may differ from any that has been read.
    long known = allowances.mayHaveLostEntries() ? 0 : histories.get(lane.id()).size();
    HolderReader follower =
        new HolderReader(
            host, lane, Math.min(lane.committed(), Math.max(known, coldUpTo(host, lane))));
    histories.get(lane.id()).watch(host.self(), lane);
    lane.onCommit(follower::follow);
    follower.follow();
    host.loop().every(READ_AGAIN_MICROS, follower::noteHolders);
  }

  /**
   * A reader that waited for a failing cold store would see new entries late, and take them to lie
   * behind their frontier. {@link #inspect} reads the cold ones.
   */
  private long coldUpTo(Host host, Lane lane) {
    if (host.coldStore().isEmpty()) {
      return 0;
    }
    try {
      SimulatedDisk disk =
          world.machine(host.self()).disk().snapshot(SyncedJournal.filesOf(lane.id()));
      return Catalog.open(disk, SeriesId.lane(lane.id())).coverage().cold().end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The holders that the lane's latest leader has named. */
  public int[] holders(int lane) {
    int[] named = histories.get(lane).holders();
    return named.length > 0 ? named : world.layout().holders(lane);
  }

  /** The nodes that the layout names for a lane, and all others that have ever held it. */
  public int[] everHolders(int lane) {
    return IntStream.concat(
            IntStream.of(world.layout().holders(lane)), histories.get(lane).everHolders())
        .distinct()
        .toArray();
  }

  /** Reads a node's copies from end to end, and calls back if it lives to show all of them. */
  public void inspect(Host host, FencedLanes lanes, Runnable whole) {
    // A stand-in need not have a lane's old entries, and may be relieved at any time.
    List<Lane> held =
        IntStream.of(world.layout().lanesHeldBy(host.self())).mapToObj(lanes::get).toList();
    int[] left = {held.size()};
    if (held.isEmpty()) {
      whole.run();
    }
    for (Lane lane : held) {
      Runnable done =
          () -> {
            if (--left[0] == 0) {
              whole.run();
            }
          };
      long goal =
          allowances.mayHaveLostEntries() ? lane.committed() : histories.get(lane.id()).size();
      inspect(host, lane, 0, goal, done);
    }
  }

  private void inspect(Host host, Lane lane, long checked, long goal, Runnable done) {
    long from = Math.min(goal, Math.max(checked, removed(lane)));
    Ranges left =
        Ranges.of(from, goal)
            .without(
                allowances.isLossAccepted() ? MissingEntries.ranges(lane.lost()) : Ranges.NONE);
    if (left.isEmpty()) {
      done.run();
      return;
    }
    long after = left.list().get(0).from();
    read(
        host,
        lane,
        after,
        reached ->
            host.loop()
                .schedule(
                    reached == after ? READ_AGAIN_MICROS : 0,
                    () -> inspect(host, lane, reached, goal, done)));
  }

  /**
   * Requires an entry with a receipt's copy to be synced on enough nodes. The receipt may be given
   * after the holders have changed, so former holders count here. Its entry is held to the voters
   * that committed it.
   */
  void requireSynced(int lane, Event copy) {
    if (wasRemovedAfterCommit(lane, copy)) {
      return;
    }
    List<Predicate<SimulatedDisk>> searches = new ArrayList<>();
    Optional<LaneEntry> known = histories.get(lane).entryWith(copy);
    if (known.isPresent()) {
      searches.add(disk -> disk.hasSyncedLately(known.get().bytes(), JUST_NOW_BYTES));
      searches.add(disk -> disk.hasSyncedLately(known.get().bytes(), LATELY_BYTES));
      searches.add(disk -> disk.hasSynced(known.get().bytes()));
    }
    searches.add(
        disk ->
            journal(disk)
                .hasEntry(
                    lane,
                    copy.savedStamp().earliest(),
                    entry -> LaneHistory.eventsOf(entry).contains(copy)));
    // A paused leader may give a receipt after the other holders have left the entry to the store.
    int number = histories.get(lane).entryNumber(copy);
    searches.add(disk -> number > 0 && inColdStore(lane).contains(number - 1));
    requireSynced(
        lane,
        everHolders(lane),
        leastMajority,
        holder -> world.machine(holder).disk(),
        searches,
        copy);
  }

  /**
   * A paused leader may give a receipt after {@code keep} has removed the entry from other disks.
   * An entry of the history was found synced when it was first committed, and that has to do.
   */
  private boolean wasRemovedAfterCommit(int lane, Event copy) {
    LaneHistory history = histories.get(lane);
    int number = history.entryNumber(copy);
    return number > 0 && isRemoved(history, number);
  }

  private boolean isRemoved(LaneHistory history, long number) {
    return history.copies().values().stream().anyMatch(held -> number <= removed(held));
  }

  /** A read may be slow, and {@code keep} may remove its entries before it has returned. */
  private void keepEvidenceOfUnread(int lane, int committedBefore) {
    LaneHistory history = histories.get(lane);
    if (world.layout().founding().settings().keepMicros() == 0) {
      return;
    }
    Map<SimulatedDisk, SimulatedDisk> synced = new HashMap<>();
    int first = Math.max(committedBefore, history.size()) + 1;
    for (int number = first; number <= history.lastCommitted(); number++) {
      for (int voter : history.votersOf(number)) {
        synced.computeIfAbsent(
            diskOfVoter(lane, voter), disk -> disk.snapshot(SyncedJournal.filesOf(lane)));
      }
      syncedAtCommit.put(new EntryId(lane, number), synced);
    }
  }

  /** Whether every committed entry of every lane is also on some other disk than these. */
  public boolean survivesWithout(IntPredicate lost) {
    return histories.stream()
        .allMatch(
            history ->
                history.isReadToItsEnd()
                    && IntStream.rangeClosed(1, history.size())
                        .allMatch(number -> survivesWithout(lost, history, number)));
  }

  /** An entry that no survivor knows to be committed lasts only on the disk of a voter. */
  private boolean survivesWithout(IntPredicate lost, LaneHistory history, int number) {
    for (Map.Entry<Integer, Lane> held : history.copies().entrySet()) {
      Lane copy = held.getValue();
      if (!lost.test(held.getKey())
          && world.machine(held.getKey()).isUp()
          && number <= copy.committed()
          && copy.has(number)) {
        return true;
      }
    }
    return IntStream.of(history.holders())
        .filter(lost.negate())
        .mapToObj(voter -> journal(world.machine(voter).disk()))
        .anyMatch(synced -> synced.has(histories.indexOf(history), number, history.entry(number)));
  }

  /**
   * An entry may have moved to a chunk by now, and is then read back from a copy of the synced
   * files. One that {@code keep} has removed must have been in those files when it was committed.
   */
  void requireSynced(int lane, long number, LaneEntry entry) {
    requireSynced(lane, number, entry, histories.get(lane).votersOf(number));
  }

  private void requireSynced(int lane, long number, LaneEntry entry, int[] voters) {
    Map<SimulatedDisk, SimulatedDisk> then = syncedAtCommit.remove(new EntryId(lane, number));
    requireSynced(
        lane,
        voters,
        // During a change, five voters or more need three as well, for a majority of both halves.
        voters.length >= 5 ? 3 : leastMajority,
        voter -> diskOfVoter(lane, voter),
        List.of(
            disk -> disk.hasSyncedLately(entry.bytes(), JUST_NOW_BYTES),
            disk -> disk.hasSyncedLately(entry.bytes(), LATELY_BYTES),
            disk -> journal(disk).has(lane, number, entry),
            disk -> disk.hasSynced(entry.bytes()),
            disk ->
                then != null
                    && then.containsKey(disk)
                    && isRemoved(histories.get(lane), number)
                    && (then.get(disk).hasSynced(entry.bytes())
                        || new SyncedJournal(then.get(disk)).has(lane, number, entry))),
        "entry " + number);
  }

  /**
   * Requires every committed entry of the lanes that this node has held to be still synced on a
   * majority, or else in the cold store. A disk that has lost data counts as having it. Runs in
   * which entries are rightly removed are left out, and so are the entries from before a loss.
   */
  public void requireStillSynced(int node) {
    if (world.layout().founding().settings().keepMicros() != 0 || allowances.membersMayChange()) {
      return;
    }
    for (int lane = 0; lane < histories.size(); lane++) {
      if (IntStream.of(everHolders(lane)).anyMatch(holder -> holder == node)) {
        requireStillSynced(lane, everHolders(lane));
      }
    }
  }

  private void requireStillSynced(int lane, int[] holders) {
    Map<Integer, LaneEntry> entries = new TreeMap<>();
    if (allowances.mayHaveLostEntries()) {
      sinceLoss()
          .forEach(
              (id, entry) -> {
                if (id.lane() == lane) {
                  entries.put((int) id.number(), entry);
                }
              });
    } else {
      LaneHistory history = histories.get(lane);
      IntStream.rangeClosed(1, history.size())
          .forEach(number -> entries.put(number, history.entry(number)));
    }
    List<BitSet> intact =
        IntStream.of(holders)
            .filter(holder -> !allowances.wasDamaged(holder, lane))
            .mapToObj(holder -> journal(world.machine(holder).disk()).entriesOf(lane, entries))
            .toList();
    int needed = world.layout().holdersPerLane() / 2 + 1 - (holders.length - intact.size());
    Ranges stored = inColdStore(lane);
    for (int number : entries.keySet()) {
      Promise.SAVED_IS_SYNCED.require(
          stored.contains(number - 1)
              || intact.stream().filter(has -> has.get(number)).count() >= needed,
          "entry %d of lane %d is no longer synced on a majority of %s",
          number,
          lane,
          IntList.of(holders));
    }
  }

  /**
   * It reads a copy of the store, which has none of its troubles. A garbled manifest does not
   * count.
   */
  private Ranges inColdStore(int lane) {
    SimulatedStore copy = world.store().asWritten();
    SimulatedStore garbled = new SimulatedStore(0);
    garbled.objects().putAll(world.store().objects());
    Ranges stored = Ranges.NONE;
    long newestRank = -1;
    for (int identity : ColdStore.identitiesIn(copy)) {
      ColdStore store = new ColdStore(copy, new Counters(), 0).enter(identity);
      Optional<ClusterDescription> cluster = store.description(ClusterDescription::read);
      if (cluster.isPresent() && cluster.get().rank() > newestRank) {
        newestRank = cluster.get().rank();
        ColdStore asItIs = new ColdStore(garbled, new Counters(), 0).enter(identity);
        stored = SeriesSnapshot.of(asItIs, cluster.get(), SeriesId.lane(lane)).coverage().present();
      }
    }
    return stored;
  }

  /**
   * A node that is still joining is removed at once, since its lane has saved no event. A holder
   * that has not heard of that may still commit what the node had synced. So in such a lane, and in
   * no other, a destroyed disk counts with what it had synced.
   */
  private SimulatedDisk diskOfVoter(int lane, int voter) {
    boolean isAbandoned = world.layout().holders(lane).length == 0;
    SimulatedDisk present = world.machine(voter).disk();
    return isAbandoned ? allowances.diskBeforeDestruction(voter).orElse(present) : present;
  }

  private SyncedJournal journal(SimulatedDisk disk) {
    return journals.computeIfAbsent(disk, SyncedJournal::new);
  }

  /**
   * A disk counts if any of the searches finds it there. One holder usually has not synced it yet,
   * so each search is tried on all holders before the next, which costs more.
   */
  private void requireSynced(
      int lane,
      int[] holders,
      int copies,
      IntFunction<SimulatedDisk> disks,
      List<Predicate<SimulatedDisk>> searches,
      Object what) {
    boolean[] counted = new boolean[holders.length];
    int missing = copies;
    for (Predicate<SimulatedDisk> finds : searches) {
      for (int i = 0; i < holders.length && missing > 0; i++) {
        if (!counted[i]
            && (allowances.isDamaged(holders[i]) || finds.test(disks.apply(holders[i])))) {
          counted[i] = true;
          missing--;
        }
      }
    }
    Promise.SAVED_IS_SYNCED.require(
        missing == 0,
        "%s of lane %d is not synced on %d of %s",
        what,
        lane,
        copies,
        IntList.of(holders));
  }

  public List<Event> events(int lane) {
    return histories.get(lane).events();
  }

  /** Every copy that was ever committed, even if it has been lost since. */
  public List<Event> events() {
    List<Event> all = new ArrayList<>();
    histories.forEach(history -> all.addAll(history.events()));
    Set<Event> later = eventsSinceLoss();
    all.forEach(later::remove);
    all.addAll(later);
    return all;
  }

  /** The copies that any log has shown since entries may have been lost. */
  Set<Event> eventsSinceLoss() {
    Set<Event> later = new LinkedHashSet<>();
    histories.forEach(history -> later.addAll(history.rewritten.events()));
    return later;
  }

  /** The copies that no lane has taken in time, but only behind a frontier of its own. */
  Set<Event> backdatedEvents() {
    Set<Event> backdated = new HashSet<>();
    histories.forEach(history -> backdated.addAll(history.rewritten.behindFrontier()));
    for (LaneHistory history : histories) {
      backdated.removeIf(
          copy ->
              history.entryNumber(copy) > 0
                  || (history.rewritten.events().contains(copy)
                      && !history.rewritten.behindFrontier().contains(copy)));
    }
    return backdated;
  }

  void requireNoNumberUsedTwice() {
    histories.forEach(history -> history.rewritten.requireNoConflict());
  }

  IntStream lanesGoneBack() {
    return lanesGoneBack.stream();
  }

  FaultAllowances allowances() {
    return allowances;
  }

  /** Whether every committed entry has been read, which takes a while if it comes from a disk. */
  boolean isUpToDate() {
    return !allowances.mayHaveLostEntries()
        && histories.stream().allMatch(LaneHistory::isReadToItsEnd);
  }

  /** The highest committed frontier of any lane. */
  public long highestFrontier() {
    return histories.stream()
        .mapToLong(LaneHistory::frontier)
        .filter(time -> time < Micros.NEVER)
        .max()
        .orElseThrow();
  }

  /**
   * When the last lane that is counted by then committed a frontier of at least {@code timeMicros}.
   * For the end of a run.
   */
  long closedAt(long timeMicros) {
    return closedAt.computeIfAbsent(
        timeMicros,
        unused ->
            IntStream.range(0, histories.size())
                .filter(lane -> world.layout().countedFrom(lane) < timeMicros)
                .mapToLong(lane -> histories.get(lane).passedAt(timeMicros))
                .max()
                .orElse(Micros.BEGINNING));
  }

  /**
   * For a report: when each lane committed a frontier of at least {@code timeMicros}, from the
   * start.
   */
  public List<Long> passedAt(long timeMicros) {
    return histories.stream()
        .map(history -> history.passedAt(timeMicros) - World.EPOCH_MICROS)
        .toList();
  }

  /** When a copy was first committed in any lane. For the end of a run. */
  long savedAt(Event copy) {
    return histories.stream().mapToLong(history -> history.savedAt(copy)).min().orElseThrow();
  }

  /** How far the clocks that have lied may have moved a frontier or a reading from true time. */
  long clockErrorMicros() {
    // Nor can peers tell a lie from what their monotonic clocks may have drifted in a long silence.
    // That is 500 ppm by which a clock really drifts, and as much again that its node allows for.
    long unseen = UNSEEN_LIE_MICROS + world.skippedMicros() / 1_000;
    return switch (allowances.liars()) {
      case NONE -> 0;
      case MINORITY -> unseen;
      case MAJORITY ->
          allowances.mayHaveLostTime()
              ? Micros.NEVER
              : unseen + world.layout().settings().horizonMicros();
    };
  }

  /** If every disk is lost, the nodes' own layouts may go back to before the node had joined. */
  private boolean mayBeginAgain(Lane lane) {
    return !hasJoined(world.layout(), lane)
        || world.machines().stream()
            .noneMatch(machine -> machine.isUp() && hasJoined(machine.host().layout(), lane));
  }

  private static boolean hasJoined(Layout layout, Lane lane) {
    return lane.id() < layout.cluster().size() && layout.state(lane.id()) != MemberState.JOINING;
  }

  /** As {@link AgreedKeeps#shortestThatPassed}. */
  long keepThatPassed(long timeMicros) {
    keeps.note(world.layout());
    return keeps.shortestThatPassed(timeMicros);
  }

  private long removed(Lane lane) {
    return world.layout().founding().settings().keepMicros() == 0 ? 0 : lane.oldest().after();
  }

  private void read(Host host, Lane lane, long after, LongConsumer reached) {
    if (after >= lane.committed()) {
      reached.accept(after);
      return;
    }
    lane.read(
        after,
        READ_BYTES,
        entries -> {
          LaneHistory history = histories.get(lane.id());
          noteCommitted(lane);
          long number = after;
          for (LaneEntry entry : entries) {
            number++;
            if (allowances.mayHaveLostEntries()) {
              history.rewritten.read(
                  lane, number, entry, () -> mayBeginAgain(lane), world.nowMicros());
              checkAfterLoss(lane, number, entry);
            } else if (history.read(host.self(), number, entry)) {
              history.rewritten.readBeforeLoss(lane, number, entry);
              requireSynced(lane.id(), number, entry);
              requireTimely(lane, entry);
            }
          }
          reached.accept(number);
        });
  }

  private void checkAfterLoss(Lane lane, long number, LaneEntry entry) {
    RewrittenHistory history = histories.get(lane.id()).rewritten;
    history
        .takeVoters(lane, number)
        .ifPresent(
            voters -> {
              requireSynced(lane.id(), number, entry, voters);
              history.requireFrontierKept(lane, number, entry);
              requireTimely(lane, entry);
              sinceLoss().put(new EntryId(lane.id(), number), new LaneEntry(entry.bytes().clone()));
            });
  }

  private Map<EntryId, LaneEntry> sinceLoss() {
    if (lastLoss != allowances.losses()) {
      lastLoss = allowances.losses();
      sinceLoss.clear();
    }
    return sinceLoss;
  }

  private void noteCommitted(Lane lane) {
    LaneHistory history = histories.get(lane.id());
    if (allowances.mayHaveLostEntries()) {
      history.rewritten.committed(lane, world.nowMicros());
    } else {
      history.committed(lane, world.nowMicros());
    }
  }

  private void requireTimely(Lane lane, LaneEntry entry) {
    if (entry.frontier() == Micros.NEVER
        && world.layout().state(lane.id()).compareTo(MemberState.LEAVING) >= 0) {
      return;
    }
    long ahead = entry.frontier() - world.nowMicros();
    Promise.NOT_EARLY.require(
        ahead <= clockErrorMicros(),
        "the frontier of lane %d is %d us ahead of true time",
        lane.id(),
        ahead);
  }

  /** Reads one holder's entries as it commits them. */
  private final class HolderReader {
    private final Host host;
    private final Lane lane;
    private final LaneHistory history;
    private long after;
    private long committed;
    private boolean reading;

    HolderReader(Host host, Lane lane, long after) {
      this.host = host;
      this.lane = lane;
      this.after = after;
      committed = lane.committed();
      history = histories.get(lane.id());
    }

    void noteHolders() {
      lane.rolledBackToMicros().ifPresent(any -> lanesGoneBack.set(lane.id()));
      if (lane.leads()) {
        history.heldBy(lane.holders());
      }
    }

    void follow() {
      Promise.FORCED_ONLY_ON_REQUEST.require(
          lane.generation() == 0 || allowances.isLossAccepted(), "lane %d was forced", lane.id());
      noteHolders();

      int committedBefore = history.lastCommitted();
      noteCommitted(lane);
      if (allowances.mayHaveLostEntries()) {
        history.rewritten.noteVoters(lane, committed);
      }
      committed = lane.committed();
      while (allowances.mayHaveLostEntries()
          && !reading
          && after < lane.committed()
          && !lane.has(after + 1)) {
        after++;
      }
      if (!reading && after < lane.committed()) {
        reading = true;
        read(host, lane, after, this::reached);
      }
      keepEvidenceOfUnread(lane.id(), committedBefore);
    }

    private void reached(long number) {
      reading = false;
      if (number > after) {
        after = number;
        follow();
      } else if (!allowances.mayHaveLostEntries()) {
        // Damaged or removed here. Another holder has shown it, or will.
        after = Math.max(after, Math.min(lane.committed(), history.size()));
      }
    }
  }

  int largestEntryBytes() {
    return histories.stream().mapToInt(LaneHistory::largestEntryBytes).max().orElse(0);
  }
}
