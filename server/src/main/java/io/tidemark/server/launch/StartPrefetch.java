package io.tidemark.server.launch;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.lane.store.JournalSegment;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.server.runtime.FolderDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the files that a start reads into the page cache, while the JVM still loads its classes.
 * They were written past that cache, and the start itself reads them a block at a time, and one
 * after another. Nothing waits for this or depends on it. See journal/quick-restarts.md.
 */
final class StartPrefetch {
  private static final Logger LOG = LoggerFactory.getLogger("Node");

  /** A disk gives its full speed only to several requests at once. */
  private static final int READERS = 6;

  private static final int READ_BYTES = 1 << 20;

  /** Readers share a file by pieces of this size, so that the first files are ready first. */
  private static final long PIECE_BYTES = 16 << 20;

  private record Piece(Path file, long fromBytes) {}

  private final Path folder;
  private final Disk disk;
  private final Executor threads;

  /** More might push the first files out of the cache again. */
  private long leftBytes = Runtime.getRuntime().maxMemory() / 2;

  StartPrefetch(Path folder, Executor threads) {
    this.folder = folder;
    this.disk = FolderDisk.forReading(folder);
    this.threads = threads;
  }

  /** Returns at once. */
  void start(Settings settings, long nowMicros) {
    threads.execute(
        () -> {
          try {
            read(neededToServe());
            read(neededToCatchUp(settings, nowMicros));
          } catch (IOException | DiskUnavailableException e) {
            LOG.debug("The start itself reports it, if this folder can't be read.", e);
          }
        });
  }

  /** The journal, and each series' open file. */
  List<String> neededToServe() throws IOException {
    List<String> paths = new ArrayList<>();
    for (SeriesId series : Catalog.list(disk)) {
      paths.addAll(Catalog.openFiles(disk, series));
    }
    paths.addAll(JournalSegment.paths(disk));
    return paths;
  }

  /** The last two horizons of each archive, oldest first. One that ends long ago is not read. */
  List<String> neededToCatchUp(Settings settings, long nowMicros) throws IOException {
    long rememberedMicros = new InfluenceBounds(settings).rememberedMicros();
    List<List<String>> byArchive = new ArrayList<>();
    for (SeriesId series : Catalog.list(disk)) {
      if (series.kind() == SeriesKind.ARCHIVE) {
        Catalog archive = Catalog.open(disk, series);
        long end = archive.coverage().end().position();
        if (end > nowMicros - 2 * rememberedMicros) {
          byArchive.add(archive.closedFilesFrom(end - rememberedMicros));
        }
      }
    }
    // All archives are read at once.
    List<String> paths = new ArrayList<>();
    for (int n = 0, most = byArchive.stream().mapToInt(List::size).max().orElse(0); n < most; n++) {
      for (List<String> files : byArchive) {
        files.stream().skip(n).findFirst().ifPresent(paths::add);
      }
    }
    return paths;
  }

  private void read(List<String> paths) {
    Queue<Piece> pieces = new ConcurrentLinkedQueue<>();
    for (String path : paths) {
      Path file = folder.resolve(path);
      long sizeBytes = Math.min(leftBytes, file.toFile().length());
      leftBytes -= sizeBytes;
      for (long from = 0; from < sizeBytes; from += PIECE_BYTES) {
        pieces.add(new Piece(file, from));
      }
    }
    Stream.generate(() -> CompletableFuture.runAsync(() -> drain(pieces), threads))
        .limit(Math.min(READERS, pieces.size()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void drain(Queue<Piece> pieces) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(READ_BYTES);
    for (Piece piece = pieces.poll(); piece != null; piece = pieces.poll()) {
      try (FileChannel file = FileChannel.open(piece.file())) {
        long at = piece.fromBytes();
        while (at < piece.fromBytes() + PIECE_BYTES && file.read(buffer.clear(), at) > 0) {
          at += buffer.position();
        }
      } catch (IOException e) {
        LOG.debug("The node has replaced {} meanwhile, or will report it.", piece.file(), e);
      }
    }
  }
}
