package io.tidemark.diagnosis;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One root cause, however many nodes feel it.
 *
 * @param code a stable name, for programs
 * @param nodes those where the cause lies
 * @param problem a clause that says what is wrong
 * @param steps what to try, the safest first
 */
public record Incident(
    String code, List<Integer> nodes, String problem, String cause, Risk risk, List<Step> steps) {

  /** What the incident means for events that were confirmed as saved. */
  public enum Risk {
    NONE("This puts no saved event at risk."),
    FEWER_COPIES("Nothing is lost, but there are fewer copies. Take no other disk away."),
    UNKNOWN("It can't be told from here. Empty no disk."),
    AT_RISK("At risk: some saved events may be only on disks that are missing. Empty no disk.");

    private final String text;

    Risk(String text) {
      this.text = text;
    }

    public String text() {
      return text;
    }

    public String label() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Something to do. Its text says when the command, if there is one, may be run. */
  public record Step(String text, @Nullable String command) {
    Step(String text) {
      this(text, null);
    }
  }
}
