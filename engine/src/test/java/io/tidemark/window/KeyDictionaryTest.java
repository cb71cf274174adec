package io.tidemark.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.ByteColumn;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyDictionaryTest {
  @Test
  void namesWithOneHashThatDifferInAnyOneByteOrInLengthAreToldApart() {
    List<byte[]> all = new ArrayList<>();
    for (int length = 1; length <= 20; length++) {
      for (int odd = -1; odd < length; odd++) {
        byte[] name = new byte[length];
        if (odd >= 0) {
          name[odd] = 'x';
        }
        all.add(name);
      }
    }
    KeyDictionary names = new KeyDictionary();
    all.forEach(name -> names.intern(7, name, 0, name.length));

    for (int number = 0; number < all.size(); number++) {
      byte[] name = all.get(number);
      byte[] amongOthers = new byte[64];
      Arrays.fill(amongOthers, (byte) -1);
      System.arraycopy(name, 0, amongOthers, 3, name.length);
      assertThat(names.find(7, amongOthers, 3, name.length)).isEqualTo(number);
    }
  }

  @Test
  void longNamesWithOneHeadAndOneHashAreToldApartWhenTheyComeTogether() {
    KeyDictionary together = new KeyDictionary();
    ByteColumn column = new ByteColumn();
    for (String end : new String[] {"a", "b", "a", "c", "b"}) {
      column.add(("a name that is longer than a head " + end).getBytes(StandardCharsets.UTF_8));
    }
    int[] all = {0, 1, 2, 3, 4};
    int[] numbers = new int[all.length];

    together.intern(column, new int[all.length], all, 3, numbers);
    assertThat(numbers).startsWith(0, 1, 0);
    together.find(column, new int[all.length], all, all.length, numbers);
    assertThat(numbers).containsExactly(0, 1, 0, -1, 1);
  }
}
