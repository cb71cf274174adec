package io.tidemark.host;

/** A node's value for each {@link Size}. It never changes, and any thread may read it. */
public interface Tuning {
  Tuning USUAL = Size::usual;

  int get(Size size);
}
