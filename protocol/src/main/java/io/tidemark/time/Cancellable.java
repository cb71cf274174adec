package io.tidemark.time;

/** Something that is to happen later. Cancelling it twice, or too late, does nothing. */
public interface Cancellable {
  Cancellable NOTHING = () -> {};

  void cancel();
}
