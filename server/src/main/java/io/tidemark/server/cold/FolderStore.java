package io.tidemark.server.cold;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.ColdStoreException;
import io.tidemark.host.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Keeps each object as a file, on a file system that all nodes share. A file is written and synced
 * under another name, and then linked: unlike a rename, that fails if the name is taken, on NFS
 * too.
 *
 * <p>A mount that comes or goes puts another folder at the same path. So the store has an empty
 * folder with a random name in {@link #IDS}, and every call fails while the one that this process
 * first saw is not there.
 */
final class FolderStore implements ObjectStore {
  private static final String INCOMING = ".incoming";
  private static final String IDS = ".ids";

  /** An older file in {@link #INCOMING} is what a crash has left. */
  private static final Duration ABANDONED = Duration.ofDays(1);

  /** The JDK copies each read and write through a buffer of that size, and keeps the buffer. */
  private static final int STEP_BYTES = 1 << 20;

  private interface Call<T> {
    T make() throws IOException;
  }

  private final Path root;
  private volatile boolean isTidy;
  private Optional<Path> id = Optional.empty();

  FolderStore(Path root) {
    this.root = root;
  }

  @Override
  public boolean create(String name, byte[] content, int length) {
    return call(
        () -> {
          Path file = root.resolve(name);
          Path draft = incoming().resolve(UUID.randomUUID().toString());
          try {
            write(draft, content, length);
            makeBelowRoot(requireNonNull(file.getParent()));
            boolean isNew = link(file, draft);
            // Whoever made the file or its folders may have died before it synced them.
            for (Path folder = file.getParent();
                folder != null && folder.startsWith(root);
                folder = folder.getParent()) {
              sync(folder);
            }
            return isNew;
          } finally {
            Files.deleteIfExists(draft);
          }
        });
  }

  /** Never makes the root, which may have been taken away since the call began. */
  private Path makeBelowRoot(Path folder) throws IOException {
    if (!folder.equals(root) && !Files.isDirectory(folder)) {
      makeBelowRoot(requireNonNull(folder.getParent()));
      try {
        Files.createDirectory(folder);
      } catch (FileAlreadyExistsException madeMeanwhile) {
        if (!Files.isDirectory(folder)) {
          throw madeMeanwhile;
        }
      }
    }
    return folder;
  }

  private static boolean link(Path file, Path draft) throws IOException {
    try {
      Files.createLink(file, draft);
      return true;
    } catch (FileAlreadyExistsException taken) {
      return false;
    }
  }

  private static void write(Path file, byte[] content, int length) throws IOException {
    try (FileChannel out =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (int done = 0; done < length; ) {
        done += out.write(ByteBuffer.wrap(content, done, Math.min(STEP_BYTES, length - done)));
      }
      out.force(true);
    }
  }

  /** A root that it has to make is private, as a data folder is. */
  private Path incoming() throws IOException {
    if (id().isEmpty() && !Files.isDirectory(root)) {
      Path parent = Files.createDirectories(requireNonNull(root.getParent()));
      Files.createDirectories(
          root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      sync(parent);
    }
    if (id().isEmpty()) {
      Files.createDirectories(root.resolve(IDS).resolve(UUID.randomUUID().toString()));
      sync(root.resolve(IDS));
      requireSameFolder();
    }
    Path folder = makeBelowRoot(root.resolve(INCOMING));
    if (!isTidy) {
      Instant before = Instant.now().minus(ABANDONED);
      for (Path left : children(folder)) {
        long writtenMillis = left.toFile().lastModified();
        if (Instant.ofEpochMilli(writtenMillis).isBefore(before)) {
          Files.deleteIfExists(left);
        }
      }
      isTidy = true;
    }
    return folder;
  }

  @Override
  public Optional<byte[]> read(String name, long offset, int maxBytes) {
    return call(
        () -> {
          try (FileChannel in = FileChannel.open(root.resolve(name))) {
            byte[] bytes = new byte[(int) Math.max(0, Math.min(maxBytes, in.size() - offset))];
            for (int done = 0; done < bytes.length; ) {
              int step = Math.min(STEP_BYTES, bytes.length - done);
              int read = in.read(ByteBuffer.wrap(bytes, done, step), offset + done);
              if (read < 0) {
                return Optional.of(Arrays.copyOf(bytes, done));
              }
              done += read;
            }
            return Optional.of(bytes);
          } catch (NoSuchFileException absent) {
            return Optional.empty();
          }
        });
  }

  @Override
  public List<String> list(String prefix, int limit) {
    String folder = prefix.substring(0, prefix.lastIndexOf('/') + 1);
    return call(
        () ->
            children(root.resolve(folder)).stream()
                .map(child -> folder + child.getFileName())
                .filter(name -> name.startsWith(prefix) && !name.startsWith("."))
                .map(name -> Files.isDirectory(root.resolve(name)) ? name + "/" : name)
                .sorted()
                .limit(limit)
                .toList());
  }

  @Override
  public void delete(String name) {
    call(() -> Files.deleteIfExists(root.resolve(name)));
  }

  private static List<Path> children(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children.toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    }
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel names = FileChannel.open(folder)) {
      names.force(true);
    }
  }

  private synchronized Optional<Path> id() throws IOException {
    if (id.isEmpty()) {
      id = children(root.resolve(IDS)).stream().findFirst();
    }
    return id;
  }

  private void requireSameFolder() throws IOException {
    if (id().filter(Files::notExists).isPresent()) {
      throw new ColdStoreException(
          "%s is no longer the folder that was the cold store. Mount that again, or restart this node if the present one is right."
              .formatted(root));
    }
  }

  private <T> T call(Call<T> call) {
    try {
      requireSameFolder();
      T result = call.make();
      requireSameFolder();
      return result;
    } catch (ColdStoreException explained) {
      throw explained;
    } catch (IOException | UncheckedIOException | UnsupportedOperationException e) {
      throw new ColdStoreException("The cold store in %s fails: %s.".formatted(root, e));
    }
  }
}
