package io.tidemark.host;

import java.io.IOException;
import java.util.function.Consumer;

/** Runs blocking jobs one at a time, in order, away from the loops. */
public interface Worker {
  interface Job<T> {
    T run() throws IOException;
  }

  /** A job that throws halts the node: after a failed write or sync, the disk can't be believed. */
  <T> void submit(Job<T> job, Consumer<T> done);
}
