package io.tidemark.owner.answers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.owner.archive.DamagedException;
import io.tidemark.query.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

class PairListWarmUpTest {
  @Test
  void itListsFullPagesThatFollowOneAnother() throws DamagedException {
    List<Answer.PairPage> pages = PairListWarmUp.pages();

    assertThat(pages.stream().flatMap(page -> page.pairs().stream()).distinct()).hasSize(8_000);
  }
}
