package io.tidemark.history.cold;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How far one cluster's part of a cold store had come when somebody listed it. The marks of one
 * store only rise. So two readers can tell by them that they do not see the same store, as when one
 * has a missing mount or an older copy.
 *
 * @param reached by a series' folder, the number of its newest manifest. Each node that has used
 *     the store is named too, with 0
 */
public record StoreProgress(NavigableMap<String, Long> reached) {
  public static final StoreProgress NONE = new StoreProgress(Collections.emptyNavigableMap());

  /** Another store differs in all series, so a large cluster need not list each. */
  private static final int MAX_SERIES = 32;

  /** It blocks, and throws as the {@link ColdStore} does. */
  public static StoreProgress of(ColdStore store) {
    NavigableMap<String, Long> reached = new TreeMap<>();
    for (String signature : store.list("nodes/", Integer.MAX_VALUE)) {
      reached.put(signature.replaceFirst("\\..*", ""), 0L);
    }
    store.list("", Integer.MAX_VALUE).stream()
        .filter(folder -> folder.matches("[a-z]+-\\d+/"))
        .limit(MAX_SERIES)
        .forEach(
            folder ->
                store.list(folder + "manifests/", 1).stream()
                    .map(name -> name.substring(name.lastIndexOf('/') + 1))
                    .filter(countdown -> countdown.matches("[0-7][0-9a-f]{15}"))
                    .forEach(
                        countdown ->
                            reached.put(folder, Long.MAX_VALUE - Long.parseLong(countdown, 16))));
    return new StoreProgress(reached);
  }

  /** With the marks of other identities in the same store too. It blocks. */
  public static StoreProgress of(ColdStore store, List<Integer> others) {
    NavigableMap<String, Long> reached = new TreeMap<>(of(store).reached);
    for (int identity : others) {
      of(store.of(identity))
          .reached
          .forEach((name, mark) -> reached.put(ColdStore.folderOf(identity) + name, mark));
    }
    return new StoreProgress(reached);
  }

  /** Whether this may be the store that had those marks, at the same time or later. */
  public boolean includes(StoreProgress earlier) {
    for (Map.Entry<String, Long> mark : earlier.reached.entrySet()) {
      if (reached.getOrDefault(mark.getKey(), -1L) < mark.getValue()) {
        return false;
      }
    }
    return true;
  }
}
