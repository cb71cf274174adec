package io.tidemark.history.cold;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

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
    return union(listingsOf(store, "").stream().map(Supplier::get).toList());
  }

  /**
   * Finds the series, and returns the listings that give the marks. They may be made side by side.
   * It blocks, and so do they.
   *
   * @param prefix comes before each mark's name, to tell the identities of one store apart
   */
  public static List<Supplier<StoreProgress>> listingsOf(ColdStore store, String prefix) {
    List<Supplier<StoreProgress>> listings = new ArrayList<>();
    listings.add(() -> signaturesIn(store, prefix));
    store.list("", Integer.MAX_VALUE).stream()
        .filter(folder -> folder.matches("[a-z]+-\\d+/"))
        .limit(MAX_SERIES)
        .forEach(folder -> listings.add(() -> newestManifestIn(store, folder, prefix)));
    return listings;
  }

  private static StoreProgress signaturesIn(ColdStore store, String prefix) {
    NavigableMap<String, Long> reached = new TreeMap<>();
    for (String signature : store.list("nodes/", Integer.MAX_VALUE)) {
      reached.put(prefix + signature.replaceFirst("\\..*", ""), 0L);
    }
    return new StoreProgress(reached);
  }

  private static StoreProgress newestManifestIn(ColdStore store, String folder, String prefix) {
    NavigableMap<String, Long> reached = new TreeMap<>();
    store.list(folder + "manifests/", 1).stream()
        .map(name -> name.substring(name.lastIndexOf('/') + 1))
        .filter(countdown -> countdown.matches("[0-7][0-9a-f]{15}"))
        .forEach(
            countdown ->
                reached.put(prefix + folder, Long.MAX_VALUE - Long.parseLong(countdown, 16)));
    return new StoreProgress(reached);
  }

  /** Of listings that have no name in common. */
  public static StoreProgress union(List<StoreProgress> listed) {
    NavigableMap<String, Long> reached = new TreeMap<>();
    listed.forEach(one -> reached.putAll(one.reached));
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
