package io.tidemark.fuzz;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.ILoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.NOPLogger;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/** A server logs a stray exception and goes on. This log prints nothing, and makes it a finding. */
public final class LoggedFailures extends NOP_FallbackServiceProvider {
  private static final AtomicReference<Throwable> FIRST = new AtomicReference<>();

  public static void note(Throwable cause) {
    if (cause != null && !(cause instanceof IOException)) {
      FIRST.compareAndSet(null, cause);
    }
  }

  static void rethrow() {
    Throwable cause = FIRST.getAndSet(null);
    if (cause != null) {
      throw new AssertionError("A stray exception was logged.", cause);
    }
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name -> name.startsWith("io.tidemark") ? new Watcher() : NOPLogger.NOP_LOGGER;
  }

  private static final class Watcher extends LegacyAbstractLogger {
    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, Throwable cause) {
      note(cause);
    }

    @Override
    protected String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return true;
    }

    @Override
    public boolean isDebugEnabled() {
      return true;
    }

    @Override
    public boolean isInfoEnabled() {
      return true;
    }

    @Override
    public boolean isWarnEnabled() {
      return true;
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }
  }
}
