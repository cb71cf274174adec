package io.tidemark.history.cold;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.history.Boundary;
import io.tidemark.history.Epoch;
import io.tidemark.history.Hash;
import io.tidemark.history.SeriesId;
import io.tidemark.history.Span;
import io.tidemark.wire.MalformedException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManifestTest {
  private final SpanRef older = piece("older", 0, 10);
  private final SpanRef newer = piece("newer", 10, 20);
  private final Manifest both =
      Manifest.none(SeriesId.archive(0), Epoch.FIRST).with(older).with(newer);

  @Test
  void theNextManifestDropsOnlyWhatIsRemovedOrLost() {
    Manifest next = both.next(1, 0).with(List.of(newer), List.of(), List.of());

    assertThatIllegalStateException()
        .isThrownBy(() -> removedBefore(9, next).checkHasAllOf(both, List.of()))
        .withMessage(
            "Manifest 1 of archive-0 would drop [from 0 up to 10], though keep has only removed all before 9.");
    removedBefore(10, next).checkHasAllOf(both, List.of());
    next.checkHasAllOf(both, List.of(older.range()));
  }

  @Test
  void noObjectIsGarbageWhileAReaderIsLedToIt() {
    Manifest wrong = both.with(both.refs(), List.of(), List.of(older.objects().orElseThrow()));

    assertThatThrownBy(removedBefore(9, wrong)::checkGarbage)
        .isInstanceOf(MalformedException.class)
        .hasMessageStartingWith(
            "Manifest 0 of archive-0 gives up older.part0, but still needs it from 0 up to 10.");
    removedBefore(10, wrong).checkGarbage();
  }

  private static Manifest removedBefore(long position, Manifest manifest) {
    return manifest.with(Epoch.FIRST, Boundary.ofTime(position));
  }

  private static SpanRef piece(String name, long from, long until) {
    var span = new Span(Boundary.ofTime(from), Boundary.ofTime(until));
    return new SpanRef(0, span, name + SpanRef.PART + 0, 0, 0, Hash.NONE);
  }
}
