package io.tidemark.result;

import java.util.List;

/**
 * A key's result in a view's open window, with the saved events that its owners have. It is always
 * provisional.
 *
 * @param completeBeforeMicros it has every event with a lower {@code earliest}, and usually most
 *     later ones too
 */
public record FreshResult(ViewResult result, long completeBeforeMicros) {
  public AlertGrade grade() {
    return result.grade();
  }

  /**
   * One of the values, by its name in SELECT.
   *
   * @throws IllegalArgumentException if there is none
   */
  public Bounds value(String name) {
    List<String> names = result.origin().valueNames();
    if (!names.contains(name)) {
      throw new IllegalArgumentException(
          "The view has no value '%s'. It has %s.".formatted(name, names));
    }
    return result.values().get(names.indexOf(name));
  }
}
