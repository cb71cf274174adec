package io.tidemark.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartCacheTest {
  private static final String OUTPUT = "-XX:AOTCacheOutput=";

  @TempDir Path lib;
  private Path first;
  private Path second;
  private int trainings;

  @BeforeEach
  void install() throws IOException {
    first = Files.writeString(lib.resolve("a one.jar"), "a");
    second = Files.writeString(lib.resolve("b.jar"), "b");
  }

  @Test
  void itIsMadeOnceAndFoundWhateverTheOrderOfTheFolder() throws Exception {
    assertThat(cache("25.0.1").argumentBeside(List.of())).isEmpty();
    cache("25.0.1").make(this::train);
    var reordered = new StartCache(List.of(second, first), 25, "25.0.1");
    reordered.make(this::train);

    assertThat(trainings).isEqualTo(1);
    Path flags = Path.of(reordered.argumentBeside(List.of("-Xmx4g")).orElseThrow().substring(1));
    assertThat(Files.readAllLines(flags))
        .contains("\"-XX:AOTCache=" + reordered.file() + "\"")
        .endsWith("\"-cp\"", "\"" + first + File.pathSeparator + second + "\"");
  }

  @Test
  void anUpdateOfJavaOrOfAJarOutdatesIt() throws Exception {
    StartCache before = cache("25.0.1");
    before.make(this::train);
    assertThat(cache("25.0.2").exists()).isFalse();

    Files.setLastModifiedTime(second, FileTime.fromMillis(1_000_000));
    assertThat(cache("25.0.1").exists()).isFalse();

    cache("25.0.1").make(this::train);
    assertThat(before.file()).doesNotExist();
  }

  @Test
  void aTrainingThatFailsLeavesNothingToUse() throws Exception {
    StartCache.Training failing =
        flags -> {
          train(flags);
          throw new IOException("No space left on device");
        };
    assertThatThrownBy(() -> cache("25").make(failing)).isInstanceOf(IOException.class);
    assertThat(cache("25").exists()).isFalse();

    cache("25").make(this::train);
    assertThat(cache("25").exists()).isTrue();
  }

  @Test
  void itGivesWayToAUsersOwnFlagsForSharing() throws Exception {
    cache("25").make(this::train);
    for (String flag : List.of("-Xshare:off", "-XX:SharedArchiveFile=mine", "-XX:AOTMode=off")) {
      assertThat(cache("25").argumentBeside(List.of(flag))).as(flag).isEmpty();
    }
  }

  private StartCache cache(String java) {
    return new StartCache(List.of(first, second), 25, java);
  }

  private void train(List<String> flags) throws IOException {
    trainings++;
    String output = flags.stream().filter(one -> one.startsWith(OUTPUT)).findFirst().orElseThrow();
    Files.writeString(Path.of(output.substring(OUTPUT.length())), "classes");
  }
}
