package io.tidemark.host;

import java.io.UncheckedIOException;

/**
 * A bug has ended some work that changes no durable state, such as a read or a view's job. All
 * owners would meet it in the same input, and again after each start. So it fails only that work,
 * and halts no node.
 */
public final class ContainedFailure extends Exception {
  private static final long serialVersionUID = 1;

  private ContainedFailure(String work, Throwable cause) {
    super("%s has failed with an internal error (%s).".formatted(work, cause), cause);
  }

  /**
   * Tells the host of it. Callers catch {@link RuntimeException} and {@link StackOverflowError}.
   * What is about the disk or the data folder is thrown on, since that concerns the whole node.
   *
   * @param work begins a sentence
   */
  public static ContainedFailure report(Host host, String work, Throwable cause) {
    if (cause instanceof UncheckedIOException || cause instanceof ReplacedException) {
      throw (RuntimeException) cause;
    }
    var failure = new ContainedFailure(work, cause);
    host.counters().add(Counter.INTERNAL_ERRORS, 1);
    host.contained(failure);
    return failure;
  }

  /** In words, why a job that only reads has failed, by a bug or by its disk. */
  public static String describe(Exception error) {
    return (error instanceof ContainedFailure ? "" : "This owner could not read its disk: ")
        + error.getMessage();
  }
}
