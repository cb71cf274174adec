package io.tidemark.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.Ranges;
import io.tidemark.lane.MissingEntries.Kind;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostWindowsTest {
  @Test
  void aSavedRecordOfALossAfterALaneWasClosedIsIgnored() {
    var expected = new LostWindows(Ranges.NONE, Ranges.of(7, 8), Ranges.NONE);

    WireWriter out = Ranges.NONE.writeTo(new WireWriter());
    Ranges.of(7, 8).with(Micros.NEVER, Micros.NEVER + 1).writeTo(out);
    byte[] inConfiguration = Ranges.NONE.writeTo(out).toBytes();
    assertThat(LostWindows.read(new WireReader(inConfiguration))).isEqualTo(expected);

    List<MissingEntries> inLostHistory =
        List.of(
            new MissingEntries(3, 3, 7, 7, Kind.UNPAIRED),
            new MissingEntries(5, 5, Micros.NEVER, Micros.NEVER, Kind.UNPAIRED));
    assertThat(LostWindows.of(inLostHistory)).isEqualTo(expected);
  }
}
