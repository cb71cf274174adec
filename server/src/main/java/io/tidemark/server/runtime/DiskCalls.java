package io.tidemark.server.runtime;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.DiskUnavailableException;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/**
 * Makes a disk's calls to the operating system until it is replaced, and sorts their errors into
 * those that allow another try and those that don't.
 */
final class DiskCalls {
  interface Call<T> {
    T make() throws IOException;
  }

  interface Action {
    void make() throws IOException;
  }

  private final Consumer<IOException> onError;
  private final ReadWriteLock closing = new ReentrantReadWriteLock();
  private final Set<Closeable> openFiles = ConcurrentHashMap.newKeySet();
  private boolean closed;

  DiskCalls(Consumer<IOException> onError) {
    this.onError = onError;
  }

  <T> T get(Call<T> call) throws IOException {
    closing.readLock().lock();
    try {
      if (closed) {
        throw new ClosedChannelException();
      }
      return call.make();
    } catch (EOFException | SyncFailedException | ClosedChannelException lasting) {
      throw lasting;
    } catch (IOException e) {
      throw unavailable(e);
    } catch (UncheckedIOException e) {
      throw unavailable(requireNonNull(e.getCause()));
    } finally {
      closing.readLock().unlock();
    }
  }

  void noteOpened(Closeable file) {
    openFiles.add(file);
  }

  void noteClosed(Closeable file) {
    openFiles.remove(file);
  }

  /** Waits for the calls that are under way, fails all later ones, and closes the open files. */
  DiskCalls replace() throws IOException {
    closing.writeLock().lock();
    try {
      closed = true;
    } finally {
      closing.writeLock().unlock();
    }
    for (Closeable file : openFiles) {
      file.close();
    }
    return new DiskCalls(onError);
  }

  void run(Action action) throws IOException {
    get(
        () -> {
          action.make();
          return true;
        });
  }

  static void sync(FileChannel channel, boolean withTimes) throws SyncFailedException {
    try {
      channel.force(withTimes);
    } catch (IOException e) {
      SyncFailedException failure = new SyncFailedException("A sync failed: " + e.getMessage());
      failure.initCause(e);
      throw failure;
    }
  }

  private DiskUnavailableException unavailable(IOException cause) {
    onError.accept(cause);
    return new DiskUnavailableException(cause);
  }
}
