package io.tidemark.cli.recover;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** What an operator can say has happened. No node can tell these apart. */
public enum PlanKind {
  MOVED(
      "Each of these folders was copied, or got another owner or mode, after its node had last stopped."),
  BACKUP("The folders and the cold store are all that is left, and the old machines are off."),
  REVERTED("The disks of these nodes were put back to block snapshots, and nothing newer is left."),
  LOST("The disks of these nodes are lost for good, and their machines are off."),
  COLD_STORE("All disks are lost, and the old machines are off.");

  private final String when;

  PlanKind(String when) {
    this.when = when;
  }

  public static Optional<PlanKind> named(String word) {
    return Stream.of(values()).filter(kind -> kind.word().equals(word)).findFirst();
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** What the operator vouches for, by accepting such a plan. */
  public String when() {
    return when;
  }
}
