package io.tidemark.query;

import io.tidemark.result.KeyFilter;
import io.tidemark.result.KeyUnion;
import io.tidemark.result.Stage;
import io.tidemark.time.Alarm;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets readers of the same results share one chain of queries. It runs in a client for its
 * subscriptions, in a node for its HTTP streams, and in a mirror for a region's clients and nodes.
 *
 * <p>A reader says its position in each ask, and is not remembered. Those at one position form a
 * <i>group</i>, which asks once for the union of their keys. An answer is kept for a moment, for
 * readers that come a little later. One that comes later still gets a group of its own, so a slow
 * reader holds up nobody. Groups merge when one comes close to another. Where a mirror has a crowd
 * of groups, the next asks for all keys, so that its answer serves whoever is still to come.
 *
 * <pre>
 *             a moment             an answer            a second
 * GATHERING ----------- ASKING --------------- IDLE ------------ closed
 *                          '------ a reader -----'
 * </pre>
 *
 * Use it only on its loop.
 */
public final class SharedReads {
  /**
   * A reader's ask, or a whole group's.
   *
   * @param owner whose answer is wanted, or {@link #ANY_OWNER}
   * @param token the name of the token that asks
   * @param dueAtMicros when the answer is expected, on the loop's clock
   */
  public record Ask(int owner, Query.Chained query, String token, long dueAtMicros) {}

  /** Answers one group, until it is cancelled. Its asks have the same keys, and come one by one. */
  public interface Source extends Cancellable {
    /** Replies once, in a later turn. */
    Cancellable ask(Ask ask, Consumer<Answer> reply);
  }

  static final int ANY_OWNER = -1;

  /** A group of several tokens asks in this name, so that none waits for another's turn. */
  private static final String SEVERAL_TOKENS = "(several)";

  private static final long KEEP_MICROS = 4 * Micros.SECOND;
  private static final long IDLE_MICROS = Micros.SECOND;

  /** A group drops the keys that nobody has asked for during so many answers, or bytes of them. */
  private static final int REVIEW_ANSWERS = 8;

  private static final long REVIEW_BYTES = 4 << 20;

  /** For each group that a place has already, the next one there gathers readers for this long. */
  private static final long GATHER_MICROS = 2 * Micros.MILLI;

  /** More groups than this are a crowd, if they are within so many windows of a place. */
  private static final int CROWD_GROUPS = 3;

  private static final int CROWD_WINDOWS = 30;

  /** After a window of megabytes, crowds ask for their own keys for this long. */
  private static final long TOO_LARGE_MICROS = 60 * Micros.SECOND;

  private enum State {
    GATHERING,
    ASKING,
    IDLE
  }

  private record Topic(int owner, int partition, boolean isChanges, boolean withPairs) {
    static Topic of(Ask ask) {
      Query.Chained query = ask.query();
      return query instanceof Query.Finals finals
          ? new Topic(ask.owner(), query.partition(), false, finals.stage() == Stage.FINAL)
          : new Topic(ask.owner(), query.partition(), true, ((Query.Changes) query).withPairs());
    }
  }

  private record Kept(Topic topic, Stretch stretch, Demand demand, long bytes, long atMicros) {}

  /** What a group's readers have asked for since it last chose its keys. */
  private static final class Demand {
    KeyUnion keys = new KeyUnion();
    @Nullable String token;
    int answers;
    long bytes;

    void add(KeyFilter more, String asker) {
      keys.add(more);
      token = token == null || token.equals(asker) ? asker : SEVERAL_TOKENS;
    }

    void clear() {
      keys = new KeyUnion();
      token = null;
      answers = 0;
      bytes = 0;
    }
  }

  private final Loop loop;
  private final long windowMicros;
  private final Supplier<Source> sources;
  private final LongPredicate mayKeep;
  private final Turns turns;
  private final Alarm sweeper;
  private final ByPlace<Topic, Group> groups = new ByPlace<>();
  private final Set<Group> idle = new LinkedHashSet<>();

  /** By the place at which each ends. */
  private final ByPlace<Topic, Kept> kept = new ByPlace<>();

  private final Deque<Kept> oldestFirst = new ArrayDeque<>();
  private long keptBytes;
  private long tooLargeAtMicros = Micros.BEGINNING;

  /** {@code mayKeep} is told what the kept answers take whenever that changes. */
  public SharedReads(
      Loop loop, long windowMicros, Supplier<Source> sources, LongPredicate mayKeep) {
    this.loop = loop;
    this.windowMicros = windowMicros;
    this.sources = sources;
    this.mayKeep = mayKeep;
    this.turns = new Turns(loop);
    this.sweeper = new Alarm(loop, this::sweep);
  }

  /** Replies once, in a later turn, as a source of this reader's own would have. */
  public Reader ask(Ask ask, Consumer<Answer> reply) {
    Reader reader = new Reader(ask, reply);
    serve(reader);
    return reader;
  }

  private void serve(Reader reader) {
    Topic topic = Topic.of(reader.ask);
    Query.Chained query = reader.ask.query();
    for (Kept one : kept.above(topic, query.place())) {
      if (one.stretch().answers(query)) {
        reader.countIn(one.demand());
        reader.replyInTurn(() -> one.stretch().cutFor(query));
        return;
      }
    }
    Group behind = reader.hasWaitedBehind ? null : liveGroupAWindowBehind(topic, reader);
    reader.hasWaitedBehind |= behind != null;
    (behind != null ? behind : groupFor(topic, reader)).add(reader);
  }

  /** A reader that has had the last window from another owner may be a moment ahead of this one. */
  private @Nullable Group liveGroupAWindowBehind(Topic topic, Reader reader) {
    Query.Chained query = reader.ask.query();
    Group nearest = groups.floor(topic, query.place());
    return nearest != null
            && query instanceof Query.Finals
            && nearest.query.place() == query.place() - windowMicros
            && nearest.state == State.ASKING
            && nearest.isLive
            && reader.isCoveredBy(nearest.query.keys())
        ? nearest
        : null;
  }

  private Group groupFor(Topic topic, Reader reader) {
    Query.Chained query = reader.ask.query();
    Group open = null;
    int asking = 0;
    for (Group group : groups.downFrom(topic, query.place())) {
      // The changes since an earlier token include those since a later one.
      if (query instanceof Query.Changes changes
          ? !changes.isComparableTo(group.query) || changes.isBefore(group.query)
          : group.query.place() != query.place()) {
        break;
      } else if (group.state != State.ASKING) {
        open = open == null ? group : open;
      } else if (reader.isCoveredBy(group.query.keys())) {
        return group;
      } else {
        asking++;
      }
    }
    if (open == null) {
      open = new Group(topic, reader.ask, asking * GATHER_MICROS);
      open.list();
    }
    return open;
  }

  private void keep(Topic topic, Stretch stretch, Demand demand) {
    Kept one = new Kept(topic, stretch, demand, stretch.memoryBytes(), loop.nowMicros());
    kept.add(topic, stretch.next().place(), one);
    oldestFirst.add(one);
    keptBytes += one.bytes();
  }

  private void dropOldAnswers() {
    while ((!mayKeep.test(keptBytes) || hasExpiredAnswer()) && !oldestFirst.isEmpty()) {
      Kept oldest = oldestFirst.remove();
      kept.remove(oldest.topic(), oldest.stretch().next().place(), oldest);
      keptBytes -= oldest.bytes();
    }
  }

  private boolean hasExpiredAnswer() {
    Kept oldest = oldestFirst.peek();
    return oldest != null && loop.nowMicros() - oldest.atMicros() > KEEP_MICROS;
  }

  private void sweep() {
    dropOldAnswers();
    List.copyOf(idle).stream()
        .filter(group -> loop.nowMicros() - group.idleSinceMicros >= IDLE_MICROS)
        .forEach(Group::close);
    if (!idle.isEmpty() || !oldestFirst.isEmpty()) {
      sweeper.ringBy(loop.nowMicros() + IDLE_MICROS);
    }
  }

  /** One ask. */
  public final class Reader implements Cancellable {
    final Ask ask;
    private final Consumer<Answer> reply;
    @Nullable Group group;
    boolean hasWaitedBehind;
    private boolean cancelled;

    // Looking at a reader's keys again for every window would be a quarter of a mirror's work.
    private @Nullable KeyFilter coveredBy;
    private @Nullable KeyUnion countedIn;

    Reader(Ask ask, Consumer<Answer> reply) {
      this.ask = ask;
      this.reply = reply;
    }

    /** Once this ask is answered, asks the same from another position. */
    public Reader askAgainFrom(long position) {
      Query.Chained query = ask.query().with(position, ask.query().keys());
      Reader next = new Reader(new Ask(ask.owner(), query, ask.token(), ask.dueAtMicros()), reply);
      next.coveredBy = coveredBy;
      next.countedIn = countedIn;
      serve(next);
      return next;
    }

    private boolean isCoveredBy(KeyFilter keys) {
      boolean isCovered = keys == coveredBy || keys.covers(ask.query().keys());
      coveredBy = isCovered ? keys : coveredBy;
      return isCovered;
    }

    private void countIn(Demand demand) {
      if (countedIn != demand.keys) {
        countedIn = demand.keys;
        demand.add(ask.query().keys(), ask.token());
      }
    }

    void replyInTurn(Supplier<Answer> answer) {
      turns.add(
          ask.token(),
          () -> {
            if (!cancelled) {
              reply.accept(answer.get());
            }
          });
    }

    @Override
    public void cancel() {
      cancelled = true;
      if (group != null) {
        group.remove(this);
      }
    }
  }

  private final class Group {
    private final Topic topic;
    private final Demand demand = new Demand();
    private Set<Reader> readers = new LinkedHashSet<>();
    private Source source = sources.get();
    private String token;

    /** The timer while it gathers, and the ask while it asks. */
    private Cancellable pending;

    /** Whether readers can find it. If not, it closes after its next answer. */
    private boolean isListed;

    State state = State.GATHERING;
    Query.Chained query;
    long idleSinceMicros;

    /** Whether its last answer had no more than one window. */
    boolean isLive;

    Group(Topic topic, Ask first, long gatherMicros) {
      this.topic = topic;
      this.query = first.query();
      this.token = first.token();
      this.pending = loop.schedule(gatherMicros, () -> ask(true));
    }

    void add(Reader reader) {
      readers.add(reader);
      reader.group = this;
      reader.countIn(demand);
      if (state == State.IDLE) {
        idle.remove(this);
        boolean lacksKeys = absorbGroupsBehind() || !reader.isCoveredBy(query.keys());
        ask(lacksKeys || demand.answers >= REVIEW_ANSWERS || demand.bytes >= REVIEW_BYTES);
      }
    }

    void remove(Reader reader) {
      reader.group = null;
      readers.remove(reader);
      if (readers.isEmpty()) {
        pending.cancel();
        close();
      }
    }

    /** Their readers will come here next. Returns whether they want keys that it lacks. */
    private boolean absorbGroupsBehind() {
      boolean lacksKeys = false;
      for (Group other : groups.downFrom(topic, query.place())) {
        if (other != this && isCloseBehind(other)) {
          KeyFilter theirs = other.demand.keys.toFilter();
          lacksKeys |= !query.keys().covers(theirs);
          demand.add(theirs, other.token);
          other.unlist();
          if (other.state == State.IDLE) {
            other.close();
          }
        }
      }
      return lacksKeys;
    }

    private boolean isCloseBehind(Group other) {
      long behind = query.place() - other.query.place();
      return query instanceof Query.Finals
          ? behind <= Math.max(windowMicros, KEEP_MICROS)
              && (behind > 0 || other.state == State.IDLE)
          : other.query.isComparableTo(query);
    }

    /** A client's own link may be slow, and it has few subscriptions. */
    private boolean isInCrowd() {
      if (topic.owner() == ANY_OWNER
          || topic.isChanges()
          || loop.nowMicros() < tooLargeAtMicros + TOO_LARGE_MICROS + 2 * windowMicros) {
        return false;
      }
      long nearMicros = CROWD_WINDOWS * windowMicros;
      List<Group> near = groups.downFrom(topic, query.place() + nearMicros);
      return near.size() > CROWD_GROUPS
          && near.get(CROWD_GROUPS).query.place() >= query.place() - nearMicros;
    }

    private void ask(boolean choosesKeys) {
      token = demand.token == null ? token : demand.token;
      if (choosesKeys) {
        KeyFilter keys = isListed && isInCrowd() ? KeyFilter.ALL : demand.keys.toFilter();
        demand.clear();
        readers.forEach(reader -> reader.countIn(demand));
        if (!keys.covers(query.keys()) || !query.keys().covers(keys)) {
          query = query.with(query.position(), keys);
          source.cancel();
          source = sources.get();
        }
      }
      long dueAtMicros = readers.stream().mapToLong(one -> one.ask.dueAtMicros()).min().orElse(0);
      state = State.ASKING;
      pending = source.ask(new Ask(topic.owner(), query, token, dueAtMicros), this::onAnswer);
    }

    private void onAnswer(Answer answer) {
      Set<Reader> answered = readers;
      readers = new LinkedHashSet<>(2 * answered.size());
      answered.forEach(reader -> reader.group = null);
      if (query.after(answer).isPresent()) {
        moveOn(new Stretch(query, answer), answered);
      } else {
        rest();
        answered.forEach(reader -> pass(answer, reader));
      }
      turns.add(token, SharedReads.this::dropOldAnswers);
      turns.runNowIfFew();
    }

    private void moveOn(Stretch stretch, Set<Reader> answered) {
      Query.Chained asked = query;
      if (stretch.answers(asked)) {
        keep(topic, stretch, demand);
        demand.answers++;
        demand.bytes += stretch.memoryBytes();
      }
      isLive = stretch.next().place() - asked.place() <= windowMicros;
      if (isLive && stretch.memoryBytes() > REVIEW_BYTES) {
        tooLargeAtMicros = loop.nowMicros();
      }
      boolean wasListed = isListed;
      unlist();
      query = stretch.next();
      if (wasListed) {
        list();
      }
      rest();
      for (Reader reader : answered) {
        Query.Chained wanted = reader.ask.query();
        if (wanted.place() != asked.place() && stretch.endsBefore(wanted)) {
          serve(reader);
        } else {
          reader.replyInTurn(() -> stretch.cutFor(wanted));
        }
      }
    }

    /** Where the group's keys were too many, one reader's may not be. */
    private void pass(Answer failure, Reader reader) {
      if (query instanceof Query.Finals && reader.ask.query().place() != query.place()) {
        serve(reader);
      } else if ((failure instanceof Answer.Large || failure instanceof Answer.Invalid)
          && !reader.ask.query().keys().covers(query.keys())) {
        tooLargeAtMicros = loop.nowMicros();
        new Group(topic, reader.ask, 0).add(reader);
      } else {
        reader.replyInTurn(() -> failure);
      }
    }

    private void rest() {
      state = State.IDLE;
      idleSinceMicros = loop.nowMicros();
      sweeper.ringBy(idleSinceMicros + IDLE_MICROS);
      if (isListed) {
        idle.add(this);
      } else {
        close();
      }
    }

    void list() {
      isListed = true;
      groups.add(topic, query.place(), this);
    }

    private void unlist() {
      if (isListed) {
        isListed = false;
        groups.remove(topic, query.place(), this);
      }
    }

    void close() {
      unlist();
      idle.remove(this);
      source.cancel();
    }
  }
}
