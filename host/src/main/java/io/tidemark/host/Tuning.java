package io.tidemark.host;

/** A node's value for each {@link SizeLimit}. It never changes, and any thread may read it. */
public interface Tuning {
  Tuning USUAL = SizeLimit::usual;

  int get(SizeLimit size);
}
