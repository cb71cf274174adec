package io.tidemark.cli.use;

import io.tidemark.event.Event;
import io.tidemark.input.InputRow;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds a spreadsheet's rows of totals, which are valid payments. There are three signs: a label
 * such as Total, an amount that is the sum of the rows above, and being the last row. Any two make
 * a row suspect.
 */
final class TotalsRows {
  private static final String WORDS =
      "(grand |sub-?)?totals?|totale|totaal|sum|summe|gesamt(summe|ergebnis)?|zwischensumme|somme|suma";
  private static final Predicate<String> IS_LABEL =
      Pattern.compile("(?i)\\W*(" + WORDS + ")\\W*").asMatchPredicate();

  /** As in "Bakery Total". */
  private static final Predicate<String> HAS_LABEL =
      Pattern.compile("(?i)\\b(" + WORDS + ")\\b").asPredicate();

  /** Of fewer rows, the sum is too often the next payment by chance. */
  private static final int TELLING_ROWS = 3;

  private static final String REMEDY = " Delete the row, or if it is an event, add --no-totals.";

  private long sum;
  private long sumSinceSubtotal;
  private long rows;
  private InputRow.@Nullable Sound last;
  private boolean lastIsSum;
  private boolean lastRepeatsKey;

  /** Returns the row, or a fault in its place. */
  InputRow judge(InputRow row) {
    if (!(row instanceof InputRow.Sound sound)) {
      return row;
    }
    Event event = sound.event();
    long amount = event.amount();
    lastIsSum = amount != 0 && (amount == sum || amount == sumSinceSubtotal);
    lastRepeatsKey = last != null && last.event().key().equals(event.key());
    if (lastIsSum && isLabelled(event, HAS_LABEL)) {
      sumSinceSubtotal = 0;
      last = null;
      return fault(sound, "its label says so, and its amount is the sum of the rows above");
    }
    sum += amount;
    sumSinceSubtotal += amount;
    rows += amount == 0 ? 0 : 1;
    last = sound;
    return row;
  }

  /** What only the end of the input shows. */
  Optional<InputRow.Faulty> judgeLast() {
    if (last != null && rows > 1 && isLabelled(last.event(), IS_LABEL)) {
      return Optional.of(fault(last, "it is the last, and its label says so"));
    } else if (last != null && lastIsSum && rows > TELLING_ROWS) {
      return Optional.of(
          fault(last, "it is the last, and its amount is the sum of the rows above"));
    }
    return Optional.empty();
  }

  /** For an input whose last row is sent all the same. */
  Optional<String> notice() {
    return last == null || !((lastIsSum && rows > 2) || judgeLast().isPresent())
        ? Optional.empty()
        : Optional.of(
            "Line %s may be a row of totals. It is taken to be an event.".formatted(last.line()));
  }

  /** For the latest row. A key that the row above has too is a merchant's, such as Total Wine. */
  private boolean isLabelled(Event event, Predicate<String> label) {
    return label.test(event.id()) || (!lastRepeatsKey && label.test(event.key()));
  }

  private static InputRow.Faulty fault(InputRow row, String why) {
    return new InputRow.Faulty(
        row.line(), row.id(), "This looks like a row of totals: " + why + "." + REMEDY);
  }
}
