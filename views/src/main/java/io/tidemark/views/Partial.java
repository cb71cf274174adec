package io.tidemark.views;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What some events of one key, within one step, add to a view.
 *
 * <p>The law: however a step's events are shared out among partials, and in whatever order those
 * are merged, the result has the same effect on {@link ViewTotals}. Its size grows with the number
 * of distinct values, and not with the number of events.
 */
public final class Partial {
  /** Events that have the same roles, and that one aggregate need not tell apart. */
  static final class Term {
    final int aggregate;
    final int roles;

    /** For a count of distinct values, the value. For a sum, whether the addends are negative. */
    final Object group;

    /** For a count of distinct values, how many events there are. For a sum, their sum. */
    long weight;

    @Nullable Term nextOfGroup;

    Term(int aggregate, int roles, Object group, long weight) {
      this.aggregate = aggregate;
      this.roles = roles;
      this.group = group;
      this.weight = weight;
    }
  }

  private static final int MAX_TERMS_WITHOUT_INDEX = 12;
  private static final int OWN_BYTES = 128;
  private static final int SUM_TERM_BYTES = 48;

  /** Here or in a {@link ViewTotals}: with its entry in a map, but without its characters. */
  private static final int DISTINCT_VALUE_BYTES = 128;

  private static final int FORM_BITS = 2;
  private static final int SUM_FORM = 0;
  private static final int STRING_FORM = 1;
  private static final int INTEGER_FORM = 2;
  private static final int END_FORM = 3;

  private final List<Term> terms = new ArrayList<>(4);
  private @Nullable Map<Object, Term> byGroup;
  private boolean hasFiled;
  private long heapBytes = OWN_BYTES;

  /**
   * Adds an event.
   *
   * @param row one that the view {@link View#takes takes}
   * @param roles from {@link Hop#roles}
   */
  public void add(View view, @Nullable Object[] row, int roles) {
    hasFiled |= (roles & Hop.FILED) != 0;
    forEachTerm(view, row, (aggregate, group, weight) -> addTerm(aggregate, roles, group, weight));
  }

  /** Writes the partial of one event, without making it. */
  public static void writeEvent(View view, @Nullable Object[] row, int roles, WireWriter out) {
    forEachTerm(
        view, row, (aggregate, group, weight) -> writeTerm(aggregate, roles, group, weight, out));
    writeEnd((roles & Hop.FILED) != 0, out);
  }

  private interface EventTerms {
    void accept(int aggregate, Object group, long weight);
  }

  private static void forEachTerm(View view, @Nullable Object[] row, EventTerms terms) {
    for (int i = 0; i < view.aggregates().size(); i++) {
      Aggregate aggregate = view.aggregates().get(i);
      Object value = aggregate.operand().of(row);
      if (value == null || !aggregate.filter().accepts(row)) {
        continue;
      }
      boolean isSum = aggregate.function() == Aggregate.Function.SUM;
      long weight = isSum ? (Long) value : 1;
      terms.accept(i, isSum ? weight < 0 : value, weight);
    }
  }

  /** Whether one of its events is filed in the step, even if no aggregate's filter takes it. */
  public boolean hasFiled() {
    return hasFiled;
  }

  /** About how much memory it takes while its step is in a window. */
  public long heapBytes() {
    return heapBytes;
  }

  public void write(WireWriter out) {
    terms.forEach(term -> writeTerm(term.aggregate, term.roles, term.group, term.weight, out));
    writeEnd(hasFiled, out);
  }

  /** Merges a partial that {@link #write} or {@link #writePiece} wrote into this one. */
  public void merge(WireReader in) {
    int head = in.natural();
    for (; head % (1 << FORM_BITS) != END_FORM; head = in.natural()) {
      long weight = in.zigzag();
      Object group =
          switch (head % (1 << FORM_BITS)) {
            case STRING_FORM -> in.string();
            case INTEGER_FORM -> Long.valueOf(in.zigzag());
            default -> Boolean.valueOf(weight < 0);
          };
      head >>= FORM_BITS;
      addTerm(head >> Hop.ROLE_BITS, head % (1 << Hop.ROLE_BITS), group, weight);
    }
    hasFiled |= head != END_FORM;
  }

  /** Into how many pieces it can be taken apart. Each has one distinct value, or none. */
  public int pieces() {
    return terms.size();
  }

  /** Equal for all pieces, of any partials, that have the same distinct value. */
  public int pieceHash(int piece) {
    return terms.get(piece).group.hashCode();
  }

  /** Writes a piece as a partial of its own, of which {@link #hasFiled} is false. */
  public void writePiece(int piece, WireWriter out) {
    Term term = terms.get(piece);
    writeTerm(term.aggregate, term.roles, term.group, term.weight, out);
    writeEnd(false, out);
  }

  List<Term> terms() {
    return terms;
  }

  private static void writeTerm(
      int aggregate, int roles, Object group, long weight, WireWriter out) {
    int form =
        group instanceof Boolean ? SUM_FORM : group instanceof String ? STRING_FORM : INTEGER_FORM;
    out.varint((((aggregate << Hop.ROLE_BITS) | roles) << FORM_BITS) | form).zigzag(weight);
    if (form == STRING_FORM) {
      out.string((String) group);
    } else if (form == INTEGER_FORM) {
      out.zigzag((Long) group);
    }
  }

  private static void writeEnd(boolean hasFiled, WireWriter out) {
    out.int8(((hasFiled ? 1 : 0) << FORM_BITS) | END_FORM);
  }

  static long heapBytesOf(Object distinctValue) {
    return DISTINCT_VALUE_BYTES + (distinctValue instanceof String text ? 2L * text.length() : 0);
  }

  void addTerm(int aggregate, int roles, Object group, long weight) {
    Term like = find(aggregate, roles, group);
    // Weights of one group have one sign. If it would change, the sum has outgrown this term.
    if (like != null && ((like.weight + weight) ^ weight) >= 0) {
      like.weight += weight;
      return;
    }
    Term term = new Term(aggregate, roles, group, weight);
    terms.add(term);
    heapBytes += group instanceof Boolean ? SUM_TERM_BYTES : heapBytesOf(group);
    if (byGroup != null) {
      term.nextOfGroup = byGroup.put(group, term);
    } else if (terms.size() > MAX_TERMS_WITHOUT_INDEX) {
      byGroup = new HashMap<>();
      for (Term each : terms) {
        each.nextOfGroup = byGroup.put(each.group, each);
      }
    }
  }

  /** The newest such term. */
  private @Nullable Term find(int aggregate, int roles, Object group) {
    if (byGroup != null) {
      Term term = byGroup.get(group);
      while (term != null && (term.aggregate != aggregate || term.roles != roles)) {
        term = term.nextOfGroup;
      }
      return term;
    }
    for (int i = terms.size() - 1; i >= 0; i--) {
      Term term = terms.get(i);
      if (term.aggregate == aggregate && term.roles == roles && term.group.equals(group)) {
        return term;
      }
    }
    return null;
  }
}
