package io.tidemark.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import org.junit.jupiter.api.Test;

class IncompleteWindowsTest {
  private static final IncompleteWindows TWO_LOSSES =
      IncompleteWindows.inAllPartitions(Ranges.of(10, 20), Ranges.of(8, 10))
          .with(IncompleteWindows.inPartition(3, Ranges.of(50, 60), Ranges.NONE));

  @Test
  void pairsAreIncompleteWhereverTotalsAre() {
    assertEquals(Ranges.of(10, 20), TWO_LOSSES.of(0).totals());
    assertEquals(Ranges.of(8, 20), TWO_LOSSES.of(0).pairs());
  }

  @Test
  void aPartitionHasItsOwnWindowsAndThoseOfAll() {
    Windows both = new Windows(Ranges.of(10, 20).with(50, 60), Ranges.of(8, 20).with(50, 60));
    assertEquals(both, TWO_LOSSES.of(3));
    assertEquals(both, TWO_LOSSES.anywhere());
    assertFalse(TWO_LOSSES.isEmpty());
    assertTrue(IncompleteWindows.NONE.isEmpty());
  }

  @Test
  void itIsReadAsItWasWritten() {
    byte[] bytes = TWO_LOSSES.writeTo(new WireWriter(64)).toBytes();
    assertEquals(TWO_LOSSES, IncompleteWindows.read(new WireReader(bytes)));
  }
}
