package io.tidemark.bench.workload;

/** How a workload's ids are spelled. */
public enum IdStyle {
  /** 16 hexadecimal digits, which nodes pack into 8 bytes. */
  HEX(16),
  /** A random UUID, which nodes pack into 16 bytes. */
  UUID(36),
  /** {@code evt_} and 16 letters and digits, which nodes pack into 12 bytes. */
  TEXT(20);

  private final int length;

  IdStyle(int length) {
    this.length = length;
  }

  public int length() {
    return length;
  }
}
