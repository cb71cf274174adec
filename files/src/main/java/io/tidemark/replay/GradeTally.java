package io.tidemark.replay;

import io.tidemark.result.AlertGrade;

/** Follows the grades of one view's keys, one key after another, and counts their changes. */
final class GradeTally {
  private final long[] incidents = new long[AlertGrade.values().length];
  private long keys;
  private long alertedKeys;
  private long alerts;
  private boolean keyHasAlerted;
  private AlertGrade last = AlertGrade.NONE;
  private AlertGrade highest = AlertGrade.NONE;

  void beginKey() {
    if (last != AlertGrade.NONE) {
      throw new IllegalStateException("The last key's window was not followed until it was empty.");
    }
    keys++;
    keyHasAlerted = false;
  }

  /** Takes the key's next grade. Returns whether that is an alert. */
  boolean advance(AlertGrade grade) {
    if (grade == last) {
      return false;
    }
    last = grade;
    countAlert();
    if (grade == AlertGrade.NONE) {
      incidents[highest.ordinal()]++;
      highest = grade;
    } else if (grade.compareTo(highest) > 0) {
      highest = grade;
    }
    return true;
  }

  /**
   * In a view that judges single events, each with a grade is an alert, and an incident of its own.
   */
  void countEvent(AlertGrade grade) {
    if (grade != AlertGrade.NONE) {
      countAlert();
      incidents[grade.ordinal()]++;
    }
  }

  private void countAlert() {
    alerts++;
    alertedKeys += keyHasAlerted ? 0 : 1;
    keyHasAlerted = true;
  }

  ReplayReport.ViewSummary summary(String view) {
    return new ReplayReport.ViewSummary(
        view,
        keys,
        alertedKeys,
        incidents[AlertGrade.CERTAIN.ordinal()],
        incidents[AlertGrade.LIKELY.ordinal()],
        incidents[AlertGrade.POSSIBLE.ordinal()],
        alerts);
  }
}
