package io.tidemark.gossip;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.SeenEntries;
import io.tidemark.lane.Sighting;
import io.tidemark.lane.Trails;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import org.junit.jupiter.api.Test;

class LateNewsTest {
  private static final Sighting FIRST = new Sighting(new CommitPoint(0, 7, 1, 70), 71);
  private static final Sighting NEXT = new Sighting(new CommitPoint(0, 8, 1, 80), 81);

  private final Layout layout = new Layout(Cluster.standard(3, Settings.DEFAULTS));
  private long nowMicros = 100 * SECOND;
  private final ClusterProgress witness = node();
  private final ClusterProgress asker = node();

  @Test
  void anAnswerThatWasHeldUpBringsItsEntryButNoNews() {
    witness.noteRead(0, FIRST);
    long askedAtMicros = nowMicros;
    WireReader answer = message(witness, true);
    nowMicros += 2 * SECOND;

    asker.merge(answer, askedAtMicros);

    assertThat(asker.seen().newest(0)).contains(FIRST.entry());
    assertThat(asker.trails().of(0).sightings()).isEmpty();
  }

  @Test
  void norDoesAnAnswerToAnEarlierProcess() {
    witness.noteRead(0, FIRST);

    asker.merge(message(witness, true), Micros.BEGINNING);

    assertThat(asker.trails().of(0).sightings()).isEmpty();
  }

  @Test
  void newsIsPassedOnThoughAPingHasBroughtANewerEntry() {
    ClusterProgress relay = node();
    witness.noteRead(0, FIRST);
    relay.noteRead(0, NEXT);
    witness.merge(message(relay, false), Micros.BEGINNING);

    asker.merge(message(witness, true), nowMicros - 200 * MILLI);

    assertThat(asker.seen().newest(0)).contains(NEXT.entry());
    assertThat(asker.trails().of(0).sightings()).containsExactly(FIRST);
  }

  private ClusterProgress node() {
    return new ClusterProgress(() -> layout, new SeenEntries(), new Trails(), () -> nowMicros);
  }

  private static WireReader message(ClusterProgress from, boolean isAnswer) {
    WireWriter out = new WireWriter();
    from.writeTo(out, isAnswer);
    return new WireReader(out.toBytes());
  }
}
