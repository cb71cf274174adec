package io.tidemark.window;

import io.tidemark.host.TableHash;
import io.tidemark.result.ResultWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Some keys as bytes, with their hashes, to be looked up in one window after another. */
public final class KeyNames {
  final byte[][] names;
  final int[] hashes;

  public KeyNames(List<String> keys, TableHash hash) {
    names = new byte[keys.size()][];
    hashes = new int[keys.size()];
    for (int i = 0; i < names.length; i++) {
      names[i] = keys.get(i).getBytes(StandardCharsets.UTF_8);
      hashes[i] = (int) hash.of(names[i], 0, names[i].length);
    }
  }

  ResultWriter newWriter() {
    return new ResultWriter(32 * names.length);
  }
}
