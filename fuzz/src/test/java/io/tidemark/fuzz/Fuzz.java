package io.tidemark.fuzz;

import com.sun.management.ThreadMXBean;
import io.tidemark.cli.audit.EntryDecoders;
import io.tidemark.client.ClientReplies;
import io.tidemark.history.HistoryDecoders;
import io.tidemark.server.runtime.ClusterFiles;
import io.tidemark.server.transport.PeerPort;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** The list of targets, and Jazzer's way in. {@code fuzz/run} starts it. */
public final class Fuzz {
  /** {@code weight} is its share of the inputs: those that run whole nodes are slow. */
  record Listed(String name, int weight, Supplier<FuzzTarget> maker) {}

  static final List<Listed> TARGETS =
      List.of(
          new Listed("peer-messages", 2, PeerMessages::new),
          new Listed("view-messages", 1, ViewMessages::new),
          new Listed("restart", 1, DataFolder::restart),
          new Listed("saved-events", 3, SavedEvents::new),
          new Listed("http", 30, HttpRequests::new),
          new Listed("json", 200, JsonBodies::new),
          new Listed("binary-requests", 30, BinaryRequests::new),
          new Listed("live-queries", 20, LiveQueries::new),
          new Listed("client-replies", 20, ClientReplies::new),
          new Listed("journal", 30, DataFolder::journal),
          new Listed("archive", 30, DataFolder::archive),
          new Listed("peer-port", 100, PeerPort::new),
          new Listed("history", 100, HistoryDecoders::new),
          new Listed("link-messages", 30, LinkMessages::new),
          new Listed("gateway-messages", 10, GatewayMessages::new),
          new Listed("cluster-file", 50, ClusterFiles::new),
          new Listed("sql", 30, SqlStatements::new),
          new Listed("event-files", 50, EventFiles::new),
          new Listed("workload", 50, Codecs::workload),
          new Listed("directory", 100, Codecs::directory),
          new Listed("query", 200, Codecs::query),
          new Listed("answer", 200, Codecs::answer),
          new Listed("saved-batch", 200, Codecs::savedBatch),
          new Listed("lane-entry", 200, EntryDecoders::new),
          new Listed("confirmation", 100, Codecs::confirmation),
          new Listed("receipts", 100, Codecs::receipts),
          new Listed("pair-cursor", 100, Codecs::pairCursor));

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static FuzzTarget target;

  private Fuzz() {}

  /** Shares a number of inputs among the targets that are named after it, or among all. */
  public static void main(String[] args) {
    List<Listed> chosen =
        args.length == 1 ? TARGETS : Arrays.stream(args).skip(1).map(Fuzz::named).toList();
    int weights = chosen.stream().mapToInt(Listed::weight).sum();
    for (Listed each : chosen) {
      System.out.println(
          each.name() + " " + (Long.parseLong(args[0]) * each.weight() / weights + 1));
    }
  }

  /** Takes a target's name, and the folder to put its seeds in. */
  public static void fuzzerInitialize(String[] args) throws Exception {
    target = named(args[0]).maker().get();
    List<byte[]> seeds = target.seeds();
    for (int i = 0; i < seeds.size(); i++) {
      Files.write(Path.of(args[1], "seed-" + i), seeds.get(i));
    }
    // Instrumenting a whole node's classes must not count against the first input's time.
    target.read(seeds.get(0));
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    check(target, input);
  }

  static void check(FuzzTarget target, byte[] input) throws Exception {
    long bytes = allocatedBy(target, input);
    // Loading classes allocates too, and a live node may load others for the same input's repeat.
    for (long loaded = -1; bytes > target.allowanceBytes(); bytes = allocatedBy(target, input)) {
      long loadedBefore = loaded;
      loaded = ManagementFactory.getClassLoadingMXBean().getTotalLoadedClassCount();
      if (loaded == loadedBefore) {
        throw new AssertionError(input.length + " bytes of input made it allocate " + bytes + ".");
      }
    }
  }

  private static long allocatedBy(FuzzTarget target, byte[] input) throws Exception {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    target.read(input);
    LoggedFailures.rethrow();
    return THREADS.getCurrentThreadAllocatedBytes() - before;
  }

  private static Listed named(String name) {
    return TARGETS.stream()
        .filter(each -> each.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "There is no target '"
                        + name
                        + "'. Choose from "
                        + TARGETS.stream().map(Listed::name).toList()
                        + "."));
  }
}
