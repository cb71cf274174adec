package io.tidemark.server.local;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The flags of every JVM that runs nodes, whether {@code node}, {@code up} or {@code bench} starts
 * it. They depend on its share of the machine, and never on the load that is expected. {@code
 * TIDEMARK_JAVA_OPTS} adds to and overrides them.
 */
public final class JvmFlags {
  private static final long GIB = 1024;

  /** More processes than this, and start-up time and memory matter more than speed. */
  private static final int CROWD = 64;

  /** What a node first takes of its heap. It holds 100,000 events a second on six nodes. */
  private static final long START_MIB = 384;

  private static final long MAX_START_MIB = GIB;

  /** Java reads flags from these by itself, but those on its command line would override them. */
  static final List<String> JAVA_VARIABLES = List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS");

  /**
   * Every process pays for compiling in its first minutes. The code is no slower: see
   * journal/after-the-columns.md.
   */
  private static final List<String> LESS_COMPILING =
      List.of(
          "-XX:MaxInlineLevel=8",
          "-XX:InlineSmallCode=1000",
          "-XX:FreqInlineSize=100",
          "-XX:LoopOptsCount=5");

  /**
   * The heap has its full size from the start, since G1 moves all new objects to untouched memory
   * whenever it grows. Only what is touched takes memory, and {@code EarlyMarking} asks for the
   * markings that keep that small. G1's own come when the heap is half full. See
   * journal/fresh-memory.md.
   */
  private static final List<String> FOLLOWING_LIVE_DATA =
      List.of(
          "-XX:+ExplicitGCInvokesConcurrent",
          "-XX:G1HeapWastePercent=1",
          "-XX:G1MixedGCCountTarget=4",
          "-XX:-G1UseAdaptiveIHOP",
          "-XX:InitiatingHeapOccupancyPercent=55",
          "-XX:GCTimeRatio=1");

  private JvmFlags() {}

  /**
   * Prints the flags for a node with a machine to itself, or for a {@code gateway}, for the
   * launcher. A second line has the argument for the {@link StartCache}, if there is one.
   */
  public static void main(String[] args) {
    System.out.println(
        String.join(
            " ",
            List.of(args).contains("gateway")
                ? forGateways(1, 1, System.getenv())
                : forNodes(1, 1)));
    StartCache.argument(System.getenv()).ifPresent(System.out::println);
  }

  /** For a process of {@code nodes} nodes, on a machine that it shares among {@code processes}. */
  static List<String> forNodes(int nodes, int processes) {
    return forNodes(nodes, processes, System.getenv());
  }

  /**
   * A gateway holds only the batches that are under way. So the simplest collector has pauses of a
   * few milliseconds, and needs no second core.
   */
  static List<String> forGateways(int gateways, int processes, Map<String, String> environment) {
    List<String> flags = forAll(processes);
    List<String> extra = flagsIn(List.of("TIDEMARK_JAVA_OPTS"), environment);
    List<String> users =
        Stream.concat(flagsIn(JAVA_VARIABLES, environment).stream(), extra.stream()).toList();
    if (users.stream().noneMatch(JvmFlags::choosesCollector)) {
      flags.add("-XX:+UseSerialGC");
    }
    ChosenHeap chosen = ChosenHeap.of(users);
    if (chosen.maxMib().isEmpty() && chosen.startMib().isEmpty()) {
      long heap = Math.min(heapMib(1, processes), GIB + 16L * gateways);
      long start = Math.min(heap, 96 + 4L * gateways);
      flags.addAll(
          List.of("-Xmx" + heap + "m", "-Xms" + start + "m", "-XX:NewSize=" + start / 2 + "m"));
    }
    flags.addAll(List.of("-XX:MetaspaceSize=96m", "-XX:CICompilerCount=2"));
    if (hugePagesOnRequest()) {
      // Each wake-up finds the address translations gone. See journal/a-gateways-cost.md.
      flags.add("-XX:+UseTransparentHugePages");
    }
    flags.addAll(LESS_COMPILING);
    flags.addAll(extra);
    return flags;
  }

  static List<String> forAll(int processes) {
    List<String> flags = new ArrayList<>();
    flags.add("-Dtidemark.processes=" + processes);
    flags.add("--enable-native-access=ALL-UNNAMED");
    if (Runtime.version().feature() >= 23) {
      flags.add("--sun-misc-unsafe-memory-access=allow");
    }
    flags.addAll(
        List.of(
            "-XX:-UsePerfData",
            "-XX:+ExitOnOutOfMemoryError",
            "-Dio.netty.leakDetection.level=disabled"));
    return flags;
  }

  static List<String> forNodes(int nodes, int processes, Map<String, String> environment) {
    List<String> flags = forAll(processes);
    List<String> extra = flagsIn(List.of("TIDEMARK_JAVA_OPTS"), environment);
    List<String> users =
        Stream.concat(flagsIn(JAVA_VARIABLES, environment).stream(), extra.stream()).toList();
    List<String> collectors = users.stream().filter(JvmFlags::choosesCollector).toList();
    boolean otherCollector = !collectors.stream().allMatch("-XX:+UseG1GC"::equals);
    ChosenHeap chosen = ChosenHeap.of(users);
    long heap =
        chosen.maxMib().orElse(Math.max(heapMib(nodes, processes), chosen.startMib().orElse(0)));
    flags.add("-Xmx" + heap + "m");
    flags.addAll(processes > CROWD ? frugal(chosen.startMib().orElse(32)) : fast(processes));
    if (processes <= CROWD) {
      // A node on its own machine may be given the hottest keys.
      long share = processes == 1 ? heap / 4 : heap / 16;
      long first = Math.min(heap, Math.max(START_MIB * nodes, Math.min(MAX_START_MIB, share)));
      boolean isOwn = chosen.startMib().isEmpty() && !otherCollector;
      boolean tended = isOwn && isGrantedAtOnce(heap);
      long start = chosen.startMib().orElse(tended ? heap : first);
      flags.add("-Xms" + start + "m");
      long young = Math.min(Math.min(first, start) * (processes == 1 ? 4 : 3) / 5, heap / 8);
      flags.add((otherCollector ? "-XX:NewSize=" : "-Xmn") + Math.max(1, young) + "m");
      flags.addAll(FOLLOWING_LIVE_DATA);
      flags.add("-XX:G1HeapRegionSize=" + regionMib(heap) + "m");
      // On a crowded machine, memory matters more than the time of its first touch.
      if (processes == 1 || 2 * processes <= Runtime.getRuntime().availableProcessors()) {
        if (tended) {
          flags.add("-Dtidemark.touch=true");
        } else if (!isOwn) {
          flags.add("-XX:+AlwaysPreTouch");
        }
      }
    }
    if (processes > CROWD || processes >= 3 * Runtime.getRuntime().availableProcessors()) {
      // So many optimising compilers would keep the cores from the nodes for minutes.
      flags.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:CICompilerCount=1"));
    }
    if (!collectors.isEmpty()) {
      flags.removeIf(JvmFlags::choosesCollector);
    }
    if (users.stream().anyMatch(flag -> flag.matches("-Xmn.*|-XX:(Max)?New(Size|Ratio)=.*"))) {
      flags.removeIf(flag -> flag.matches("-Xmn.*|-XX:NewSize=.*"));
    }
    // The JVM rounds a size up, so the user's own could be less than the start that follows from
    // it.
    extra.stream().filter(ChosenHeap.SETS_MAX.negate()).forEach(flags::add);
    return flags;
  }

  static List<String> flagsIn(List<String> variables, Map<String, String> environment) {
    return variables.stream()
        .flatMap(name -> Stream.of(environment.getOrDefault(name, "").split("\\s+")))
        .filter(flag -> !flag.isEmpty())
        .toList();
  }

  private static boolean choosesCollector(String flag) {
    return flag.matches("-XX:\\+Use\\w+GC");
  }

  /**
   * A share of 30 GiB, or 2 GiB a node if that is more; but all heaps fit in 60% of the machine.
   */
  private static long heapMib(int nodes, int processes) {
    long affordable = machineMib() * 6 / 10 / processes;
    return Math.max(96, Math.min(affordable, Math.max(30 * GIB / processes, 2 * GIB * nodes)));
  }

  private static long machineMib() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return system.getTotalMemorySize() >> 20;
  }

  /**
   * Linux counts a heap's first size as promised, touched or not. It refuses more than the machine
   * has, and under strict accounting usually more than half of that. {@code ulimit -d} counts it
   * too.
   */
  private static boolean isGrantedAtOnce(long heapMib) {
    return heapMib < machineMib()
        && kernelSetting("/proc/sys/vm/overcommit_memory").filter("2"::equals).isEmpty()
        && kernelLines("/proc/self/limits").stream()
            .noneMatch(line -> line.matches("Max data size +\\d.*"));
  }

  /**
   * G1 gives whole regions to an array of over half a region, which may waste as much as it takes.
   * A hot partition keeps up to half of the heap in 512 arrays of ids, and they must stay below
   * that.
   */
  private static long regionMib(long heapMib) {
    return Math.min(32, Long.highestOneBit(Math.max(1, heapMib / 160)));
  }

  private static List<String> frugal(long startMib) {
    return List.of("-XX:+UseSerialGC", "-Xms" + startMib + "m", "-Xss512k");
  }

  private static List<String> fast(int processes) {
    int cores = Math.max(1, Runtime.getRuntime().availableProcessors() / processes);
    List<String> flags =
        new ArrayList<>(
            List.of(
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=10",
                "-XX:MetaspaceSize=128m",
                // Looking for unused code takes the longest pauses, and a node makes little of it.
                "-XX:SweeperThreshold=50",
                "-XX:ParallelGCThreads=" + Math.min(8, cores + 1),
                "-XX:ConcGCThreads=" + (cores + 7) / 8,
                "-XX:CICompilerCount=" + Math.min(4, cores + 1)));
    flags.addAll(LESS_COMPILING);
    if (hugePagesOnRequest()) {
      flags.add("-XX:+UseTransparentHugePages");
    }
    return flags;
  }

  /** The JVM warns if it is asked for huge pages that the kernel does not give. */
  private static boolean hugePagesOnRequest() {
    return kernelSetting("/sys/kernel/mm/transparent_hugepage/enabled")
        .filter(modes -> !modes.contains("[never]"))
        .isPresent();
  }

  private static Optional<String> kernelSetting(String path) {
    return kernelLines(path).stream().findFirst();
  }

  private static List<String> kernelLines(String path) {
    try {
      return Files.readAllLines(Path.of(path));
    } catch (IOException e) {
      return List.of();
    }
  }
}
