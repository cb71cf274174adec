package io.tidemark.query;

import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;

/**
 * What a {@link Subscription} delivers.
 *
 * @param stage how final its finals are: {@code TOTALS_FINAL} comes sooner, {@code FINAL} has pairs
 * @param provisional whether to deliver results before they reach that stage, too
 */
public record Interest(Stage stage, KeyFilter keys, boolean provisional) {
  public static final Interest ALL_FINALS = new Interest(Stage.FINAL, KeyFilter.ALL, false);

  public Interest {
    if (stage == Stage.PROVISIONAL) {
      throw new IllegalArgumentException("The stage must be TOTALS_FINAL or FINAL.");
    }
  }

  public Interest withKeys(KeyFilter keys) {
    return new Interest(stage, keys, provisional);
  }

  // Off by default, as such results may still change. They bring news before a window is final; how
  // much sooner was not measured as such. Turn it on for displays and early warnings. See
  // journal/http.md.
  public Interest withProvisional() {
    return new Interest(stage, keys, true);
  }
}
