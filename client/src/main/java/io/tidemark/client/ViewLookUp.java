package io.tidemark.client;

import io.tidemark.query.FreshRead;
import io.tidemark.result.ViewOutline;
import java.util.List;

/** One key of one view, for {@link TidemarkClient#fresh}. {@link ViewReader#key} makes it. */
public final class ViewLookUp {
  private final ViewReader view;
  private final List<?> key;

  ViewLookUp(ViewReader view, List<?> key) {
    this.view = view;
    this.key = key;
  }

  /** In the newest version that the client has heard of. */
  FreshRead.Wanted wanted() {
    ViewOutline outline = view.outline();
    return new FreshRead.Wanted(outline, ViewReader.keyOf(outline, key));
  }
}
