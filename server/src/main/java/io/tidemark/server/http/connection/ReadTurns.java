package io.tidemark.server.http.connection;

import io.netty.util.concurrent.EventExecutor;
import io.tidemark.server.runtime.CallScheduler;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.HaltHandler;
import io.tidemark.server.runtime.NettyLoop;
import java.util.IdentityHashMap;
import java.util.concurrent.Executor;

/**
 * Begins the reads of one HTTP thread a few at a time. Thousands of connections may each have one,
 * and the thread's streams and receipts must not wait for them all.
 */
final class ReadTurns {
  private static final ThreadLocal<IdentityHashMap<EventExecutor, CallScheduler>> OF_THREAD =
      ThreadLocal.withInitial(IdentityHashMap::new);

  private static final HaltHandler NEVER =
      (reason, cause) -> {
        throw new IllegalStateException(reason, cause);
      };

  private ReadTurns() {}

  /** Only on that thread, and for tasks that do not throw. */
  static Executor of(EventExecutor thread, Caller caller) {
    CallScheduler scheduler =
        OF_THREAD
            .get()
            .computeIfAbsent(thread, first -> new CallScheduler(new NettyLoop(thread, NEVER)));
    return read -> scheduler.submitRead(caller, read);
  }
}
