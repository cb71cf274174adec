package io.tidemark.recovery.folder;

import io.tidemark.host.Disk;
import io.tidemark.host.SavedIdentity;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * The places outside a data folder in which its node keeps marks and notes. A rehearsal may share
 * them with the cluster that it was restored from, so the names of its files begin with its
 * identity. Those of the founding identity have no such start. The calls block.
 */
public final class OuterFolders {
  private final Disk data;
  private final String prefix;

  private OuterFolders(Disk data, int identity) {
    this.data = data;
    prefix = identity == SavedIdentity.NONE ? "" : HexFormat.of().toHexDigits(identity) + ".";
  }

  static OuterFolders of(Disk data) throws IOException {
    return new OuterFolders(data, SavedIdentity.readLater(data));
  }

  /**
   * Gives a folder the identity that its records name, before its journal is opened. The mark goes
   * along, so an earlier snapshot of the folder finds its own missing. It may be repeated.
   */
  public static void changeIdentity(Disk data, int identity) throws IOException {
    Optional<Disk> from = of(data).marks();
    Optional<Disk> to = new OuterFolders(data, identity).marks();
    boolean isNew = SavedIdentity.readLater(data) != identity;
    long id = isNew && from.isPresent() ? Seal.read(data).orElse(Seal.NONE).facts().markId() : 0;
    if (id != 0) {
      OuterMark.copy(from.orElseThrow(), to.orElseThrow(), id);
    }
    SavedIdentity.writeLater(data, identity);
    if (id != 0) {
      OuterMark.delete(from.orElseThrow(), id);
    }
  }

  /** As {@link Disk#markFolder}. */
  Optional<Disk> marks() {
    return data.markFolder().map(this::own);
  }

  /** As {@link Disk#noteFolder}. */
  Optional<Disk> notes() {
    return data.noteFolder().map(this::own);
  }

  /** As {@link Disk#noteFolderInMemory}. */
  Optional<Disk> notesInMemory(boolean mayCreate) {
    return data.noteFolderInMemory(mayCreate).map(this::own);
  }

  private Disk own(Disk folder) {
    return prefix.isEmpty() ? folder : new Prefixed(folder, prefix);
  }

  /** The files of a folder whose names begin alike. It has no folders of its own. */
  private record Prefixed(Disk all, String prefix) implements Disk {
    @Override
    public File open(String path) throws IOException {
      return all.open(prefix + path);
    }

    @Override
    public Optional<File> openExisting(String path) throws IOException {
      return all.openExisting(prefix + path);
    }

    @Override
    public List<String> list(String folder) throws IOException {
      return all.list(folder).stream()
          .filter(name -> name.startsWith(prefix))
          .map(name -> name.substring(prefix.length()))
          .toList();
    }

    @Override
    public boolean exists(String path) throws IOException {
      return all.exists(prefix + path);
    }

    @Override
    public Optional<Object> identity(String path) throws IOException {
      return all.identity(prefix + path);
    }

    @Override
    public Optional<FileTimes> times(String path) throws IOException {
      return all.times(prefix + path);
    }

    @Override
    public Optional<Disk> markFolder() {
      return Optional.empty();
    }

    @Override
    public Optional<Disk> noteFolder() {
      return Optional.empty();
    }

    @Override
    public void delete(String path) throws IOException {
      all.delete(prefix + path);
    }

    @Override
    public void rename(String from, String to) throws IOException {
      all.rename(prefix + from, prefix + to);
    }

    @Override
    public void syncAll() throws IOException {
      all.syncAll();
    }

    @Override
    public long freeBytes() throws IOException {
      return all.freeBytes();
    }
  }
}
