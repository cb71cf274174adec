package io.tidemark.cli.use;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.use.RecentIds.Verdict;
import io.tidemark.event.Event;
import io.tidemark.time.Stamp;
import org.junit.jupiter.api.Test;

class RecentIdsTest {
  @Test
  void aCopyThatDiffersIsRefusedForAtLeastAPeriodAndThenForgotten() {
    var recent = new RecentIds(100);
    Event first = Event.authorization("a", "m", 5);
    assertThat(recent.admit(Event.signal("a", "m"), 0)).isEqualTo(Verdict.NEW);
    assertThat(recent.admit(first, 99)).isEqualTo(Verdict.NEW);
    assertThat(recent.admit(first.withSent(7), 99)).isEqualTo(Verdict.REPEAT);
    assertThat(recent.admit(Event.authorization("a", "other", 6), 100)).isEqualTo(Verdict.NEW);

    assertThat(recent.admit(Event.authorization("a", "m", 6), 199)).isEqualTo(Verdict.CONFLICT);
    assertThat(recent.admit(first.withDevice("d"), 199)).isEqualTo(Verdict.CONFLICT);
    assertThat(recent.admit(first.withStamp(new Stamp(1, 2)), 199)).isEqualTo(Verdict.CONFLICT);

    assertThat(recent.admit(Event.authorization("a", "m", 6), 400)).isEqualTo(Verdict.NEW);
  }

  @Test
  void anEventIsForgottenOnlyWhenAllItsCopiesWereRefused() {
    var recent = new RecentIds(100);
    Event first = Event.authorization("a", "m", 5);
    Event mended = Event.authorization("a", "m", 900);
    recent.admit(first, 0);
    recent.admit(first, 100);

    recent.refused(first);
    assertThat(recent.admit(mended, 101)).isEqualTo(Verdict.CONFLICT);

    recent.refused(first);
    assertThat(recent.admit(mended, 102)).isEqualTo(Verdict.NEW);
  }
}
