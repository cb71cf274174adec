package io.tidemark.cli.audit;

import io.tidemark.cluster.CompiledView;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Field;
import io.tidemark.history.Boundary;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.SeriesKind;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A checkpoint with every kind of line. */
public final class CheckpointSample {
  private CheckpointSample() {}

  public static List<String> lines() {
    Boundary mark = SeriesKind.LANE.origin().after(new HistoryRecord(0, 9, 8, new byte[1]));
    List<Checkpoint.ChainEnd> ends =
        List.of(
            new Checkpoint.ChainEnd(0, mark, 5), new Checkpoint.ChainEnd(1, mark, Micros.NEVER));
    var script =
        new MemberChange.Define(
            0,
            7,
            1,
            List.of(new Field("card", Field.Type.STRING)),
            List.of("old"),
            List.of(new CompiledView("v", "CREATE", new byte[] {1})),
            List.of(),
            MemberChange.Define.Rules.CUT_SHORT_AT_EDGE);
    return Checkpoint.of(
            "a b",
            Settings.DEFAULTS,
            9,
            new TreeMap<>(Map.of(0, mark, 18, mark)),
            ends,
            3,
            Checkpoint.Statements.of(List.of(new Proposal(2, 1, script))))
        .toText()
        .lines()
        .toList();
  }
}
