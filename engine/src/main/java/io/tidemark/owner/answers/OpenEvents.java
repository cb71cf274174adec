package io.tidemark.owner.answers;

import io.tidemark.event.Event;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.state.KnownCopies;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets fresh reads see a partition's newest events, final or not, in jobs. Used on the partition's
 * loop.
 */
public final class OpenEvents {
  /**
   * The partition at one instant.
   *
   * @param incarnation tells the shard from any other. Only within one do pages keep their numbers
   * @param version as {@link PartitionView#version}
   * @param scope has all copies that touch the request's start, or any later time
   * @param copies for each event that was looked for
   */
  public record Moment(
      long incarnation, long version, long frontier, PageScope scope, List<KnownCopies> copies) {}

  /** What a job does. */
  public interface Reading<T> {
    T from(Archive archive, Moment moment) throws IOException;
  }

  /** Exactly one of the last two is called, on the node's loop. */
  public record Request<T>(
      long fromMicros,
      List<Event> lookedFor,
      Reading<T> reading,
      Consumer<T> done,
      Consumer<String> declined) {
    /** For a partition that is not open. */
    public void decline() {
      declined.accept(PendingQueries.CATCHING_UP.detail());
    }
  }

  private final ShardContext context;
  private final PartitionView state;
  private final ShardJobs jobs;
  private final long incarnation;
  private final List<Request<?>> open = new ArrayList<>();

  public OpenEvents(ShardContext context, PartitionView state, ShardJobs jobs, long incarnation) {
    this.context = context;
    this.state = state;
    this.jobs = jobs;
    this.incarnation = incarnation;
  }

  public <T> void take(Request<T> request, boolean ownerIsCurrent) {
    open.add(request);
    long first =
        state.settings().windowOf(request.fromMicros() - state.settings().maxUncertaintyMicros());
    if (!ownerIsCurrent
        || request.fromMicros() < state.oldestMicros()
        || state.gaps().firstFrom(first) != Micros.NEVER) {
      end(request, request::decline);
      return;
    }
    PageScope all = state.scope(request.fromMicros(), Micros.NEVER - 1);
    long keptFrom = Math.max(all.keptFromMicros(), state.exactFromMicros());
    Moment moment =
        new Moment(
            incarnation,
            state.version(),
            state.frontier(),
            new PageScope(first, keptFrom, Micros.NEVER, all.kept().withOwnMarks()),
            request.lookedFor().stream().map(state::copiesOf).toList());
    Consumer<Exception> failed =
        error -> end(request, () -> request.declined().accept(String.valueOf(error.getMessage())));
    jobs.tryToRead(
        ShardJobs.Line.FRESH,
        archive -> {
          Runnable pace = context.host.beginViewRead();
          T value = request.reading().from(archive, moment);
          pace.run();
          return value;
        },
        (T value) -> end(request, () -> request.done().accept(value)),
        failed::accept,
        failed);
  }

  public void close() {
    List.copyOf(open).forEach(request -> end(request, request::decline));
  }

  private void end(Request<?> request, Runnable reply) {
    if (open.remove(request)) {
      context.host.loop().execute(reply);
    }
  }
}
