package io.tidemark.owner.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.PageView;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class PagePoolTest {
  /** The pages are stored ones, as at a start, and share their marks to spare the heap. */
  @Test
  void aPartitionRemembersTwoLongHorizonsOfShortWindowsWithOneEventEach() {
    Settings settings = Settings.of(Map.of("window", "10ms", "horizon", "3h"));
    PartitionState state = new PartitionState(settings, 0, new TableHash(1));
    CopyFlags marks = new CopyFlags(1);
    List<String> halts = new ArrayList<>();

    try {
      for (long time = 0; time < 7 * 3_600 * Micros.SECOND; time += settings.windowMicros()) {
        state.pages.adopt(new PageView(time, 1, time, time, time, 0, marks, null, null));
        if (time % (60 * Micros.SECOND) == 0) {
          state.pages.expireBefore(time - state.influence.rememberedMicros());
        }
      }
    } catch (IllegalStateException e) {
      assertThat(e).hasMessageContaining("need over 2097152 pages");
      halts.add(e.getMessage());
    }

    KnownBug.expectFailure("long-horizon-halts-partition", () -> assertThat(halts).isEmpty());
  }
}
