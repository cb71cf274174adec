package io.tidemark.window;

import io.tidemark.host.TableHash;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Totals;
import java.util.ArrayList;
import java.util.List;

/** An open window's totals, as another node has told them. */
public final class CopiedTotals {
  private static final long TOTALS_BYTES = 64;

  private final TableHash hash;
  private final KeyDictionary keys = new KeyDictionary();
  private final List<Totals> byRow = new ArrayList<>();

  public CopiedTotals(TableHash hash) {
    this.hash = hash;
  }

  /** Each result takes the place of its key's last. */
  public void update(ResultBlock changes) {
    byte[] bytes = changes.bytes();
    for (ResultCursor result = changes.cursor(); result.next(); ) {
      int keyHash = (int) hash.of(bytes, result.keyOffset(), result.keyLength());
      int row = keys.intern(keyHash, bytes, result.keyOffset(), result.keyLength());
      if (row == byRow.size()) {
        byRow.add(result.totals());
      } else {
        byRow.set(row, result.totals());
      }
    }
  }

  /** The bytes of a block with those keys' totals, and no pairs. */
  public byte[] encodeTotals(KeyNames wanted) {
    ResultWriter out = wanted.newWriter();
    for (int i = 0; i < wanted.names.length; i++) {
      byte[] name = wanted.names[i];
      int row = keys.find(wanted.hashes[i], name, 0, name.length);
      if (row >= 0) {
        out.totals(name, 0, name.length, byRow.get(row));
      }
    }
    return out.toBytes();
  }

  public long memoryBytes() {
    return keys.memoryBytes() + TOTALS_BYTES * byRow.size();
  }
}
