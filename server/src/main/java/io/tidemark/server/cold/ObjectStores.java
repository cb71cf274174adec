package io.tidemark.server.cold;

import io.tidemark.cluster.ColdUrl;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Finds the store that a URL names. Nothing is reached before its first call. */
public final class ObjectStores {
  private ObjectStores() {}

  public static ObjectStore at(ColdUrl url) {
    return url instanceof ColdUrl.Bucket bucket
        ? new S3Store(bucket)
        : new FolderStore(Path.of(((ColdUrl.Folder) url).path()));
  }

  /** What one cluster's objects take. It lists them all. */
  public static long bytesOf(ColdUrl url, int identity) throws IOException {
    String folder = ColdStore.folderOf(identity);
    if (url instanceof ColdUrl.Bucket bucket) {
      return new S3Store(bucket).bytesBelow(folder);
    }
    try (Stream<Path> paths = Files.walk(Path.of(((ColdUrl.Folder) url).path(), folder))) {
      return paths.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
