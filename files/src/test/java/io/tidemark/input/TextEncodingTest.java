package io.tidemark.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class TextEncodingTest {
  @Test
  void everyCutOfALineIsNoticed() throws IOException {
    for (String name : List.of("UTF-8", "windows-1252", "UTF-16", "UTF-16LE", "Shift_JIS")) {
      var encoding = TextEncoding.named(name);
      byte[] line = "a,12\n".getBytes(encoding.charset());
      for (int length = 1; length <= line.length; length++) {
        var end = new FileEnd(new ByteArrayInputStream(Arrays.copyOf(line, length)), encoding);
        end.readAllBytes();
        assertThat(end.isWithinALine()).as("%s %d", name, length).isEqualTo(length < line.length);
      }
    }
  }

  @Test
  void onlyTextThatCanBeDecodedFromAnyLineIsSplit() {
    assertThat(List.of("UTF-8", "latin1", "cp1252", "UTF-16LE", "ISO-2022-JP"))
        .map(name -> TextEncoding.named(name).isSplittable())
        .containsExactly(true, true, true, false, false);
  }
}
