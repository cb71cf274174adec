package io.tidemark.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32;

/**
 * The classes that nodes and gateways load and, from Java 25, how their methods are used, as the
 * JVM has saved them. With it, a process starts sooner and compiles sooner. See
 * journal/a-cache-for-starts.md.
 *
 * <p>It lies beside the jars, and is named after this very Java and these very jars, so after an
 * update of either it is not found. It is two files: the JVM's, and one with the flags that use it.
 * The second is written last, so no start finds half a cache. Starts only read.
 */
public final class StartCache {
  /** Runs a JVM with these flags until it ends by itself. */
  public interface Training {
    void run(List<String> flags) throws IOException, InterruptedException;
  }

  /** The JVM refuses to start if it has one of these besides a cache. */
  private static final List<String> CONFLICTS =
      List.of("-Xshare", "-XX:AOT", "Archive", "ClassList", "-XX:Flags", "OptionsFile", "@");

  private final int javaVersion;
  private final String classPath;
  private final Path folder;
  private final String name;

  /** The jars are in one folder. {@code java} tells this build of Java from any other. */
  StartCache(List<Path> jars, int javaVersion, String java) {
    List<String> paths = new ArrayList<>();
    var identity = new StringBuilder(java);
    // The JVM wants them in the same order each time, and that of a folder differs between disks.
    for (Path jar : jars.stream().sorted().toList()) {
      paths.add(jar.toString());
      identity.append(describe(jar));
    }
    var checksum = new CRC32();
    checksum.update(identity.toString().getBytes(UTF_8));
    this.javaVersion = javaVersion;
    this.classPath = String.join(File.pathSeparator, paths);
    this.folder = jars.get(0).resolveSibling("");
    this.name = prefix() + Long.toHexString(checksum.getValue());
  }

  /** Empty if this JVM's classes are not just a folder of jars, as in a test. */
  public static Optional<StartCache> ofThisJvm() {
    List<Path> jars = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path jar = Path.of(entry).toAbsolutePath();
      jars.add(jar);
      if (!entry.endsWith(".jar") || !jar.resolveSibling("").equals(jars.get(0).getParent())) {
        return Optional.empty();
      }
    }
    Path home = Path.of(System.getProperty("java.home"));
    String java = Runtime.version() + describe(home.resolve("lib/modules"));
    return Optional.of(new StartCache(jars, Runtime.version().feature(), java));
  }

  /** Archives and images keep a file's time only to the second. */
  private static String describe(Path path) {
    File file = path.toFile();
    return String.join(
        " ",
        "",
        file.getPath(),
        Long.toString(file.length()),
        Long.toString(file.lastModified() / 1_000));
  }

  /** The argument that makes Java use it, if it can. It must come after any class path. */
  static Optional<String> argument(Map<String, String> environment) {
    List<String> variables = new ArrayList<>(JvmFlags.JAVA_VARIABLES);
    variables.addAll(List.of("_JAVA_OPTIONS", "TIDEMARK_JAVA_OPTS"));
    return ofThisJvm()
        .flatMap(cache -> cache.argumentBeside(JvmFlags.flagsIn(variables, environment)));
  }

  Optional<String> argumentBeside(List<String> usersFlags) {
    boolean conflicts =
        usersFlags.stream().anyMatch(flag -> CONFLICTS.stream().anyMatch(flag::contains));
    return conflicts || !exists() ? Optional.empty() : Optional.of("@" + flagsFile());
  }

  public boolean exists() {
    return Files.isReadable(flagsFile()) && Files.isReadable(file());
  }

  public Path file() {
    return folder.resolve(name + ".cache");
  }

  private Path flagsFile() {
    return folder.resolve(name + ".args");
  }

  private String prefix() {
    return "start-" + javaVersion + "-";
  }

  /** Does nothing if it exists. Other processes that do the same wait for this one. */
  public void make(Training training) throws IOException, InterruptedException {
    if (exists()) {
      return;
    }
    try (var lock = FileChannel.open(folder.resolve("start.lock"), CREATE, WRITE)) {
      lock.lock();
      if (!exists()) {
        deleteOutdated();
        Path draft = folder.resolve(name + ".draft");
        training.run(flagsToSave(draft));
        publish(draft, file());
        Files.write(draft, flagsToUse().stream().map(StartCache::quote).toList());
        publish(draft, flagsFile());
      }
    }
  }

  /** Those of other Java releases stay, since a machine may use several. */
  private void deleteOutdated() throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, prefix() + "*")) {
      for (Path outdated : files) {
        Files.delete(outdated);
      }
    }
  }

  private static void publish(Path draft, Path target) throws IOException {
    draft.toFile().setWritable(true);
    // It is made by whoever installs, and read by the service's user.
    draft.toFile().setReadable(true, /* ownerOnly= */ false);
    try (var written = FileChannel.open(draft, WRITE)) {
      written.force(true);
    }
    Files.move(draft, target, ATOMIC_MOVE);
  }

  private List<String> flagsToSave(Path draft) {
    List<String> flags = JvmFlags.forAll(1);
    flags.addAll(List.of("-XX:+UseG1GC", "-Xmx1g", "-cp", classPath));
    // Adapters are machine code, and an image may run on another kind of processor.
    flags.addAll(
        javaVersion < 25
            ? List.of("-XX:ArchiveClassesAtExit=" + draft)
            : List.of(
                "-XX:AOTCacheOutput=" + draft,
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-AOTAdapterCaching"));
    return flags;
  }

  /** The JVM does without a cache that is damaged or does not fit its flags. That is no error. */
  private List<String> flagsToUse() {
    return List.of(
        (javaVersion < 25 ? "-XX:SharedArchiveFile=" : "-XX:AOTCache=") + file(),
        "-XX:+VerifySharedSpaces",
        javaVersion < 25 ? "-Xlog:cds*=off" : "-Xlog:aot*=off,cds*=off",
        "-cp",
        classPath);
  }

  private static String quote(String flag) {
    return '"' + flag.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
