package io.tidemark.server.runtime;

import io.tidemark.host.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A node's data folder on a real disk. Only {@link #lock} keeps other processes out. What it
 * creates can be read by the node's user alone.
 */
public final class FolderDisk implements Disk {
  private static final FileAttribute<?> PRIVATE_FILE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
  private static final FileAttribute<?> PRIVATE_FOLDER =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private final Path root;
  private final boolean readOnly;

  public FolderDisk(Path root) {
    this(root, false);
  }

  private FolderDisk(Path root, boolean readOnly) {
    this.root = root.toAbsolutePath();
    this.readOnly = readOnly;
  }

  /** For a reader beside a running node. A file that is gone reads as empty, and is not made. */
  public static Disk forReading(Path root) {
    return new FolderDisk(root, true);
  }

  /** Claims the folder until the result is closed or the process ends. Null if another has it. */
  public Closeable lock() throws IOException {
    createFolder(root);
    FileChannel channel = createFile(root.resolve("lock"));
    if (channel.tryLock() == null) {
      channel.close();
      return null;
    }
    return channel;
  }

  @Override
  public File open(String path) throws IOException {
    Path file = root.resolve(path);
    if (readOnly) {
      return openToRead(file);
    }
    if (!Files.exists(file)) {
      createFolder(file.getParent());
      createFile(file).close();
      AtomicFile.sync(file.getParent());
    }
    // An auditor's copy may be read-only.
    return new OpenFile(
        file,
        Files.isWritable(file)
            ? FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)
            : FileChannel.open(file, StandardOpenOption.READ));
  }

  private static File openToRead(Path file) throws IOException {
    try {
      return new OpenFile(file, FileChannel.open(file, StandardOpenOption.READ));
    } catch (NoSuchFileException gone) {
      return new GoneFile(file);
    }
  }

  @Override
  public List<String> list(String folder) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(folder))) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  @Override
  public void delete(String path) throws IOException {
    Path file = root.resolve(path);
    if (Files.deleteIfExists(file)) {
      AtomicFile.sync(file.getParent());
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Path target = root.resolve(to);
    createFolder(target.getParent());
    Files.move(root.resolve(from), target, StandardCopyOption.ATOMIC_MOVE);
    AtomicFile.sync(target.getParent());
  }

  @Override
  public long freeBytes() throws IOException {
    return root.toFile().getUsableSpace();
  }

  @Override
  public ByteBuffer spill(int bytes) throws IOException {
    Path file = Files.createTempFile(root, "spill", null);
    try (FileChannel channel =
        FileChannel.open(
            file,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes);
    }
  }

  private static FileChannel createFile(Path file) throws IOException {
    return FileChannel.open(
        file, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), PRIVATE_FILE);
  }

  private static void createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolder(folder.getParent());
      Files.createDirectories(folder, PRIVATE_FOLDER);
      AtomicFile.sync(folder.getParent());
    }
  }
}
