package io.tidemark.history;

import io.tidemark.host.Disk;
import java.io.File;
import java.util.List;
import java.util.Optional;

/**
 * Has no files, and takes none. It lies under a {@link Catalog} of which all is in the cold store.
 */
final class NoDisk implements Disk {
  @Override
  public File open(String path) {
    throw readOnly();
  }

  @Override
  public Optional<File> openExisting(String path) {
    return Optional.empty();
  }

  @Override
  public List<String> list(String folder) {
    return List.of();
  }

  @Override
  public boolean exists(String path) {
    return false;
  }

  @Override
  public Optional<Object> identity(String path) {
    return Optional.empty();
  }

  @Override
  public Optional<FileTimes> times(String path) {
    return Optional.empty();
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
  public void delete(String path) {
    throw readOnly();
  }

  @Override
  public void rename(String from, String to) {
    throw readOnly();
  }

  @Override
  public void syncAll() {}

  @Override
  public long freeBytes() {
    return 0;
  }

  private static UnsupportedOperationException readOnly() {
    return new UnsupportedOperationException("A reader of the cold store writes no files.");
  }
}
