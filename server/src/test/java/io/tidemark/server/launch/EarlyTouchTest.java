package io.tidemark.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyTouchTest {
  private static final long MIB = 1 << 20;

  private final BitSet touchedMib = new BitSet();
  private long oldMib;

  private EarlyTouch inHeapOf(long heapMib, long youngMib) {
    var pages =
        new EarlyTouch.Pages() {
          @Override
          public long bytes() {
            return heapMib * MIB;
          }

          @Override
          public void touch(long offset, long bytes) {
            assertThat(offset + bytes).isLessThanOrEqualTo(bytes());
            assertThat(touchedMib.get((int) (offset / MIB))).isFalse();
            touchedMib.set((int) (offset / MIB), (int) ((offset + bytes) / MIB));
          }
        };
    return new EarlyTouch(pages, youngMib * MIB, () -> oldMib * MIB);
  }

  @Test
  void anIdleNodeTouchesOnlyWhatItsFirstCollectionMayNeed() throws IOException {
    inHeapOf(20_000, 800).catchUp();

    assertThat(touchedMib.nextClearBit(19_200)).isEqualTo(20_000);
    assertThat(touchedMib.cardinality()).isEqualTo(1_300);
  }

  @Test
  void itStaysAheadOfOldObjectsByABoundedAmount() throws IOException {
    EarlyTouch touch = inHeapOf(20_000, 800);
    for (oldMib = 0; oldMib < 10_000; oldMib += 90) {
      touch.catchUp();

      assertThat((long) touchedMib.nextClearBit(0)).isBetween(oldMib + 400, oldMib + 802);
    }
  }

  @Test
  void aFullHeapIsTouchedOnceAndNoFurther() throws IOException {
    oldMib = 90;
    inHeapOf(97, 12).catchUp();

    assertThat(touchedMib.cardinality()).isEqualTo(96);
  }

  @Test
  void theHeapIsTheLargestWritableMapping() {
    assertThat(
            HeapPages.largestWritable(
                List.of(
                    "380000000-7fe000000 rw-p 00000000 00:00 0 ",
                    "7f0000000000-7f8000000000 ---p 00000000 00:00 0 ",
                    "7f8000000000-7f8000100000 rw-p 00000000 fe:00 12 /a b/c-d.so",
                    "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0 [vsyscall]")))
        .isEqualTo(new HeapPages.Range(0x380000000L, 0x47e000000L));
  }
}
