package io.tidemark.recovery.loss;

import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.DescriptionChooser;
import io.tidemark.host.SavedIdentity;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Which history a new identity continues: that of the nodes' folders, or that of a descendant in
 * the cold store. A descendant may be a rehearsal or the real cluster, so only an operator can say.
 * Its calls block, and throw as those of the {@link ColdStore} do.
 *
 * @param own the identity of the nodes' folders
 */
record IdentityChoice(
    ColdStore store, int own, LossRecords records, Function<WireReader, RecordsNotice> decoder) {
  sealed interface Outcome {}

  record Own() implements Outcome {}

  /** The nodes must first install its records. */
  record Descendant(RecordsNotice described) implements Outcome {}

  /** In words for an operator. */
  record Refused(String why) implements Outcome {}

  /**
   * @param told as {@link Word#identity}
   * @param isRestore whether no folder is current
   */
  Outcome choose(int told, boolean isRestore) {
    // A command that has made its new identity may go on to a further record.
    boolean isPast = !isRestore && records.descendsFrom(told);
    if (told != SavedIdentity.NONE && !isPast) {
      return continuing(told, isRestore);
    }
    List<Integer> open =
        store.identities().stream()
            .filter(identity -> identity != own && mayDescend(identity))
            .toList();
    if (open.isEmpty()) {
      return new Own();
    }
    open = Stream.concat(Stream.of(own), open.stream()).filter(this::hasNotEnded).toList();
    return open.size() == 1
        ? continuing(open.get(0), isRestore)
        : new Refused(
            "The cold store has several identities of this cluster that could go on: %s. The folders are of %08x. Nothing was recorded. See 'tidemark identities', and run the command again with --identity."
                .formatted(open.stream().map("%08x"::formatted).toList(), own));
  }

  private boolean hasNotEnded(int identity) {
    return store.of(identity).heir().isEmpty();
  }

  private boolean mayDescend(int identity) {
    try {
      return new DescriptionChooser(store.of(identity))
          .any(decoder)
          .filter(notice -> notice.records().descendsFrom(own))
          .isPresent();
    } catch (MalformedException unknown) {
      return true;
    }
  }

  private Outcome continuing(int identity, boolean isRestore) {
    if (identity == own) {
      return new Own();
    }
    Optional<RecordsNotice> described =
        store
            .of(identity)
            .description(decoder)
            .filter(one -> one.records().descendsFrom(own) && one.records().fits(records));
    if (described.isPresent() && isRestore) {
      return new Descendant(described.get());
    }
    return new Refused(
        "These folders are of the identity %08x, and can't go on as %08x. Nothing was recorded. Run the command again with --identity %08x, or restore the other from the cold store into empty folders."
            .formatted(own, identity, own));
  }
}
