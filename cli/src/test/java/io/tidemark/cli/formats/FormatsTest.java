package io.tidemark.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.StateFile;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.wire.Format;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/** No format's bytes change under the same version. See {@code docs/internals/formats.md}. */
class FormatsTest {
  private static final Path RELEASED = Path.of("src/test/resources/formats/released");
  private static final Path UNRELEASED = RELEASED.resolveSibling("unreleased");

  /** Set by {@code check/update-formats}: "unreleased", and the names of released formats. */
  private static final List<String> TO_UPDATE =
      List.of(System.getProperty("formats.update", "").split(" ", -1));

  private static Map<String, ClassNode> classes;
  private static WriterOutlines outlines;

  static Stream<Format> written() {
    return Stream.of(Format.values()).filter(format -> format.scope() != Format.Scope.RETIRED);
  }

  @BeforeAll
  static void readClasses() throws IOException {
    classes = ProductClasses.read();
    outlines = new WriterOutlines(classes);
  }

  @ParameterizedTest
  @MethodSource("written")
  void aFormatIsAsItsVersionWasRecorded(Format format) throws IOException {
    SortedMap<String, String> found = new TreeMap<>(outlines.of(format));
    FormatSamples.of(format).forEach(sample -> found.put(sample, "FormatSamples"));
    assertThat(found)
        .as("what is known of %s. Give it a sample, or a home in WriterOutlines", format)
        .isNotEmpty();
    List<String> lines =
        found.entrySet().stream().map(one -> one.getKey() + " # " + one.getValue()).toList();

    String name = format + "-" + format.version() + ".txt";
    boolean isReleased = Files.exists(RELEASED.resolve(name));
    Path file = (isReleased ? RELEASED : UNRELEASED).resolve(name);
    if (TO_UPDATE.contains(isReleased ? format.name() : "unreleased")) {
      Files.createDirectories(file.getParent());
      Files.write(file, lines);
    }

    List<String> recorded = Files.exists(file) ? Files.readAllLines(file) : List.of();
    List<String> changes =
        Stream.concat(lacking("- ", recorded, lines), lacking("+ ", lines, recorded)).toList();
    assertThat(changes)
        .withFailMessage(
            "%s differs from %s:%n%s%n%s",
            format,
            file,
            String.join("\n", changes),
            isReleased
                ? "That version is released. Raise it in Format, go on reading what is stored, and run check/update-formats. If only the code changed, and no byte, run check/update-formats "
                    + format
                : "That version is not released yet. If the change is meant, run check/update-formats")
        .isEmpty();
  }

  /** The lines that the others lack, whichever class they name. */
  private static Stream<String> lacking(String sign, List<String> lines, List<String> others) {
    List<String> known = others.stream().map(line -> line.replaceFirst(" # .*", "")).toList();
    return lines.stream()
        .filter(line -> !known.contains(line.replaceFirst(" # .*", "")))
        .map(sign::concat);
  }

  @Test
  void everyVersionThatAReleaseStoredOrGaveToUsersIsStillRead() throws IOException {
    List<Path> files = list(RELEASED);
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      String[] name = file.getFileName().toString().split("[-.]", -1);
      Format format = Format.valueOf(name[0]);
      if (format.scope() != Format.Scope.PEERS && format.scope() != Format.Scope.CLIENTS) {
        assertThat(format.reads(Integer.parseInt(name[1]))).as("%s is read", file).isTrue();
      }
    }
  }

  /** A node takes a file that it can't decode for damaged, so no answer need show this. */
  @ParameterizedTest
  @MethodSource("io.tidemark.cli.formats.RecordedCluster#all")
  void noStateFileOfAnEarlierReleaseReadsAsMissing(RecordedCluster recorded, @TempDir Path dir)
      throws Exception {
    recorded.unpack(dir);
    for (Path folder : list(dir.resolve("data"))) {
      List<StateFile<?>> present =
          stateFiles().stream().filter(file -> Files.exists(folder.resolve(file.path()))).toList();
      assertThat(present).isNotEmpty();
      for (StateFile<?> file : present) {
        assertReadAndWrittenAlike(file, folder);
      }
    }
  }

  private static <T> void assertReadAndWrittenAlike(StateFile<T> file, Path folder)
      throws IOException {
    var disk = new FolderDisk(folder);
    Path path = folder.resolve(file.path());
    byte[] before = Files.readAllBytes(path);
    assertThat(file.read(disk)).as("%s", path).isPresent();
    if (file.format().scope() != Format.Scope.RETIRED
        && file.formatVersion(disk).orElseThrow() == file.format().version()) {
      file.write(disk, file.read(disk).orElseThrow());
      assertThat(path).hasBinaryContent(before);
    }
  }

  private static List<StateFile<?>> stateFiles() throws ReflectiveOperationException {
    List<StateFile<?>> files = new ArrayList<>();
    for (ClassNode type : classes.values()) {
      for (FieldNode declared : type.fields) {
        if (declared.desc.equals(Type.getDescriptor(StateFile.class))
            && Modifier.isStatic(declared.access)) {
          Field field = Class.forName(type.name.replace('/', '.')).getDeclaredField(declared.name);
          field.setAccessible(true);
          files.add((StateFile<?>) field.get(null));
        }
      }
    }
    return files;
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
