package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Timing;
import io.tidemark.owner.answers.OpenEvents;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageView;
import io.tidemark.result.ViewKey;
import io.tidemark.views.Partial;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a key's <em>tail</em> in one partition: what the events add that a view has not stored yet.
 * It keeps a {@link TailRound} for each round that has lately been asked for. A round that does not
 * fit in memory is searched anew for each ask. It is for one job at a time.
 */
final class TailIndex {
  /** A round is forgotten once nobody has asked for it for so long. */
  static final long UNASKED_MICROS = Timing.REFRESH_MICROS;

  private static final int MOST_ROUNDS = 1 << 14;

  private record Name(long view, long variant, long fromMicros) {}

  private static final class Slot {
    final RoundPart part;

    /** Null once it has proved too large. */
    @Nullable TailRound round;

    long askedAtMicros;
    long chargedBytes;

    Slot(RoundPart part, KeyOrder order) {
      this.part = part;
      round = new TailRound(part, order);
    }
  }

  private final ViewContext context;
  private final ViewMemory.Holding holding;
  private final Map<Name, Slot> slots = new HashMap<>();
  private long incarnation;
  private long heapBytes;

  TailIndex(ViewContext context) {
    this.context = context;
    holding = context.memory.open();
  }

  /** Any thread may call it. */
  void close() {
    holding.close();
  }

  /** The work of one job. {@code nowMicros} is the loop's time. */
  final class Search {
    private final TailPages pages;
    private final long nowMicros;
    private final long limitBytes = holding.limitBytes();
    private final long reachMicros;
    private final Map<ViewPlan, EntryWriter> writers = new HashMap<>();

    /** What its answers may still take. */
    private long roomBytes = context.memory.tailBytes();

    Search(Archive archive, OpenEvents.Moment moment, long nowMicros) throws DamagedException {
      this.nowMicros = nowMicros;
      pages = new TailPages(archive, moment);
      reachMicros = pages.reachMicros(context.host.layout().settings());
      boolean isOtherShard = incarnation != moment.incarnation();
      incarnation = moment.incarnation();
      slots
          .values()
          .removeIf(slot -> isOtherShard || slot.askedAtMicros < nowMicros - UNASKED_MICROS);
      heapBytes = slots.values().stream().mapToLong(slot -> slot.chargedBytes).sum();
    }

    /** For each key its pieces from that time on, oldest first, unless they are too large. */
    List<Optional<List<TailPiece>>> tails(ViewPlan plan, long fromMicros, List<ViewKey> keys)
        throws DamagedException {
      boolean isTooLong = (reachMicros - fromMicros) / plan.roundMicros() > MOST_ROUNDS;
      List<Optional<List<TailPiece>>> tails = new ArrayList<>(keys.size());
      keys.forEach(key -> tails.add(isTooLong ? Optional.empty() : Optional.of(new ArrayList<>())));
      int[] hashes = keys.stream().mapToInt(context.order::of).toArray();
      EntryWriter writer = writers.computeIfAbsent(plan, EntryWriter::new);
      for (long from = fromMicros; from <= reachMicros && !isTooLong; from = plan.roundEnd(from)) {
        Slot slot = follow(plan, from, writer);
        TailRound round = slot.round;
        if (round == null) {
          scan(slot.part, writer, keys, tails);
        } else {
          for (int i = 0; i < hashes.length; i++) {
            add(tails, i, tails.get(i).isEmpty() ? null : round.pieceOf(keys.get(i), hashes[i]));
          }
        }
        long bytes = round == null ? 0 : round.heapBytes();
        heapBytes += bytes - slot.chargedBytes;
        slot.chargedBytes = bytes;
      }
      return tails;
    }

    void finish() {
      holding.set(heapBytes);
    }

    private Slot follow(ViewPlan plan, long fromMicros, EntryWriter writer)
        throws DamagedException {
      Slot slot =
          slots.computeIfAbsent(
              new Name(plan.outline.id(), plan.variant(), fromMicros),
              name ->
                  new Slot(
                      new RoundPart(plan, fromMicros, plan.roundEnd(fromMicros)), context.order));
      slot.askedAtMicros = nowMicros;
      if (slot.round != null && !slot.round.canFollow(pages)) {
        slot.round = new TailRound(slot.part, context.order);
      }
      if (slot.round != null
          && !slot.round.follow(pages, writer, limitBytes - heapBytes + slot.chargedBytes)) {
        slot.round = null;
      }
      return slot;
    }

    private void add(List<Optional<List<TailPiece>>> tails, int place, @Nullable TailPiece piece) {
      if (piece != null) {
        long bytes = TailPiece.bytesOf(List.of(piece));
        if (bytes > roomBytes) {
          giveUp(tails, place);
        } else {
          tails.get(place).orElseThrow().add(piece);
          roomBytes -= bytes;
        }
      }
    }

    private void giveUp(List<Optional<List<TailPiece>>> tails, int place) {
      roomBytes += tails.set(place, Optional.empty()).map(TailPiece::bytesOf).orElse(0L);
    }

    /** Goes through all events of a round that it does not keep. */
    private void scan(
        RoundPart part,
        EntryWriter writer,
        List<ViewKey> keys,
        List<Optional<List<TailPiece>>> tails)
        throws DamagedException {
      Map<ViewKey, Partial> sums = new HashMap<>();
      keys.forEach(key -> sums.put(key, new Partial()));
      Set<ViewKey> found = new HashSet<>();
      WireWriter entry = new WireWriter();
      long leftBytes = 4 * context.memory.tailBytes();
      for (PageView page : pages.between(part.firstWindow(), part.untilMicros)) {
        if (part.mayHave(page)) {
          writer.turnTo(pages.archive.load(page).events);
          for (int copy = 0; copy < page.count(); copy++) {
            entry.clear();
            if (page.marks().counts(copy) && writer.write(part, copy, entry)) {
              ViewKey key = Entry.key(entry.array(), 0);
              Partial sum = sums.get(key);
              if (sum != null) {
                found.add(key);
                leftBytes += sum.heapBytes();
                sum.merge(Entry.partial(entry.array(), 0, entry.size()));
                leftBytes -= sum.heapBytes();
                leftBytes += leftBytes < 0 ? requireNonNull(sums.remove(key)).heapBytes() : 0;
              }
            }
          }
        }
      }
      for (int i = 0; i < keys.size(); i++) {
        Partial sum = sums.get(keys.get(i));
        if (sum == null) {
          giveUp(tails, i);
        } else if (found.contains(keys.get(i)) && tails.get(i).isPresent()) {
          add(tails, i, TailPiece.of(part.fromMicros, sum));
        }
      }
    }
  }
}
