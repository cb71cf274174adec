package io.tidemark.history.cold;

import io.tidemark.host.ColdStoreException;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The nodes that use this cold store now. Each keeps replacing an object with its number there.
 *
 * <p>A folder whose mount is missing works like any store, and a store that has been moved still
 * has all that it had. Only a signature that has appeared while this process watched shows that
 * another node shares it. Its calls block, and belong to the worker of the reviews.
 */
final class SharingNodes {
  private static final String FOLDER = "nodes/";

  /** Each running node signs at least once in a period, and is seen within another. */
  private static final int VALID_PERIODS = 3;

  private final ColdStore store;
  private final int self;
  private final long periodMicros;

  /** For each node, the last listing that had a new signature of it. */
  private final Map<String, Long> signedAtMicros = new HashMap<>();

  private Optional<Set<String>> listed = Optional.empty();
  private long watchedSinceMicros;
  private long listAtMicros = Long.MIN_VALUE;
  private long signAtMicros = Long.MIN_VALUE;

  SharingNodes(ColdStore store, int self, long periodMicros) {
    this.store = store;
    this.self = self;
    this.periodMicros = periodMicros;
  }

  /** Signs if that is due, and says whether most of each group have lately done so. */
  boolean signAndFindMostOf(List<int[]> groups, long nowMicros) {
    if (nowMicros >= signAtMicros) {
      sign(FOLDER + self + "." + Long.toHexString(nowMicros), nowMicros);
    }
    if (nowMicros >= listAtMicros || !includeMostOf(groups, nowMicros)) {
      list(nowMicros);
    }
    return includeMostOf(groups, nowMicros);
  }

  /** Whether it has watched for long enough to have seen every running node. */
  boolean hasWaited(long nowMicros) {
    return listed.isPresent() && nowMicros - watchedSinceMicros > VALID_PERIODS * periodMicros;
  }

  private void sign(String name, long nowMicros) {
    try {
      byte[] bytes = ColdStore.sealed(new WireWriter().int32(self).toBytes());
      store.create(name, bytes, bytes.length);
      signedAtMicros.put(FOLDER + self, nowMicros);
      signAtMicros = nowMicros + periodMicros / 2;
      for (String earlier : list(nowMicros)) {
        if (signerOf(earlier).equals(FOLDER + self) && !earlier.equals(name)) {
          store.delete(earlier);
        }
      }
    } catch (ColdStoreException full) {
      // The rest of a review needs no room. The next one tries again.
    }
  }

  private List<String> list(long nowMicros) {
    List<String> names = store.list(FOLDER, Integer.MAX_VALUE);
    Set<String> before = listed.orElse(Set.copyOf(names));
    names.stream()
        .filter(name -> !before.contains(name))
        .forEach(name -> signedAtMicros.put(signerOf(name), nowMicros));
    watchedSinceMicros = listed.isEmpty() ? nowMicros : watchedSinceMicros;
    listed = Optional.of(Set.copyOf(names));
    listAtMicros = nowMicros + periodMicros / 2;
    return names;
  }

  private static String signerOf(String name) {
    return name.contains(".") ? name.substring(0, name.indexOf('.')) : name;
  }

  private boolean includeMostOf(List<int[]> groups, long nowMicros) {
    long sinceMicros = nowMicros - VALID_PERIODS * periodMicros;
    return groups.stream()
        .allMatch(
            nodes ->
                IntStream.of(nodes)
                        .mapToLong(n -> signedAtMicros.getOrDefault(FOLDER + n, Long.MIN_VALUE))
                        .filter(micros -> micros >= sinceMicros)
                        .count()
                    > nodes.length / 2);
  }
}
