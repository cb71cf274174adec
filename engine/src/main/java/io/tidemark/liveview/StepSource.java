package io.tidemark.liveview;

import io.tidemark.host.Host;
import io.tidemark.liveview.StepMessages.Place;
import io.tidemark.owner.archive.Run;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives the closed steps of this node's shards to {@link StepCopy}s. Used on the node's loop. */
final class StepSource {
  private final ViewContext context;
  private final Host host;

  /** Those for which a job waits or runs. */
  private final Set<Long> feeds = new HashSet<>();

  StepSource(ViewContext context) {
    this.context = context;
    this.host = context.host;
  }

  /** {@code shard} is this node's live one, if it has one. */
  void serve(int node, StepMessages.Ask ask, @Nullable ViewShard shard) {
    if (shard == null
        || shard.plan().generation() != ask.generation()
        || !(ask.from().isStartOfStep() || ask.from().shard() == shard.feed().id)) {
      send(node, ask.refusal());
    } else if (feeds.add(ask.feed())) {
      context.jobs.run(
          ViewJobs.Line.COPY,
          shard.plan().outline.name(),
          () -> read(shard.store(), shard.feed().id, ask),
          reply -> {
            feeds.remove(ask.feed());
            send(node, reply);
          },
          error -> {
            feeds.remove(ask.feed());
            shard.readFailed(error);
            send(node, ask.refusal());
          });
    }
  }

  private void send(int node, StepMessages.Reply reply) {
    // Lanes and feeds share the link, and must find room in it. The copy will ask again.
    if (host.network().backlogBytes(node) <= host.busyLinkBytes() / 2) {
      WireWriter message = reply.toMessage();
      host.network()
          .send(node, new Slices().add(message.array(), 0, message.size()), reply.sizeBytes());
    }
  }

  private static StepMessages.Reply read(StepStore store, long shard, StepMessages.Ask ask)
      throws IOException {
    List<Partials.Piece> pieces = new ArrayList<>();
    int roomBytes = Math.min(ask.wantedBytes(), PartialSource.REPLY_BYTES);
    Place place = ask.from();
    while (roomBytes > 0) {
      Optional<StepStore.Closed> closed = store.nextClosed(place.step(), ask.untilStep());
      if (closed.isEmpty()) {
        break;
      }
      long step = closed.get().step();
      PriorityQueue<Run.Cursor> cursors = cursorsAt(closed.get().runs(), place.hash());
      WireWriter entries = new WireWriter();
      // A place can't lie between two entries of one hash.
      for (long hash = -1;
          !cursors.isEmpty() && (entries.size() < roomBytes || cursors.element().key() == hash); ) {
        if (entries.size() > PartialMaker.MOST_UNDIVIDED_BYTES) {
          return ask.refusal();
        }
        Run.Cursor lowest = cursors.remove();
        hash = lowest.key();
        lowest.passTo(
            (key, time, entry, offset, length) ->
                entries.varint(length).raw(entry, offset, length));
        if (lowest.next()) {
          cursors.add(lowest);
        }
      }
      if (entries.size() > 0) {
        pieces.add(new Partials.Piece(step, 0, entries.toBytes()));
      }
      roomBytes -= entries.size();
      place =
          cursors.isEmpty()
              ? Place.startOf(step + 1)
              : new Place(step, cursors.element().key(), shard);
    }
    return new StepMessages.Reply(ask.feed(), ask.from(), place, pieces);
  }

  private static PriorityQueue<Run.Cursor> cursorsAt(List<Run> runs, long hash) throws IOException {
    PriorityQueue<Run.Cursor> cursors =
        new PriorityQueue<>(Comparator.comparingLong(Run.Cursor::key));
    for (Run run : runs) {
      Run.Cursor cursor = run.read(hash, Long.MAX_VALUE);
      if (cursor.next()) {
        cursors.add(cursor);
      }
    }
    return cursors;
  }
}
