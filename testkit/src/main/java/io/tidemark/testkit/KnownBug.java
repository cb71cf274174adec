package io.tidemark.testkit;

/** Marks an assertion as expected to fail, for a bug among the README's known issues. */
public final class KnownBug {
  private KnownBug() {}

  /**
   * Passes only if the promise is broken. Bring the bug about before the call, so that a test which
   * could not run is not taken for one that shows it.
   *
   * @param name as in {@code journal/bugs/NAME.md}
   * @param promise asserts what ought to hold
   */
  public static void expectFailure(String name, Runnable promise) {
    try {
      promise.run();
    } catch (AssertionError expected) {
      return;
    }
    throw new AssertionError(
        name + " no longer shows. Keep the assertion without this mark, and unlist the bug.");
  }
}
