package io.tidemark.cli.webhook;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.server.runtime.AtomicFile;
import io.tidemark.server.runtime.SetupException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/** The place in a view's alerts before which all were delivered. One process has it at a time. */
public final class PositionFile implements Closeable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path path;
  private final String view;
  private final FileChannel lock;

  public PositionFile(Path path, String view) throws IOException {
    this.path = path;
    this.view = view;
    // The file itself is replaced at each save, so it can't carry the lock.
    Path beside = path.resolveSibling(path.getFileName() + ".lock");
    try {
      lock = FileChannel.open(beside, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new SetupException("%s must be in a folder that can be written: %s".formatted(path, e));
    }
    if (!tryLock()) {
      lock.close();
      throw new SetupException(
          "Another process delivers from %s. Two would put alerts out of order.".formatted(path));
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldInThisProcess) {
      return false;
    }
  }

  /** Empty only if there is no file. To take a damaged one for none would skip alerts. */
  public Optional<String> read() throws IOException {
    if (Files.notExists(path)) {
      return Optional.empty();
    }
    JsonNode saved;
    try {
      saved = JSON.readTree(Files.readAllBytes(path));
    } catch (JsonProcessingException e) {
      saved = JSON.missingNode();
    }
    if (!saved.path("view").isTextual() || !saved.path("id").asText().matches("[!-~]+")) {
      throw new SetupException(
          "%s holds no position. Delete it, and say with --from where to begin.".formatted(path));
    } else if (!saved.get("view").asText().equalsIgnoreCase(view)) {
      throw new SetupException(
          "%s is a position in the view %s. Give each view a file of its own."
              .formatted(path, saved.get("view")));
    }
    return Optional.of(saved.get("id").asText());
  }

  public void save(String id) {
    try {
      AtomicFile.write(path, JSON.createObjectNode().put("view", view).put("id", id) + "\n");
    } catch (IOException e) {
      throw new SetupException("The position can't be saved in %s: %s".formatted(path, e));
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
