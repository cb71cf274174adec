package io.tidemark.testkit.log;

import io.tidemark.testkit.world.World;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** Prints log lines with simulated time and the node that wrote them. Silent unless shown. */
public final class SimulatedLog extends LegacyAbstractLogger {
  private static final ThreadLocal<World> WORLD = new ThreadLocal<>();
  private static volatile boolean shown;

  SimulatedLog(String name) {
    this.name = name.substring(name.lastIndexOf('.') + 1);
  }

  public static void show(boolean show) {
    shown = show;
  }

  /** Lines from this thread take their time from this world. */
  public static void follow(World world) {
    WORLD.set(world);
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level, Marker marker, String pattern, Object[] arguments, Throwable cause) {
    World world = WORLD.get();
    System.err.printf(
        "%10.6f %-8s %-5s %s: %s%s%n",
        (world.nowMicros() - World.EPOCH_MICROS) / 1e6,
        who(world.running()),
        level,
        name,
        MessageFormatter.basicArrayFormat(pattern, arguments),
        cause == null ? "" : " (" + cause + ")");
  }

  private static String who(int machine) {
    return machine == -1 ? "world" : machine >= 0 ? "node " + machine : "gate " + (-2 - machine);
  }

  @Override
  protected @Nullable String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  public boolean isTraceEnabled() {
    return false;
  }

  @Override
  public boolean isDebugEnabled() {
    return shown;
  }

  @Override
  public boolean isInfoEnabled() {
    return shown;
  }

  @Override
  public boolean isWarnEnabled() {
    return shown;
  }

  @Override
  public boolean isErrorEnabled() {
    return shown;
  }
}
