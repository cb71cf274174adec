package io.tidemark.server.runtime;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.DiskUnavailableException;
import java.io.EOFException;
import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.function.Consumer;

/** Sorts the operating system's errors into those that allow another try and those that don't. */
record DiskCalls(Consumer<IOException> onError) {
  interface Call<T> {
    T make() throws IOException;
  }

  interface Action {
    void make() throws IOException;
  }

  <T> T get(Call<T> call) throws IOException {
    try {
      return call.make();
    } catch (EOFException | SyncFailedException | ClosedChannelException lasting) {
      throw lasting;
    } catch (IOException e) {
      throw unavailable(e);
    } catch (UncheckedIOException e) {
      throw unavailable(requireNonNull(e.getCause()));
    }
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
