package io.tidemark.recovery.folder;

import io.tidemark.history.History;
import io.tidemark.host.Host;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.LogCut;
import java.io.IOException;
import java.util.List;

/** A node's journal, and what guards the folder that it is in. */
public record OpenFolder(Journal journal, FolderGuard guard) {
  /** For a cluster that has left no identity. */
  public static OpenFolder open(Host host, History history, long segmentBytes, List<LogCut> cuts)
      throws IOException {
    return open(host, history, segmentBytes, cuts, List.of());
  }

  /**
   * Reads the journal, judges the folder, and only then opens the journal. It blocks.
   *
   * @param segmentBytes {@link Journal#SEGMENT_BYTES}, or less so that a short run closes many
   *     files
   * @param cuts for a start that installs an accepted loss, at most one of a lane
   * @param endedParents as {@link EndedIdentities#parents}
   * @throws UnusableFolderException if the folder is another node's, or has other settings or
   *     another format
   */
  public static OpenFolder open(
      Host host, History history, long segmentBytes, List<LogCut> cuts, List<Integer> endedParents)
      throws IOException {
    Journal.Unopened found = Journal.read(host, history);
    var verdict =
        new FolderVerdict(host, found.replay(), new EndedIdentities(host.disk(), endedParents));
    Journal journal = found.open(segmentBytes, cuts, verdict);
    return new OpenFolder(journal, verdict.guard());
  }
}
