package io.tidemark.cli.use;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.time.Stamp;
import org.junit.jupiter.api.Test;

class RecentIdsTest {
  @Test
  void aCopyThatDiffersIsRefusedForAtLeastAPeriodAndThenForgotten() {
    var recent = new RecentIds(100);
    Event first = Event.authorization("a", "m", 5);
    assertThat(recent.admit(Event.signal("a", "m"), 0)).isTrue();
    assertThat(recent.admit(first, 99)).isTrue();
    assertThat(recent.admit(first.withSent(7), 99)).isTrue();
    assertThat(recent.admit(Event.authorization("a", "other", 6), 100)).isTrue();

    assertThat(recent.admit(Event.authorization("a", "m", 6), 199)).isFalse();
    assertThat(recent.admit(first.withDevice("d"), 199)).isFalse();
    assertThat(recent.admit(first.withStamp(new Stamp(1, 2)), 199)).isFalse();

    assertThat(recent.admit(Event.authorization("a", "m", 6), 400)).isTrue();
  }
}
