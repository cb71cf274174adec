package io.tidemark.simulator.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.event.Event;
import io.tidemark.lane.EntryContent;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Stamp;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

/** A joining node's lane has had two entries, and is then begun again with the same term. */
class RewrittenHistoryTest {
  private final RewrittenHistory history = new RewrittenHistory();
  private final Lane lane =
      (Lane)
          Proxy.newProxyInstance(
              Lane.class.getClassLoader(),
              new Class<?>[] {Lane.class},
              (proxy, method, arguments) ->
                  method.getName().equals("id") ? (Object) 0 : (Object) 1L);

  RewrittenHistoryTest() {
    read(1, entry(1), true);
    read(2, entry(2), true);
    read(1, entry(11), true);
  }

  @Test
  void aBackupMayBringBackEntriesWithoutEvents() {
    read(2, entry(12), false);
    read(2, entry(2), false);

    assertThatCode(history::requireNoConflict).doesNotThrowAnyException();
  }

  @Test
  void noneMayTakeThePlaceOfAnEntryWithAnEvent() {
    read(2, entry(12, Event.authorization("a", "shop", 1).withStamp(new Stamp(20, 21))), false);
    read(2, entry(2), false);

    assertThatThrownBy(history::requireNoConflict).hasMessageStartingWith("LOGS_AGREE");
  }

  @Test
  void aLaneThatHasJoinedDoesNotBeginAgain() {
    read(1, entry(21), false);

    assertThatThrownBy(history::requireNoConflict).hasMessageStartingWith("LOGS_AGREE");
  }

  @Test
  void aBackupMayBringBackTheLifeFromBeforeTheFirstLoss() {
    var whole = new RewrittenHistory();
    whole.readBeforeLoss(lane, 1, entry(1));
    whole.read(lane, 1, entry(11), () -> true, 0);
    whole.read(lane, 1, entry(1), () -> false, 0);

    assertThatCode(whole::requireNoConflict).doesNotThrowAnyException();
  }

  @Test
  void aLaneThatHasJoinedMayNotReplaceAnEntryFromBeforeTheFirstLoss() {
    var whole = new RewrittenHistory();
    whole.readBeforeLoss(lane, 1, entry(1));
    whole.read(lane, 1, entry(11), () -> false, 0);

    assertThatThrownBy(whole::requireNoConflict).hasMessageStartingWith("LOGS_AGREE");
  }

  private void read(long number, LaneEntry entry, boolean isJoining) {
    history.read(lane, number, entry, () -> isJoining, 0);
  }

  private static LaneEntry entry(long frontierMicros, Event... events) {
    EntryContent content = new EntryContent(1);
    for (Event event : events) {
      content.events().add(0, event);
    }
    return new LaneEntry(content.writeTo(LaneEntry.header(frontierMicros, 0, 0)).toBytes());
  }
}
