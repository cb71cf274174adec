package io.tidemark.views;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.KeyHash;
import io.tidemark.result.ViewKey;
import io.tidemark.views.expr.Expression;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What some events of one key, within one step, add to a view. It is a list of <em>terms</em>, each
 * for the events that have the same roles, and that one aggregate need not tell apart.
 *
 * <p>The law: however a step's events are shared out among partials, and in whatever order those
 * are merged, the result has the same effect on {@link ViewTotals}. Its size grows with the number
 * of distinct values, and not with the number of events.
 */
public final class Partial {
  /** Writes a column of the present row, as {@link ViewKey#writeValue} would. */
  public interface Values {
    boolean has(int column);

    void write(int column, WireWriter out);

    /** If not, the row gives that aggregate no term. */
    default boolean isNeededBy(int aggregate) {
      return true;
    }
  }

  /**
   * Takes a term. For a sum, the weight is the events' sum, and the value is empty unless it is a
   * {@link #CARRY}. For any other aggregate, the weight is how many events have that value.
   */
  interface Terms {
    void accept(int aggregate, int roles, long weight, byte[] value, int offset, int length);
  }

  private static final int MAX_TERMS_WITHOUT_INDEX = 12;

  private static final int OWN_BYTES = 160;
  private static final int TERM_BYTES = 48;

  private static final int FORM_BITS = 2;
  private static final int SUM_FORM = 0;
  private static final int DISTINCT_FORM = 1;
  private static final int END_FORM = 3;

  private static final byte[] NO_BYTES = {};

  /** The value of a sum's term whose weight is in units of 2^63. */
  private static final byte[] CARRY = TermValues.keyOf("").bytes();

  private static final int[] NO_INDEX = {};

  /** Two words for each term: its aggregate and roles with where its value ends, and its weight. */
  private long[] terms = new long[4];

  private byte[] values = NO_BYTES;

  /** A hash table of the terms' numbers, counted from 1. */
  private int[] index = NO_INDEX;

  private int count;
  private boolean hasFiled;

  /**
   * Adds an event.
   *
   * @param row one that the view {@link View#takes takes}
   * @param roles from {@link Hop#roles}
   */
  public void add(View view, @Nullable Object[] row, int roles) {
    WireWriter out = new WireWriter();
    writeEvent(view, row, roles, out);
    merge(new WireReader(out.array(), 0, out.size()));
  }

  /** Writes the partial of one event, without making it. */
  public static void writeEvent(View view, @Nullable Object[] row, int roles, WireWriter out) {
    writeEvent(view, row, valuesOf(row), roles, out);
  }

  /** Those of a row that has all of its columns. */
  public static Values valuesOf(@Nullable Object[] row) {
    return new Values() {
      @Override
      public boolean has(int column) {
        return row[column] != null;
      }

      @Override
      public void write(int column, WireWriter to) {
        ViewKey.writeValue(requireNonNull(row[column]), to);
      }
    };
  }

  /** The same for a row that has only the {@link View#computedColumns}. */
  public static void writeEvent(
      View view, @Nullable Object[] row, Values values, int roles, WireWriter out) {
    for (int i = 0; i < view.aggregates().size(); i++) {
      Aggregate aggregate = view.aggregates().get(i);
      if (aggregate.isOwn() || !values.isNeededBy(i) || !aggregate.filter().accepts(row)) {
        continue;
      }
      if (aggregate.function() != Aggregate.Function.SUM) {
        writeOperand(i, aggregate, row, values, roles, out);
      } else if (aggregate.operand().of(row) instanceof Long addend) {
        writeAddend(i, roles, addend, out);
      }
    }
    writeEnd((roles & Hop.FILED) != 0, out);
  }

  static void writeAddend(int aggregate, int roles, long addend, WireWriter out) {
    writeHead(aggregate << Hop.ROLE_BITS | roles, SUM_FORM, addend, out);
  }

  /** Writes the term of an aggregate that is no sum, unless its operand is null. */
  static void writeOperand(
      int number,
      Aggregate aggregate,
      @Nullable Object[] row,
      Values values,
      int roles,
      WireWriter out) {
    int kind = number << Hop.ROLE_BITS | roles;
    int column = aggregate.plainColumn();
    Object operand = column < 0 ? aggregate.operand().of(row) : null;
    if (operand != null) {
      TermValues.write(operand, writeHead(kind, DISTINCT_FORM, 1, out));
    } else if (column >= 0 && values.has(column)) {
      values.write(column, writeHead(kind, DISTINCT_FORM, 1, out));
    }
  }

  /** The column of {@link Values} that an expression is, or -1. */
  public static int plainColumn(Expression expression) {
    return expression instanceof Expression.Column column
            && column.index() != ViewCatalog.EVENT_TIME
        ? column.index()
        : -1;
  }

  /** Spells an expression's value as a term does. Returns false if it is null. */
  public static boolean writeValue(
      Expression expression, @Nullable Object[] row, Values values, WireWriter out) {
    int column = plainColumn(expression);
    Object value = column < 0 ? expression.of(row) : null;
    if (value != null) {
      TermValues.write(value, out);
    } else if (column >= 0 && values.has(column)) {
      values.write(column, out);
    } else {
      return false;
    }
    return true;
  }

  /** Whether one of its events is filed in the step, even if no aggregate's filter takes it. */
  public boolean hasFiled() {
    return hasFiled;
  }

  /** About how much memory it takes. */
  public long heapBytes() {
    return OWN_BYTES + (long) TERM_BYTES * count + 2L * startOf(count);
  }

  public void clear() {
    count = 0;
    index = NO_INDEX;
    hasFiled = false;
  }

  public void write(WireWriter out) {
    writeFrom(0, Integer.MAX_VALUE, out);
  }

  /**
   * Writes its {@link #pieces} from that one on as one partial, until {@code out} has so many
   * bytes. Returns the first that is left.
   */
  public int writeFrom(int piece, int fullBytes, WireWriter out) {
    int term = piece;
    while (term < count && (term == piece || out.size() < fullBytes)) {
      writeTerm(term++, out);
    }
    writeEnd(hasFiled, out);
    return term;
  }

  /** Merges a partial that {@link #write} or {@link #writePiece} wrote into this one. */
  public void merge(WireReader in) {
    hasFiled |= read(in, this::addTerm);
  }

  /** Passes on the terms of a written partial, and returns its {@link #hasFiled}. */
  static boolean read(WireReader in, Terms sink) {
    int head = in.natural();
    for (; !isEnd(head); head = in.natural()) {
      long weight = in.zigzagIf(1);
      int offset = in.position();
      skipValue(head, in);
      pass(head >> FORM_BITS, weight, in.array(), offset, in.position(), sink);
    }
    return head != END_FORM;
  }

  /**
   * Reads a written partial, and throws {@link MalformedException} unless that view can have it.
   */
  public static void check(WireReader in, View view) {
    for (int head = in.natural(); !isEnd(head); head = in.natural()) {
      long weight = in.zigzagIf(1);
      int offset = in.position();
      skipValue(head, in);
      int length = in.position() - offset;
      int number = aggregateOf(head);
      Aggregate aggregate =
          number < view.aggregates().size() ? view.aggregates().get(number) : null;
      if (aggregate == null
          || aggregate.isOwn()
          || (aggregate.function() == Aggregate.Function.SUM
              ? length > CARRY.length
              : length == 0 || weight <= 0)) {
        throw new MalformedException("A partial has a term that fits no aggregate of its view.");
      } else if (aggregate.isExtreme()) {
        TermValues.readNumber(in.array(), offset, length);
      }
    }
  }

  /** A written term is {@code head:natural weight:zigzag value}. The last head has no term. */
  static boolean isEnd(int head) {
    return (head & END_FORM) == END_FORM;
  }

  static int aggregateOf(int head) {
    return head >> (FORM_BITS + Hop.ROLE_BITS);
  }

  static boolean hasValue(int head) {
    return (head & END_FORM) == DISTINCT_FORM;
  }

  static void skipValue(int head, WireReader in) {
    if (hasValue(head)) {
      ViewKey.skipValue(in);
    }
  }

  void forEachTerm(Terms sink) {
    for (int term = 0; term < count; term++) {
      pass(kindOf(term), terms[2 * term + 1], values, startOf(term), startOf(term + 1), sink);
    }
  }

  private static void pass(int kind, long weight, byte[] bytes, int from, int to, Terms sink) {
    sink.accept(kind >> Hop.ROLE_BITS, kind % (1 << Hop.ROLE_BITS), weight, bytes, from, to - from);
  }

  /** Into how many pieces it can be taken apart. Each has one distinct value, or none. */
  public int pieces() {
    return count;
  }

  /** Equal for all pieces, of any partials of this process, that have the same distinct value. */
  public int pieceHash(int piece) {
    return (int) DistinctValues.hash(values, startOf(piece), lengthOf(piece));
  }

  /** The same in every process, so that what is sorted by it can be replayed. */
  public long fixedPieceHash(int piece) {
    return KeyHash.hash(values, startOf(piece), lengthOf(piece));
  }

  /** Writes a piece as a partial of its own, of which {@link #hasFiled} is false. */
  public void writePiece(int piece, WireWriter out) {
    writeTerm(piece, out);
    writeEnd(false, out);
  }

  private void writeTerm(int term, WireWriter out) {
    int form = lengthOf(term) == 0 ? SUM_FORM : DISTINCT_FORM;
    writeHead(kindOf(term), form, terms[2 * term + 1], out)
        .raw(values, startOf(term), lengthOf(term));
  }

  private static WireWriter writeHead(int kind, int form, long weight, WireWriter out) {
    return out.varint(kind << FORM_BITS | form).zigzag(weight);
  }

  static void writeEnd(boolean hasFiled, WireWriter out) {
    out.int8(((hasFiled ? 1 : 0) << FORM_BITS) | END_FORM);
  }

  private int kindOf(int term) {
    return (int) (terms[2 * term] >>> Integer.SIZE);
  }

  private int startOf(int term) {
    return term == 0 ? 0 : (int) terms[2 * term - 2];
  }

  private int lengthOf(int term) {
    return startOf(term + 1) - startOf(term);
  }

  void addTerm(int aggregate, int roles, long weight, byte[] value, int offset, int length) {
    int kind = aggregate << Hop.ROLE_BITS | roles;
    if (count <= MAX_TERMS_WITHOUT_INDEX) {
      for (int term = 0; term < count; term++) {
        if (addTo(term, kind, weight, value, offset, length)) {
          return;
        }
      }
    } else {
      if (2 * count >= index.length) {
        reindex();
      }
      int slot = slotOf(kind, value, offset, length);
      for (; index[slot] != 0; slot = slot + 1 & index.length - 1) {
        if (addTo(index[slot] - 1, kind, weight, value, offset, length)) {
          return;
        }
      }
      index[slot] = count + 1;
    }
    append(kind, weight, value, offset, length);
  }

  /** The weights of one term have one sign. What outgrows it goes to a term of carries. */
  private boolean addTo(int term, int kind, long weight, byte[] value, int offset, int length) {
    long before = terms[2 * term + 1];
    if (kindOf(term) != kind
        || (before ^ weight) < 0
        || lengthOf(term) != length
        || (length > 0
            && !Arrays.equals(
                values, startOf(term), startOf(term + 1), value, offset, offset + length))) {
      return false;
    }
    long sum = before + weight;
    terms[2 * term + 1] = sum;
    if ((sum ^ weight) < 0 || sum == Long.MIN_VALUE) {
      carry(term, Long.signum(weight));
    }
    return true;
  }

  private void carry(int term, int sign) {
    terms[2 * term + 1] ^= Long.MIN_VALUE;
    pass(kindOf(term), sign, CARRY, 0, CARRY.length, this::addTerm);
  }

  private void append(int kind, long weight, byte[] value, int offset, int length) {
    int start = startOf(count);
    if (2 * count == terms.length) {
      terms = Arrays.copyOf(terms, 4 * count);
    }
    if (start + length > values.length) {
      values = Arrays.copyOf(values, 2 * (start + length));
    }
    System.arraycopy(value, offset, values, start, length);
    terms[2 * count] = (long) kind << Integer.SIZE | (start + length);
    terms[2 * count++ + 1] = weight;
  }

  private int slotOf(int kind, byte[] value, int offset, int length) {
    return ((int) DistinctValues.hash(value, offset, length) + 31 * kind) & index.length - 1;
  }

  private void reindex() {
    index = new int[4 * Integer.highestOneBit(count)];
    for (int term = 0; term < count; term++) {
      int slot = slotOf(kindOf(term), values, startOf(term), lengthOf(term));
      while (index[slot] != 0) {
        slot = slot + 1 & index.length - 1;
      }
      index[slot] = term + 1;
    }
  }
}
