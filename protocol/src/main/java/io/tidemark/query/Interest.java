package io.tidemark.query;

import io.tidemark.cluster.Settings;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;

/**
 * What a {@link Subscription} delivers.
 *
 * @param stage how final its finals are: {@code TOTALS_FINAL} comes sooner, {@code FINAL} has pairs
 * @param provisional whether to deliver results before they reach that stage, too
 * @param incomplete whether to go on through windows that will never reach that stage, and deliver
 *     their results. If not, it ends there with {@link Answer.Lost}
 * @param toMicros it delivers the windows that start before this, and then {@linkplain
 *     Subscription.Listener#onFinished finishes}
 */
public record Interest(
    Stage stage, KeyFilter keys, boolean provisional, boolean incomplete, long toMicros) {
  public static final Interest ALL_FINALS = new Interest(Stage.FINAL, KeyFilter.ALL, false);

  public Interest {
    if (stage == Stage.PROVISIONAL) {
      throw new IllegalArgumentException("The stage must be TOTALS_FINAL or FINAL.");
    }
  }

  public Interest(Stage stage, KeyFilter keys, boolean provisional) {
    this(stage, keys, provisional, false, Micros.NEVER);
  }

  public Interest withKeys(KeyFilter keys) {
    return new Interest(stage, keys, provisional, incomplete, toMicros);
  }

  /** Only the windows that start before that time. */
  public Interest to(long timeMicros) {
    return new Interest(stage, keys, provisional, incomplete, timeMicros);
  }

  // Off by default, as such results may still change. They bring news before a window is final; how
  // much sooner was not measured as such. Turn it on for displays and early warnings. See
  // journal/http.md.
  public Interest withProvisional() {
    return new Interest(stage, keys, true, incomplete, toMicros);
  }

  // Keeps a subscription going after an accepted loss. Off by default, as a listener that knows
  // nothing of incomplete windows would take them for empty ones. Turn it on if the listener has
  // onIncompleteWindows and onIncomplete. See journal/incomplete.md.
  public Interest withIncomplete() {
    return new Interest(stage, keys, provisional, true, toMicros);
  }

  /**
   * Before when a reader that subscribes now may hold provisional results that no change will
   * correct. Later windows are still open when the first changes come, and those have every key.
   */
  public long shownBefore(long nowMicros, Settings settings) {
    return provisional
        ? nowMicros + settings.maxUncertaintyMicros() + Micros.SECOND
        : Micros.BEGINNING;
  }
}
