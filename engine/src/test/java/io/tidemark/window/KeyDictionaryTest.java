package io.tidemark.window;

import static org.assertj.core.api.Assertions.assertThat;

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
}
