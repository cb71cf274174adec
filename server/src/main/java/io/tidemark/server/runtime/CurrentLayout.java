package io.tidemark.server.runtime;

import io.tidemark.cluster.Layout;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The newest layout that one node knows. Any thread may read it; only its loop changes it. */
public final class CurrentLayout {
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Layout layout;

  public CurrentLayout(Layout first) {
    layout = first;
  }

  public Layout get() {
    return layout;
  }

  /** Does nothing unless the layout is newer. */
  public void adopt(Layout newer) {
    if (newer.version() > layout.version()) {
      layout = newer;
      listeners.forEach(Runnable::run);
    }
  }

  public void onChange(Runnable listener) {
    listeners.add(listener);
  }
}
