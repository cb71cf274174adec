package io.tidemark.lane.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import java.util.List;
import org.junit.jupiter.api.Test;

class TermSearchTest {
  private static final List<TermEnd> REPLACED = List.of(new TermEnd(14, 1), new TermEnd(20, 2));
  private static final List<TermEnd> FIRST_TERM_ALONE = List.of(new TermEnd(20, 1));

  private final TermSearch search = new TermSearch(new Range(10, 20));

  TermSearchTest() {
    search.offer(1, Ranges.of(0, 25));
    search.offer(2, Ranges.of(14, 22));
  }

  @Test
  void eachChoiceIsTriedOnceAndOneThatDidNotComeIsTriedAgainLast() {
    assertThat(search.next(List.of())).contains(REPLACED);
    search.postpone(REPLACED);
    assertThat(search.next(List.of())).contains(FIRST_TERM_ALONE);
    search.reject(FIRST_TERM_ALONE);
    assertThat(search.next(List.of())).isEmpty();
    assertThat(search.next(List.of())).contains(REPLACED);
  }

  @Test
  void noTermIsChosenThatAKnownEndRulesOut() {
    assertThat(search.next(List.of(new TermEnd(30, 1)))).contains(FIRST_TERM_ALONE);
  }

  /** There are 2^199 ways from the end back to the entry that nobody has. */
  @Test
  void aGapThatCannotBeCoveredCostsLittleHoweverManyTermsAreOffered() {
    var wide = new TermSearch(new Range(0, 300));
    for (long term = 1; term <= 200; term++) {
      wide.offer(term, Ranges.of(term, 300));
    }
    assertThat(wide.next(List.of())).isEmpty();
  }
}
