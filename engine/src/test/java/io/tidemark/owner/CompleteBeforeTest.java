package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Kind;
import io.tidemark.query.CompleteBefore;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.time.Micros;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompleteBeforeTest {
  private final OwnerFixture owner = new OwnerFixture(List.of(authorization("a", 5, 700, 1_100)));
  private final int partition = owner.partitionOf(KEY);
  private final List<Query> withPairs =
      List.of(
          new Query.KeyResult(partition, KEY, ms(0)),
          new Query.Window(partition, ms(0)),
          new Query.Pairs(partition, KEY, ms(0), Grade.POSSIBLE, null, null, 9),
          new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, "a", null));

  @Test
  void everyProvisionalAnswerNamesItsOwnersFrontierAndNoFinalDoes() {
    Query list = new Query.Events(partition, KEY, ms(0), 9);
    owner.settle(ms(300), ms(800));
    assertThat(withPairs).map(this::frontierIn).containsOnly(ms(300));
    assertThat(frontierIn(list)).isEqualTo(ms(300));
    assertThat(frontierIn(new Query.Changes(partition, 0, KeyFilter.ALL, false)))
        .isEqualTo(ms(300));

    owner.settle(ms(1_050));
    assertThat(withPairs).map(this::frontierIn).containsOnly(ms(1_050));
    assertThat(frontierIn(list)).isEqualTo(Micros.NEVER);

    owner.settle(ms(5_000));
    assertThat(withPairs).map(this::frontierIn).containsOnly(Micros.NEVER);
  }

  private long frontierIn(Query query) {
    return CompleteBefore.of(owner.ask(query, 0));
  }
}
