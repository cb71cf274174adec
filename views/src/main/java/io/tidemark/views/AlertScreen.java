package io.tidemark.views;

import io.tidemark.views.expr.Expression.Literal;
import io.tidemark.views.expr.Operator;
import io.tidemark.wire.WireReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Tells the many keys for which a rule can't hold from the few for which it may, in about 16 bytes
 * a key.
 *
 * <p>It keeps no key and no distinct value. For each hash it has only ceilings: how far all
 * partials that it holds could raise or lower each aggregate of the rule. Keys that share a hash
 * share their ceilings, which errs on the safe side. So when memory is short, it just uses fewer of
 * each hash's bits. Slots are in the order of the hashes, so sorted partials go through it in one
 * sweep.
 */
public final class AlertScreen {
  /** Hashes have so many bits. */
  public static final int HASH_BITS = 30;

  private static final int LEAST_SLOTS = 16;
  private static final int NO_CEILING = -1;
  private static final int CACHE_LINE_INTS = 16;

  private final AlertRule rule;

  /**
   * For each aggregate, where in a slot its ceilings lie: of what raises it, and what lowers it.
   */
  private final int[] places;

  /** By aggregate, whether a ceiling takes two ints. One that has become full stays full. */
  private final boolean[] isWide;

  private final int slotInts;

  /** For each of the {@link #places}, below what its ceiling decides no comparison. */
  private final long[] decidingFrom;

  private final AlertRule.Totals ceilings =
      (aggregate, measure, limit) -> Long.compare(extreme(aggregate, measure), limit);
  private final AlertRule.Totals nearCeilings =
      (aggregate, measure, limit) -> Long.compare(extreme(aggregate, measure), limit - limit / 4);

  /** Each begins with the used bits of its hash, plus one. */
  private int[] slots;

  private int capacity = LEAST_SLOTS;
  private int usedBits = HASH_BITS;
  private int size;

  /** Where the slot begins that is being looked at. */
  private int at;

  /** Keeps the compiler from dropping the reads of {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetched;

  /**
   * For a rule about single events, which may hold for an empty frame, and may ask for their own
   * values. Empty if it can rule no key out.
   */
  public static Optional<AlertScreen> forFrames(View view, AlertRule rule) {
    AlertRule loose = onlyThresholds(rule);
    return loose.holds(new ViewTotals(view), Measure.HIGH)
        ? Optional.empty()
        : Optional.of(new AlertScreen(view, loose));
  }

  private static AlertRule onlyThresholds(AlertRule rule) {
    if (rule instanceof AlertRule.Junction junction) {
      List<AlertRule> parts = new ArrayList<>();
      for (AlertRule part : junction.parts()) {
        parts.add(onlyThresholds(part));
      }
      return new AlertRule.Junction(junction.all(), parts);
    }
    return rule instanceof AlertRule.Threshold ? rule : AlertRule.always();
  }

  /** The rule is false for an empty window. */
  public AlertScreen(View view, AlertRule having) {
    List<AlertRule.Threshold> thresholds = new ArrayList<>();
    rule = loosened(having, view, thresholds);
    isWide = new boolean[view.aggregates().size()];
    places = new int[2 * isWide.length];
    Arrays.fill(places, NO_CEILING);
    decidingFrom = new long[places.length];
    Arrays.fill(decidingFrom, Long.MAX_VALUE);
    int ints = 1;
    for (AlertRule.Threshold one : thresholds) {
      isWide[one.aggregate()] = mayBeLarge(view.aggregates().get(one.aggregate()));
      int side = 2 * one.aggregate() + (one.comparison().holds(1) ? 0 : 1);
      boolean holdsWhenEmpty = one.comparison().holds(Long.compare(0, one.limit()));
      if (!holdsWhenEmpty) {
        decidingFrom[side] = Math.min(decidingFrom[side], magnitude(one.limit()));
      }
      if (!holdsWhenEmpty && places[side] == NO_CEILING) {
        places[side] = ints;
        ints += isWide[one.aggregate()] ? 2 : 1;
      }
    }
    slotInts = ints;
    slots = new int[capacity * slotInts];
  }

  /**
   * A rule of thresholds alone that holds wherever that one does. It adds them to the list. A rule
   * may be a thousand levels deep, so this keeps its own stack.
   */
  private static AlertRule loosened(
      AlertRule whole, View view, List<AlertRule.Threshold> thresholds) {
    record Open(AlertRule.Junction junction, List<AlertRule> done) {}
    Deque<Open> open = new ArrayDeque<>();
    open.push(new Open(new AlertRule.Junction(true, List.of(whole)), new ArrayList<>()));
    while (true) {
      Open top = open.element();
      if (top.done().size() == top.junction().parts().size()) {
        open.pop();
        if (open.isEmpty()) {
          return top.done().get(0);
        }
        open.element().done().add(new AlertRule.Junction(top.junction().all(), top.done()));
        continue;
      }
      AlertRule part = top.junction().parts().get(top.done().size());
      if (part instanceof AlertRule.Threshold threshold) {
        thresholds.add(threshold);
        top.done().add(part);
      } else if (part instanceof AlertRule.Junction junction) {
        open.push(new Open(junction, new ArrayList<>()));
      } else {
        top.done().add(loosenedFormula(part, view, thresholds));
      }
    }
  }

  /** A formula can differ from that of an empty window only if one of its aggregates does. */
  private static AlertRule loosenedFormula(
      AlertRule rule, View view, List<AlertRule.Threshold> thresholds) {
    if (rule.holds(new ViewTotals(view), Measure.HIGH)) {
      return AlertRule.always();
    }
    List<AlertRule> parts = new ArrayList<>();
    for (int aggregate : ((AlertRule.Computed) rule).comparison().aggregates()) {
      parts.add(new AlertRule.Threshold(aggregate, Operator.GREATER, 0));
      if (mayBeLarge(view.aggregates().get(aggregate))) {
        parts.add(new AlertRule.Threshold(aggregate, Operator.LESS, 0));
      }
    }
    return loosened(new AlertRule.Junction(false, parts), view, thresholds);
  }

  /** If not, an event adds just 1 to its ceiling. */
  private static boolean mayBeLarge(Aggregate aggregate) {
    return aggregate.function() == Aggregate.Function.SUM
        && !aggregate.operand().equals(Literal.ONE);
  }

  /** Makes room for so many more hashes. To stay within {@code mostBytes} it gives up bits. */
  public void reserve(long hashes, long mostBytes) {
    long most = Math.max(LEAST_SLOTS, Math.min(mostBytes / Integer.BYTES, 1 << 30) / slotInts);
    long needed = Math.min(size + hashes, 1L << usedBits);
    if (needed > most * 7 / 8) {
      int bits = Long.SIZE - 1 - Long.numberOfLeadingZeros(most);
      if (bits < usedBits || capacity != 1 << usedBits) {
        resize(1 << Math.min(bits, usedBits), Math.min(bits, usedBits));
      }
    } else if (needed > capacity * 7L / 8
        || capacity > Math.min(most + most / 4, 8 * needed + LEAST_SLOTS)) {
      int wanted = (int) Math.min(Math.min(most, 1L << usedBits), needed * 7 / 4 + LEAST_SLOTS);
      if (wanted != capacity) {
        resize(wanted, usedBits);
      }
    }
  }

  /**
   * Brings the slots of the first so many hashes into the processor's cache. In a loop this short,
   * their misses overlap.
   */
  public void prefetch(int[] hashes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int home = homeOf(hashes[i] >>> (HASH_BITS - usedBits));
      sum += slots[home] + slots[Math.min(home + CACHE_LINE_INTS, slots.length - 1)];
    }
    prefetched = sum;
  }

  /** Adds a written partial, for which room was reserved. Returns {@link #mayHold} after that. */
  public boolean add(int hash, WireReader partial) {
    claim(hash >>> (HASH_BITS - usedBits));
    change(partial, 1);
    boolean mayHold = mayHoldHere();
    releaseIfUnused();
    return mayHold;
  }

  /** Takes out what has been added, however it was merged. Returns {@link #mayHold} before that. */
  public boolean subtract(int hash, WireReader partial) {
    boolean mayHold = mayHold(hash);
    if (slots[at] != 0) {
      change(partial, -1);
      releaseIfUnused();
    }
    return mayHold;
  }

  /** False only if no choice of the partials that it holds gives a key of this hash a grade. */
  public boolean mayHold(int hash) {
    find(hash >>> (HASH_BITS - usedBits));
    return mayHoldHere();
  }

  /** No rule holds for an empty window, so some comparison must come out otherwise than there. */
  private boolean mayHoldHere() {
    for (int side = 0; side < places.length; side++) {
      if (ceiling(side) >= decidingFrom[side]) {
        return rule.holds(ceilings, Measure.HIGH);
      }
    }
    return false;
  }

  /** Whether the ceilings come within about a quarter of what the rule asks for. */
  public boolean isNear(int hash) {
    find(hash >>> (HASH_BITS - usedBits));
    return slots[at] != 0 && rule.holds(nearCeilings, Measure.HIGH);
  }

  /** Whether it has given up bits. */
  public boolean isCoarse() {
    return usedBits < HASH_BITS;
  }

  public long heapBytes() {
    return (long) Integer.BYTES * slots.length;
  }

  private long extreme(int aggregate, Measure measure) {
    return measure == Measure.LOW ? -ceiling(2 * aggregate + 1) : ceiling(2 * aggregate);
  }

  /** A full one has lost count, and so rules nothing out. */
  private long ceiling(int side) {
    long ceiling = get(slots, at, side);
    return ceiling == Integer.MAX_VALUE && !isWide[side / 2] ? Long.MAX_VALUE : ceiling;
  }

  private long get(int[] table, int slot, int side) {
    if (places[side] == NO_CEILING) {
      return 0;
    }
    int place = slot + places[side];
    return isWide[side / 2]
        ? ((long) table[place + 1] << Integer.SIZE) | Integer.toUnsignedLong(table[place])
        : table[place];
  }

  private void change(WireReader partial, int sign) {
    for (int head = partial.natural(); !Partial.isEnd(head); head = partial.natural()) {
      long weight = partial.zigzagIf(1);
      Partial.skipValue(head, partial);
      int aggregate = Partial.aggregateOf(head);
      boolean isCarry = Partial.hasValue(head) && isWide[aggregate];
      raise(
          2 * aggregate + (weight < 0 ? 1 : 0),
          sign * (isCarry ? Long.MAX_VALUE : magnitude(weight)));
    }
  }

  private static long magnitude(long number) {
    return number == Long.MIN_VALUE ? Long.MAX_VALUE : Math.abs(number);
  }

  private void raise(int side, long amount) {
    long full = isWide[side / 2] ? Long.MAX_VALUE : Integer.MAX_VALUE;
    long before = get(slots, at, side);
    if (places[side] == NO_CEILING || before == full) {
      return;
    }
    long after = amount > full - before ? full : before + amount;
    if (after < 0) {
      throw new IllegalStateException("A partial left a screen that it had not entered.");
    }
    slots[at + places[side]] = (int) after;
    if (isWide[side / 2]) {
      slots[at + places[side] + 1] = (int) (after >>> Integer.SIZE);
    }
  }

  private int homeOf(int bits) {
    return (int) (((long) bits * capacity) >>> usedBits) * slotInts;
  }

  private int next(int slot) {
    return slot + slotInts == slots.length ? 0 : slot + slotInts;
  }

  /** Goes to the slot with those bits, or to the empty one that they would get. */
  private void find(int bits) {
    int slot = homeOf(bits);
    while (slots[slot] != 0 && slots[slot] != bits + 1) {
      slot = next(slot);
    }
    at = slot;
  }

  private void claim(int bits) {
    find(bits);
    size += slots[at] == 0 ? 1 : 0;
    slots[at] = bits + 1;
  }

  private void releaseIfUnused() {
    for (int i = 1; i < slotInts; i++) {
      if (slots[at + i] != 0) {
        return;
      }
    }
    int free = at;
    // With a slot for every hash, none is away from its home.
    for (int slot = next(at); capacity < (1 << usedBits) && slots[slot] != 0; slot = next(slot)) {
      int fromHome = Math.floorMod(slot - homeOf(slots[slot] - 1), slots.length);
      if (fromHome >= Math.floorMod(slot - free, slots.length)) {
        System.arraycopy(slots, slot, slots, free, slotInts);
        free = slot;
      }
    }
    Arrays.fill(slots, free, free + slotInts, 0);
    size--;
  }

  private void resize(int newCapacity, int newBits) {
    int[] old = slots;
    int droppedBits = usedBits - newBits;
    capacity = newCapacity;
    usedBits = newBits;
    slots = new int[capacity * slotInts];
    size = 0;
    for (int slot = 0; slot < old.length; slot += slotInts) {
      if (old[slot] != 0) {
        claim((old[slot] - 1) >>> droppedBits);
        for (int side = 0; side < places.length; side++) {
          raise(side, get(old, slot, side));
        }
      }
    }
  }
}
