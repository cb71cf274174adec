package io.tidemark.recovery.loss;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Proposal;
import io.tidemark.history.Boundary;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.lane.Trail;
import io.tidemark.lane.fenced.ForgottenEnding;
import io.tidemark.lane.fenced.RollbackSearch;
import io.tidemark.lane.fenced.SoundEntry;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.SkipPoint;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.survey.Holdings;
import io.tidemark.survey.PartitionTimes;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What every remaining member does for a record: it freezes, reports, gives out events, and saves.
 */
final class Participant {
  private static final Logger LOG = LoggerFactory.getLogger(Participant.class);

  private record Caller(int node, long id) {}

  /** This process's work for one ballot. */
  private static final class Promise {
    final Ballot ballot;
    final long token;
    final RetriedStoreReads coldReads;
    final List<Calls.Group> gatherings = new ArrayList<>();

    /** For each lane that it was asked to gather, the last entry once that is done. */
    final Map<Integer, Optional<SkipPoint>> gathered = new HashMap<>();

    /** The requests that may wait for a disk or the cold store. Each is sent again meanwhile. */
    final Set<Caller> atStore = new HashSet<>();

    Optional<Report> report = Optional.empty();

    /** Whether something that was reported, here or elsewhere, has turned out not to be there. */
    boolean broken;

    Promise(Ballot ballot, long token, RetriedStoreReads coldReads) {
      this.coldReads = coldReads;
      this.ballot = ballot;
      this.token = token;
    }
  }

  private final NodeParts node;
  private final Host host;
  private final LossStore store;
  private final Calls calls;
  private final OwnerDump dump;
  private Optional<Promise> current = Optional.empty();

  Participant(NodeParts node, LossStore store, Calls calls) {
    this.node = node;
    this.store = store;
    this.calls = calls;
    host = node.host();
    dump = new OwnerDump(node, store);
    host.loop().every(Timing.REFRESH_MICROS, this::remindCoordinator);
  }

  /** No node may stay frozen because a command or a coordinator's process has ended. */
  private void remindCoordinator() {
    store
        .frozen()
        .map(LossState.Frozen::ballot)
        .filter(ballot -> host.layout().isMember(ballot.coordinator()))
        .ifPresent(
            ballot ->
                host.network()
                    .send(ballot.coordinator(), ballot.writeTo(Calls.Kind.REMIND.message(0))));
  }

  void onRequest(int from, Calls.Kind kind, long id, WireReader in) {
    var caller = new Caller(from, id);
    if (kind == Calls.Kind.FREEZE) {
      freeze(caller, Ballot.read(in));
      return;
    }
    long token = in.int64();
    Optional<Promise> promise = current.filter(one -> one.token == token && !one.broken);
    if (promise.isEmpty()) {
      refuse(caller);
    } else if (kind == Calls.Kind.LEARN) {
      node.changes().learn(in.list(Proposal::read), Micros.BEGINNING);
      answer(caller, out -> {});
    } else if (kind == Calls.Kind.LIST_STORE) {
      listStore(caller, promise.get());
    } else if (kind == Calls.Kind.GATHER) {
      gather(caller, promise.get(), in);
    } else if (kind == Calls.Kind.READ_OWNER) {
      readOwner(caller, in);
    } else if (kind == Calls.Kind.READ_DUMP) {
      readDump(caller, promise.get(), in.natural());
    } else if (kind == Calls.Kind.READ_LOG) {
      readLog(caller, in);
    } else if (kind == Calls.Kind.READ_TRAIL) {
      answer(caller, node.lanes().trail(in.natural())::writeTo);
    } else if (kind == Calls.Kind.SEARCH_LOG) {
      searchLog(caller, promise.get(), in);
    } else {
      save(caller, promise.get(), LossRecord.read(in, new ChangeLists()));
    }
  }

  private void freeze(Caller caller, Ballot ballot) {
    if (store.frozen().filter(old -> Ballot.ORDER.compare(old.ballot(), ballot) > 0).isPresent()) {
      refuse(caller);
    } else if (current.filter(promise -> promise.ballot.equals(ballot)).isPresent()) {
      current.get().report.ifPresent(report -> answer(caller, report::writeTo));
    } else {
      LOG.warn("An operator has accepted a loss. This node saves no event until that is recorded.");
      current.ifPresent(old -> old.gatherings.forEach(Calls.Group::close));
      current.ifPresent(old -> old.coldReads.close());
      var promise = new Promise(ballot, host.random().nextLong(), new RetriedStoreReads(host));
      current = Optional.of(promise);
      store.freeze(ballot);
      node.owner().freeze();
      once(
          promise,
          () -> store.isSaved() && owned().isPresent() && dump.write(),
          () -> findForgottenEndings(caller, promise));
    }
  }

  /** With what this node knows of the lanes that it does not hold. */
  Holdings holdings() {
    List<StoredLane> lanes =
        IntStream.range(0, host.layout().cluster().size()).mapToObj(this::copyOf).toList();
    return new Holdings(
        store.frozen().isPresent(), lanes, PartitionTimes.archivedIn(node.history()));
  }

  /** A folder that the cluster has gone on without lacks what its node has acknowledged since. */
  StoredLane copyOf(int lane) {
    StoredLane copy = node.lanes().stored(lane);
    return store.missed().isPresent() ? copy.asBackup() : copy;
  }

  private void findForgottenEndings(Caller caller, Promise promise) {
    Holdings holdings = holdings();
    List<StoredLane> backups =
        holdings.lanes().stream()
            .filter(StoredLane::distrusted)
            .filter(copy -> copy.committed() > 0)
            .toList();
    List<StoredLane> lanes = new ArrayList<>(holdings.lanes());
    Set<Integer> marked = new HashSet<>();
    for (StoredLane copy : backups) {
      ForgottenEnding.mark(
          node.journal().log(copy.lane()),
          copy,
          store.records().lastEnding(copy.lane()),
          found -> {
            lanes.set(found.lane(), found);
            marked.add(found.lane());
          });
    }
    once(
        promise,
        () -> marked.size() == backups.size() && owned().isPresent(),
        () -> report(caller, promise, new Holdings(true, lanes, holdings.archived())));
  }

  private void report(Caller caller, Promise promise, Holdings holdings) {
    LossState.Frozen frozen = store.frozen().orElseThrow();
    var report =
        new Report(
            promise.token,
            frozen.disk(),
            node.identity().getAsInt(),
            frozen.vote(),
            holdings,
            IntStream.range(0, host.layout().cluster().size())
                .mapToObj(node.lanes()::evidence)
                .toList(),
            IntStream.range(0, host.layout().cluster().size()).mapToObj(this::edgesOf).toList(),
            owned().orElseThrow(),
            node.changes().known(),
            node.progress().storedBeforeMicros(),
            node.progress().finalBeforeMicros(host.layout().rows()));
    node.journal()
        .sync(
            () -> {
              promise.report = Optional.of(report);
              answer(caller, report::writeTo);
            });
  }

  List<Boundary> edgesOf(int lane) {
    boolean hasCopy = IntStream.of(node.journal().lanes()).anyMatch(written -> written == lane);
    return hasCopy ? node.journal().log(lane).reader().edges() : List.of();
  }

  Optional<String> coldProblem() {
    return current.flatMap(promise -> promise.coldReads.problem());
  }

  /** Empty until the owners have taken all that they were fed. */
  private Optional<PartitionTimes> owned() {
    return node.owner().salvageable().map(PartitionTimes::new);
  }

  private void listStore(Caller caller, Promise promise) {
    if (promise.atStore.add(caller)) {
      ObservedStore.take(
          node,
          store.records(),
          promise.ballot.word(),
          promise.coldReads,
          observed -> {
            promise.atStore.remove(caller);
            answer(caller, observed::writeTo);
          });
    }
  }

  private void gather(Caller caller, Promise promise, WireReader in) {
    SalvagePlan plan = SalvagePlan.read(in);
    Map<Integer, Long> tokens = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      tokens.put(in.natural(), in.int64());
    }
    if (promise.gathered.containsKey(plan.lane())) {
      promise.gathered.get(plan.lane()).ifPresent(last -> answer(caller, last::writeTo));
      return;
    }
    promise.gathered.put(plan.lane(), Optional.empty());
    Runnable fail =
        () -> {
          promise.broken = true;
          refuse(caller);
        };
    Consumer<SkipPoint> done =
        last -> {
          promise.gathered.put(plan.lane(), Optional.of(last));
          answer(caller, last::writeTo);
        };
    Calls.Group reads = calls.group(fail);
    promise.gatherings.add(reads);
    String path = LossState.stagedPath(promise.ballot.id(), plan.lane());
    var cold =
        new ColdSalvage(promise.coldReads, node.history(), host.layout().settings(), plan.lane());
    Consumer<SkipPoint> start =
        kept ->
            new Gathering(host, store.staging(), reads, cold, plan, tokens, kept, path, done)
                .start();
    if (plan.needsColdStore() && node.history().coldStore().isEmpty()) {
      fail.run();
    } else if (plan.isKeptCold()) {
      cold.pointAt(plan.kept(), start);
    } else {
      node.journal()
          .log(plan.lane())
          .reader()
          .pointAt(plan.kept(), kept -> kept.ifPresentOrElse(start, fail));
    }
  }

  private void readOwner(Caller caller, WireReader in) {
    int partition = in.below(host.layout().partitions());
    SnapshotCursor cursor = SnapshotCursor.read(in);
    long untilMicros = Micros.read(in);
    Optional<SnapshotChunk> ifLacking =
        in.bool()
            ? Optional.empty()
            : Optional.of(new SnapshotChunk(SavedBatch.EMPTY, cursor, true));
    Consumer<Optional<SnapshotChunk>> reply =
        found ->
            found
                .or(() -> ifLacking)
                .ifPresentOrElse(chunk -> answer(caller, chunk::writeTo), () -> refuse(caller));
    node.owner().salvage(partition, cursor, untilMicros, reply);
  }

  private void readDump(Caller caller, Promise promise, int index) {
    if (promise.atStore.add(caller)) {
      dump.read(
          index,
          found -> {
            promise.atStore.remove(caller);
            answer(caller, out -> out.list(found.stream().toList(), (to, one) -> one.writeTo(to)));
          });
    }
  }

  private void readLog(Caller caller, WireReader in) {
    node.journal()
        .log(in.below(host.layout().cluster().size()))
        .reader()
        .read(
            in.varint(),
            in.varint(),
            host.tuning().get(SizeLimit.HISTORY_REPLY_BYTES),
            entries -> {
              if (entries.isEmpty()) {
                refuse(caller);
              } else {
                answer(caller, out -> out.list(entries, (to, entry) -> to.bytes(entry.bytes())));
              }
            });
  }

  private void searchLog(Caller caller, Promise promise, WireReader in) {
    int lane = in.below(host.layout().cluster().size());
    LaneLog log = node.journal().log(lane);
    boolean isLongest = in.bool();
    Trail trail = Trail.read(in);
    Consumer<Optional<SoundEntry>> reply =
        found -> {
          promise.atStore.remove(caller);
          answer(caller, out -> out.list(found.stream().toList(), (to, one) -> one.writeTo(to)));
        };
    if (promise.atStore.add(caller)) {
      new RollbackSearch(host, lane, log, isLongest, trail, reply).start();
    }
  }

  private void save(Caller caller, Promise promise, LossRecord record) {
    // A read may have found damage, and left out events that the record counts on.
    PartitionTimes reported = promise.report.orElseThrow().owned();
    // What keep has removed since does not count, or a long salvage would never be saved.
    if (owned().filter(now -> now.withRemovedIn(node.history()).includes(reported)).isEmpty()) {
      refuse(caller);
    } else {
      store.vote(record);
      once(promise, store::isSaved, () -> answer(caller, out -> {}));
    }
  }

  /** Runs the action as soon as the condition holds, unless the promise has ended by then. */
  private void once(Promise promise, BooleanSupplier condition, Runnable action) {
    if (!current.equals(Optional.of(promise)) || store.isInstalling()) {
      return;
    }
    if (condition.getAsBoolean()) {
      action.run();
    } else {
      host.loop().schedule(Timing.TICK_MICROS, () -> once(promise, condition, action));
    }
  }

  private void answer(Caller caller, Consumer<WireWriter> body) {
    WireWriter out = Calls.Kind.ANSWER.message(caller.id);
    body.accept(out);
    host.network().send(caller.node, out);
  }

  private void refuse(Caller caller) {
    int round = store.frozen().map(frozen -> frozen.ballot().round()).orElse(0);
    host.network().send(caller.node, Calls.Kind.REFUSAL.message(caller.id).varint(round));
  }
}
