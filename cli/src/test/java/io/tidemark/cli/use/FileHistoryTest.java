package io.tidemark.cli.use;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.use.FileHistory.Entry;
import io.tidemark.cluster.Settings;
import io.tidemark.server.http.ingest.FileProgress;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileHistoryTest {
  private static final SentFile FILE = new SentFile("day.csv", "", 1, 2, 100, true);

  @Test
  void twoRunsNeedNoLookUpsOnlyIfNoCopiesCanLieOverTwoHorizonsApart() {
    Entry first = claim(100 * SECOND, 100 * SECOND, 0, 50);
    var history = new FileHistory(0, 0, "t", List.of(first));
    long lastSafe = 129 * SECOND + SECOND / 2;

    assertThat(rivals(history, claim(lastSafe, lastSafe, 49, 100))).isEmpty();
    assertThat(rivals(history, claim(lastSafe, lastSafe + 1, 49, 100))).containsExactly(first);
    assertThat(rivals(history, claim(900 * SECOND, 900 * SECOND, 50, 100))).isEmpty();
    assertThat(rivals(history, claim(900 * SECOND, 100 * SECOND, 0, 100))).isEmpty();
    // The first one's copies may come a horizon after its sent, however early this claim is.
    assertThat(rivals(history, claim(70 * SECOND, 70 * SECOND, 0, 100))).containsExactly(first);
  }

  @Test
  void anAcceptedLossVoidsWhatWasCalledSaved() {
    List<Entry> done = List.of(new Entry(1, "t", new FileProgress(1, 2, 0, 100, 100, 0, 100, 0)));

    assertThat(new FileHistory(0, 0, "t", done).savedBefore(FILE, 0)).isEqualTo(100);
    assertThat(new FileHistory(0, 1, "t", done).savedBefore(FILE, 0)).isZero();
  }

  @Test
  void runsWithOtherOptionsThatBeganTogetherBothStop() {
    Entry other = new Entry(2, "t", new FileProgress(9, 2, 0, 0, 100, 2, 0, 0));
    var history = new FileHistory(0, 0, "t", List.of(claim(1, 1, 0, 100), other));

    assertThat(history.withOtherOptions(FILE, history.roundFor(FILE, false))).contains(other);
    assertThat(history.roundFor(FILE, true)).isOne();
  }

  @Test
  void anotherTokenCannotOpenARoundForOneThatHasSentTheFile() {
    Entry later = new Entry(2, "other", new FileProgress(1, 2, 7, 0, 100, 2, 0, 0));
    List<Entry> entries = List.of(claim(1, 1, 0, 100), later);

    assertThat(new FileHistory(0, 0, "t", entries).roundFor(FILE, false)).isZero();
    assertThat(new FileHistory(0, 0, "new", entries).roundFor(FILE, false)).isEqualTo(7);
  }

  private static List<Entry> rivals(FileHistory history, Entry own) {
    return history.rivalsOf(own, FILE, Settings.DEFAULTS);
  }

  private static Entry claim(long timeMicros, long sent, long from, long to) {
    return new Entry(timeMicros, "t", new FileProgress(1, 2, 0, from, to, sent, 0, 0));
  }
}
