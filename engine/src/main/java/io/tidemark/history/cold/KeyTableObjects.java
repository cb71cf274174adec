package io.tidemark.history.cold;

import io.tidemark.history.Hash;
import io.tidemark.host.ColdStoreException;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The copies of the table of operations' keys in one identity's folder. Each is whole, and is named
 * by its newest use, so a later one replaces all earlier ones. Its calls block, belong to one
 * worker, and throw as those of the {@link ColdStore} do.
 */
public final class KeyTableObjects {
  private static final String FOLDER = "keys/";

  /** An older one stands in once an operator has deleted a damaged one. */
  private static final int KEPT = 3;

  /** A table may have megabytes, so it is read back only at every so many uploads. */
  private static final int UPLOADS_PER_CHECK = 16;

  private final ColdStore store;
  private int uploads;

  public KeyTableObjects(ColdStore store) {
    this.store = store;
  }

  /** Sees to it that the store has a table with that use, or with a later one. */
  public void ensure(long newestUseMicros, Supplier<byte[]> table) {
    String stem = FOLDER + ColdStore.countdown(newestUseMicros) + ".";
    Optional<String> found =
        newestName().filter(name -> name.startsWith(stem) || name.compareTo(stem) < 0);
    if (found.isPresent()) {
      if (++uploads % UPLOADS_PER_CHECK != 0 || !store.isDamagedForGood(found.get())) {
        return;
      }
      store.delete(found.get());
    }
    byte[] bytes = ColdStore.sealed(Format.KEY_TABLE, table.get());
    store.put(stem + Hash.of(bytes, 0, bytes.length), bytes, bytes.length);
    names().stream().skip(KEPT).forEach(store::delete);
  }

  /**
   * The newest one. Each try lists them anew, since a running cluster replaces them.
   *
   * @throws ColdStoreException while it is damaged, since an older one would deny its last uses
   */
  public <T> Optional<T> newest(Function<WireReader, T> decoder) {
    Optional<Optional<T>> found =
        ColdStore.unlessDamaged(
            () -> newestName().map(name -> store.document(name, Format.KEY_TABLE, decoder)));
    if (found.isPresent()) {
      return found.get();
    }
    throw new ColdStoreException(
        "The cold store's object %s is damaged. Put it back. If it is lost for good, delete it, and read this log again."
            .formatted(store.fullName(newestName().orElse(FOLDER))));
  }

  /** Whether an operator has said that the table with that use is lost for good. */
  public boolean isGivenUp(long useMicros) {
    return !store.list(wordOn(useMicros), 1).isEmpty();
  }

  /** What an operator can do if no table has that use. */
  public String describeLackOf(long useMicros) {
    return "Neither a running node nor the cold store has the table %s%s.* of this identity or an earlier one. Start all nodes, or put it back. If it is lost for good, create the empty object %s, and look up each file and script from before the restore before you send it again."
        .formatted(FOLDER, ColdStore.countdown(useMicros), store.fullName(wordOn(useMicros)));
  }

  private static String wordOn(long useMicros) {
    return DescriptionChooser.GIVEN_UP + "keys." + ColdStore.countdown(useMicros);
  }

  private Optional<String> newestName() {
    return store.list(FOLDER, 1).stream().findFirst();
  }

  private List<String> names() {
    return store.list(FOLDER, Integer.MAX_VALUE);
  }
}
