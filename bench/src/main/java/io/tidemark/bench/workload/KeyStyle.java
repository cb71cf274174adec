package io.tidemark.bench.workload;

/** How a workload's keys are spelled. Each begins with its merchant's 8 hexadecimal digits. */
public enum KeyStyle {
  HEX(0),
  /** The digits, and then a name of 4 to 56 characters, whose length follows from the merchant. */
  NAMES(53);

  public static final int DIGITS = 8;

  private static final int SHORTEST_NAME = 4;

  private final int lengths;

  KeyStyle(int lengths) {
    this.lengths = lengths;
  }

  /** How many characters follow the digits. */
  public int nameLength(int merchant) {
    return lengths == 0 ? 0 : SHORTEST_NAME + Math.floorMod(merchant, lengths);
  }
}
