package io.tidemark.host;

import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;

/**
 * A host whose loop time runs slower by the {@code pace} setting. Protocols that are given it send
 * less often and wait longer, all in proportion, without knowing.
 */
public record PacedHost(Host real, Loop loop) implements ForwardingHost {
  public static Host of(Host real) {
    int pace = real.layout().settings().pace();
    return pace == 1 ? real : new PacedHost(real, new SlowLoop(real.loop(), pace));
  }

  private record SlowLoop(Loop real, int pace) implements Loop {
    @Override
    public long nowMicros() {
      return real.nowMicros() / pace;
    }

    @Override
    public void execute(Runnable task) {
      real.execute(task);
    }

    @Override
    public Cancellable schedule(long delayMicros, Runnable task) {
      return real.schedule(delayMicros * pace, task);
    }

    @Override
    public long pauseMicros(long periodMicros) {
      return real.pauseMicros(periodMicros * pace) / pace;
    }
  }
}
