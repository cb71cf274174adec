package io.tidemark.sort;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExternalSorterTest {
  @TempDir Path scratch;

  /** Few different bytes make long ties, and zeros look like the end of a shorter string. */
  @ParameterizedTest
  @CsvSource({
    "0, 1000, 9",
    "3000, 1000000, 30",
    "3000, 5000, 12",
    "1500, 200, 20",
    "9, 100, 99000"
  })
  void itSortsAsAListDoesAndLeavesNoFiles(int count, int budgetBytes, int longest)
      throws IOException {
    Random random = new Random(count + budgetBytes);
    var sorters =
        List.of(new ExternalSorter(scratch, budgetBytes), new ExternalSorter(scratch, budgetBytes));
    List<byte[]> expected = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      byte[] bytes = new byte[random.nextInt(longest)];
      Arrays.fill(bytes, (byte) -random.nextInt(2));
      for (int at = random.nextInt(longest); at < bytes.length; at += 1 + random.nextInt(9)) {
        bytes[at] = (byte) (127 + random.nextInt(2));
      }
      expected.add(bytes);
      sorters.get(i % 2).add(bytes);
    }
    expected.sort(Arrays::compareUnsigned);

    ExternalSorter.Source sorted = ExternalSorter.sorted(sorters);

    for (byte[] bytes : expected) {
      assertThat(sorted.next()).isEqualTo(bytes);
    }
    assertThat(sorted.next()).isNull();
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void aScratchFolderGoesWithWhatWasNeverRead() throws IOException {
    try (var folder = new ScratchFolder(scratch, "test")) {
      new SpillFile(folder.path()).endWriting();
      assertThat(folder.path()).isNotEmptyDirectory();
    }
    assertThat(scratch).isEmptyDirectory();
  }
}
