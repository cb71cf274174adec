package io.tidemark.history;

import io.tidemark.history.cold.Ancestor;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.wire.WireWriter;
import java.util.List;

/** Describes a cluster of which only the epoch matters. */
record SampleCluster(Epoch epoch) implements ColdStore.Description {
  static final int IDENTITY = 7;

  @Override
  public long rank() {
    return epoch.cuts().size();
  }

  @Override
  public int epochNumber() {
    return epoch.cuts().size();
  }

  @Override
  public Epoch epochOf(SeriesId series) {
    return epoch;
  }

  @Override
  public WireWriter writeTo(WireWriter out) {
    return epoch.writeTo(out);
  }

  @Override
  public List<Ancestor> ancestorsOf(SeriesId series) {
    return List.of();
  }
}
