package io.tidemark.testkit.log;

import org.slf4j.ILoggerFactory;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/** Gives SLF4J the {@link SimulatedLog}. */
public final class SimulatedLogProvider extends NOP_FallbackServiceProvider {
  @Override
  public ILoggerFactory getLoggerFactory() {
    return SimulatedLog::new;
  }
}
