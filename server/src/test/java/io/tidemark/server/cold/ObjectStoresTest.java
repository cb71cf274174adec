package io.tidemark.server.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.ColdUrl;
import io.tidemark.cluster.Settings;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both kinds of store do what the engine counts on. */
class ObjectStoresTest {
  private static ObjectStore at(String url) {
    return ObjectStores.at(ColdUrl.parse(url));
  }

  @Test
  void aFolderKeepsTheContract(@TempDir Path dir) throws Exception {
    assertContract("file:" + dir.resolve("not/yet/there"));
  }

  @Test
  void aFolderIsNotUsedWhileAnotherLiesAtItsPath(@TempDir Path dir) throws Exception {
    Path root = dir.resolve("cold");
    ObjectStore store = at("file:" + root);
    store.create("a", new byte[1], 1);
    Files.move(root, dir.resolve("unmounted"));

    assertThatThrownBy(() -> store.create("b", new byte[1], 1)).hasMessageContaining("Mount");
    assertThat(root).doesNotExist();
    at("file:" + root).create("other", new byte[1], 1);
    assertThatThrownBy(() -> store.list("", 9)).hasMessageStartingWith(root + " is no longer");

    Files.move(root, dir.resolve("other"));
    Files.move(dir.resolve("unmounted"), root);
    assertThat(store.list("", 9)).containsExactly("a");
  }

  @Test
  @Tag("slow")
  void aBucketKeepsTheContract() throws Exception {
    try (S3Server server = new S3Server()) {
      assertContract(server.url());
      ObjectStore store = at(server.url());
      List<String> names = IntStream.range(1_000, 2_100).mapToObj(i -> "many/" + i).toList();
      names.parallelStream().forEach(name -> store.create(name, new byte[1], 1));
      assertThat(store.list("many/", Integer.MAX_VALUE)).isEqualTo(names);
      assertThatThrownBy(() -> at(server.url().replace("history", "absent")).read("a", 0, 1))
          .isInstanceOf(ColdStoreException.class)
          .hasMessageContaining("404 NoSuchBucket");
    }
  }

  private static void assertContract(String url) throws Exception {
    ObjectStore store = at(url);
    assertThat(store.list("", 9)).isEmpty();
    assertThat(store.create("00000001/b/x.1", new byte[] {1, 2, 3, 4}, 3)).isTrue();
    assertThat(store.create("00000001/b/x.1", new byte[] {9}, 1)).isFalse();
    assertThat(store.read("00000001/b/x.1", 0, 99)).hasValue(new byte[] {1, 2, 3});
    assertThat(store.read("00000001/b/x.1", 1, 1)).hasValue(new byte[] {2});
    assertThat(store.read("00000001/b/x.1", 7, 1)).hasValue(new byte[0]);
    assertThat(store.read("00000001/b/y", 0, 1)).isEmpty();

    byte[] large = new byte[17 << 20];
    new Random(1).nextBytes(large);
    assertThat(store.create("00000001/b/x.2", large, large.length)).isTrue();
    assertThat(store.create("00000001/b/x.2", large, large.length)).isFalse();
    assertThat(
            Arrays.equals(store.read("00000001/b/x.2", 0, large.length + 1).orElseThrow(), large))
        .isTrue();
    assertThat(ObjectStores.bytesOf(ColdUrl.parse(url), 1)).isEqualTo(large.length + 3);

    store.create("00000001/b/z", large, 1);
    assertThat(store.list("", 9)).containsExactly("00000001/");
    assertThat(store.list("00000001/b/x", 9)).containsExactly("00000001/b/x.1", "00000001/b/x.2");
    assertThat(store.list("00000001/b/", 1)).containsExactly("00000001/b/x.1");
    store.delete("00000001/b/x.1");
    store.delete("00000001/b/x.1");
    assertThat(store.list("00000001/b/", 9)).containsExactly("00000001/b/x.2", "00000001/b/z");

    for (int round = 0; round < 20; round++) {
      String name = "race/" + round;
      List<Integer> winners =
          IntStream.range(0, 4)
              .parallel()
              .filter(i -> store.create(name, new byte[] {(byte) i}, 1))
              .boxed()
              .toList();
      assertThat(winners).containsExactly((int) store.read(name, 0, 1).orElseThrow()[0]);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/mnt/secret",
        "file:secret",
        "file://secret/cold",
        "s3://key:secret@bucket/cold",
        "s3://bucket?password=secret",
        "s3://bucket?endpoint=http://key:secret@host",
        "s3://bucket?endpoint=secret",
        "s3://bucket/a secret",
        "s3:secret",
        "https://secret"
      })
  void aBadUrlIsRefusedWithoutBeingRepeated(String url) {
    assertThatThrownBy(() -> Settings.of(Map.of("cold", url)))
        .hasMessageStartingWith("Bad URL for cold: ")
        .hasMessageNotContaining("secret");
  }
}
