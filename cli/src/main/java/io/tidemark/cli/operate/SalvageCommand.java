package io.tidemark.cli.operate;

import io.tidemark.cli.audit.DataFolders;
import io.tidemark.cluster.Layout;
import io.tidemark.lane.fenced.SalvageMark;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "salvage",
    description = {
      "Lets a lane that has lost most of its disks go on from a surviving copy. Saved events may be lost; without --yes it only says which.",
      "Stop EVERY node first, and start them all afterwards: running nodes remember entries that the surviving copy may lack."
    },
    footer = {
      "%nExamples:",
      "  tidemark salvage --dir /tmp/six",
      "  tidemark salvage --data /var/lib/tidemark --lane london-0 --yes"
    })
public final class SalvageCommand implements Callable<Integer> {
  @Option(
      names = {"--dir", "--data"},
      required = true,
      paramLabel = "D",
      description =
          "A cluster's folder, or a surviving node's data folder. A holder whose folder is not found there counts as lost.")
  private List<Path> roots;

  @Option(names = "--lane", paramLabel = "NODE", description = "Only this node's lane.")
  private List<String> only = new ArrayList<>();

  @Option(names = "--yes", description = "Accepts the loss, and marks the surviving copies.")
  private boolean confirmed;

  @Spec private CommandSpec spec;

  private final Map<Integer, FolderDisk> disks = new TreeMap<>();
  private final Map<Integer, JournalReader> journals = new TreeMap<>();
  private final List<Closeable> locks = new ArrayList<>();
  private Layout layout;

  @Override
  public Integer call() throws IOException {
    try {
      open(DataFolders.find(roots));
      int[] lanes = chosenLanes().filter(this::isStranded).toArray();
      PrintWriter out = spec.commandLine().getOut();
      if (lanes.length == 0) {
        out.println(
            "No lane here has both a surviving copy and most of its disks lost. Nothing was changed.");
        return 0;
      }
      for (int lane : lanes) {
        salvage(lane, out);
      }
      out.println(
          confirmed
              ? "The surviving copies are marked. Start every node, then run audit."
              : "Nothing was changed. If those disks are gone for good, run this again with --yes.");
      return confirmed ? 0 : 1;
    } finally {
      for (Closeable lock : locks) {
        lock.close();
      }
    }
  }

  private void open(DataFolders folders) throws IOException {
    layout = folders.layout();
    for (Map.Entry<Integer, Path> folder : folders.byNode().entrySet()) {
      FolderDisk disk = new FolderDisk(folder.getValue());
      Closeable lock = disk.lock();
      if (lock == null) {
        throw new SetupException(
            name(folder.getKey()) + " is running. Stop every node before a salvage.");
      }
      locks.add(lock);
      disks.put(folder.getKey(), disk);
      journals.put(folder.getKey(), JournalReader.open(disk));
    }
  }

  private IntStream chosenLanes() {
    for (String name : only) {
      if (layout.cluster().numberOf(name) < 0) {
        throw new SetupException("There is no node " + name + ". A lane has its home node's name.");
      }
    }
    return IntStream.range(0, layout.cluster().size())
        .filter(lane -> only.isEmpty() || only.contains(name(lane)));
  }

  private boolean isStranded(int lane) {
    int survivors = survivors(lane).size();
    return survivors > 0 && 2 * survivors < layout.holders(lane).length;
  }

  private List<Integer> survivors(int lane) {
    return Arrays.stream(layout.holders(lane))
        .filter(
            node -> journals.containsKey(node) && SalvageMark.survives(journals.get(node), lane))
        .boxed()
        .toList();
  }

  private void salvage(int lane, PrintWriter out) throws IOException {
    List<Integer> survivors = survivors(lane);
    int best =
        Collections.max(
            survivors, Comparator.comparingLong(node -> journals.get(node).committed(lane)));
    long committed = journals.get(best).committed(lane);
    long safeBefore = journals.get(best).frontierAt(lane, committed);
    // No promise was ahead of true time when it was made. The margin is for this machine's clock.
    long now = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    long resumeAt = Math.max(now, safeBefore) + 2 * layout.settings().maxUncertainty();
    out.printf(
        """
        Lane %s has lost its copies on %s. The copy on %s is sure up to entry %d.
          Safe:        every event that %1$s saved with an earliest before %s.
          May be lost: any event that %1$s confirmed as saved with an earliest from then on.
                       Finals that counted one may differ from other nodes' and from an audit.
          The lane's frontier resumes at %s.
        """,
        name(lane),
        Arrays.stream(layout.holders(lane))
            .filter(node -> !survivors.contains(node))
            .mapToObj(this::name)
            .collect(Collectors.joining(" and ")),
        name(best),
        committed,
        describe(safeBefore),
        describe(resumeAt));
    if (confirmed) {
      SalvageMark.write(disks.get(best), lane, resumeAt);
    }
  }

  private String name(int node) {
    return layout.cluster().name(node);
  }

  private static String describe(long time) {
    return time == Micros.BEGINNING
        ? "the lane's start"
        : time + " (" + Instant.EPOCH.plus(time, ChronoUnit.MICROS) + ")";
  }
}
