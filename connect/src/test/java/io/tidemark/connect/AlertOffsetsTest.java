package io.tidemark.connect;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.query.AlertPosition;
import io.tidemark.result.ViewOutline;
import io.tidemark.testkit.OldStatements;
import io.tidemark.views.sql.SqlChange;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Test;

/** What earlier releases have stored, after their own statements and after today's. */
class AlertOffsetsTest {
  private static final String SQL =
      """
      CREATE OR REPLACE VIEW v AS SELECT key, COUNT(*) AS n
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND))
      GROUP BY key, window_start, window_end HAVING n > 0""";

  private Layout layout = new Layout(Cluster.standard(1, Settings.DEFAULTS));

  @Test
  void anOffsetAtTheNextEdgeSkipsNothingOfAVersionWithShorterSteps() {
    String first = run(SQL.formatted(60), 10, true);
    run(SQL.formatted(1), 70, false);

    for (var stored : inBothForms(first, 120 * SECOND + "-")) {
      AlertPosition position = read(stored).orElseThrow();
      assertThat(position.endMicros()).isEqualTo(60 * SECOND + 1);
      // First comes the old version's last window, which the switch has cut short.
      assertThat(position.nextEndMicros(layout.schema(), "v")).isEqualTo(71 * SECOND);
      assertThat(AlertPosition.before(71 * SECOND + 1).nextEndMicros(layout.schema(), "v"))
          .isEqualTo(72 * SECOND);
    }
  }

  @Test
  void oneBehindAWindowThatTwoViewsShareGoesOnWithTheLaterViewsPartOfIt() {
    String first = run(SQL.formatted(60), 10, true);
    run(SQL.formatted(60).replace("AS n", "AS m").replace("n > 0", "m > 0"), 20, true);

    for (var stored : inBothForms(first, 60 * SECOND + 1 + "-")) {
      AlertPosition position = read(stored).orElseThrow();
      assertThat(position.nextView(layout.schema(), "v"))
          .isEqualTo(ViewOutline.find(layout.schema(), "v"));
      assertThat(position.nextEndMicros(layout.schema(), "v")).isEqualTo(60 * SECOND);
    }
  }

  @Test
  void oneOfAViewThatAnEarlierReleaseHasDroppedIsRefused() {
    String first = run(SQL.formatted(1), 10, true);
    run("DROP VIEW v", 20, true);
    run(SQL.formatted(1), 30, false);

    for (var stored : inBothForms(first, 12 * SECOND + "-")) {
      assertThatThrownBy(() -> read(stored))
          .hasMessageContainingAll("was dropped", "reset this connector's offsets");
    }
    assertThat(read(Map.of())).isEmpty();
    assertThatThrownBy(() -> AlertOffsets.requireWholeHistory("v", layout.schema()))
        .hasMessageContaining("tidemark.from");
  }

  @Test
  void aSourceWithoutOneNeedsAStartOnlyIfAnEarlierReleaseHasReplacedItsView() {
    run(SQL.formatted(1), 10, true);
    Layout once = layout;
    run(SQL.formatted(2), 20, false);
    assertThatCode(() -> AlertOffsets.requireWholeHistory("v", layout.schema()))
        .doesNotThrowAnyException();

    layout = once;
    run(SQL.formatted(2), 20, true);
    assertThatThrownBy(() -> AlertOffsets.requireWholeHistory("v", layout.schema()))
        .hasMessageContainingAll("tidemark.from", String.valueOf(22 * SECOND));
  }

  /** As 0.2.0 and 0.3.0 stored it. */
  private static List<Map<Object, Object>> inBothForms(String identity, String position) {
    return List.of(
        Map.of(Map.of("view", identity), Map.of("position", position)),
        Map.of(Map.of("alerts", "v"), Map.of("view", identity, "position", position)));
  }

  private Optional<AlertPosition> read(Map<Object, Object> stored) {
    var reader =
        Proxy.newProxyInstance(
            OffsetStorageReader.class.getClassLoader(),
            new Class<?>[] {OffsetStorageReader.class},
            (self, method, arguments) -> stored.get(arguments[0]));
    return AlertOffsets.read((OffsetStorageReader) reader, layout.schema(), "V");
  }

  /** Returns the view's identity, as earlier releases spelled it. */
  private String run(String sql, long second, boolean isOld) {
    MemberChange.Define change =
        SqlChange.compile(sql, layout.schema(), layout.settings(), 0).orElseThrow();
    layout =
        layout.after(new Proposal(second * SECOND, 1, isOld ? OldStatements.of(change) : change));
    return ViewOutline.find(layout.schema(), "v")
        .map(view -> view.id() + " since " + view.sinceMicros())
        .orElse("");
  }
}
