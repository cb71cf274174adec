package io.tidemark.recovery.loss;

import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.DescriptionChooser;
import io.tidemark.history.cold.StoredFrontiers;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Looks in the cold store for a cluster that has really gone on from these folders' identity. One
 * that has left it in place has, since a rehearsal has no current folder. A restore has only by an
 * operator's word. Its calls block, and throw as those of the {@link ColdStore} do.
 *
 * @param records those of the folders
 */
public record StoredHeirs(
    ColdStore store, LossRecords records, Function<WireReader, RecordsNotice> decoder) {

  /**
   * The last heir to leave that identity. An operator who has accepted a later loss on these
   * folders has chosen them over that heir.
   */
  public Optional<StoredFrontiers.Heir> lastToLeave(int own) {
    ColdStore parent = store.of(own);
    List<Fork> forks =
        parent.identities().stream()
            .filter(identity -> identity != own && !records.descendsFrom(identity))
            .flatMap(identity -> forksOf(identity).stream())
            .filter(fork -> fork.parent() == own && fork.atMicros() > lastLossMicros())
            .toList();
    return forks.stream()
        .filter(fork -> !fork.isRestore() || parent.heir().isPresent())
        .max(Comparator.comparingLong(Fork::atMicros))
        .map(fork -> new StoredFrontiers.Heir(fork.identity(), fork.atMicros()));
  }

  private long lastLossMicros() {
    return records.endings().mapToLong(LaneEnding::sinceMicros).reduce(Micros.BEGINNING, Math::max);
  }

  /** A folder that can't be read must not hide the others. */
  private List<Fork> forksOf(int identity) {
    try {
      return new DescriptionChooser(store.of(identity))
          .any(decoder)
          .map(notice -> notice.records().forks())
          .orElse(List.of());
    } catch (MalformedException unreadable) {
      return List.of();
    }
  }
}
