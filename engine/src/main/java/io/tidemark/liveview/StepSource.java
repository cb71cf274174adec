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

  /** A reply has about twice the bytes that are wanted at most, or one piece of a run. */
  static StepMessages.Reply read(StepStore store, long shard, StepMessages.Ask ask)
      throws IOException {
    List<Partials.Piece> pieces = new ArrayList<>();
    int mostBytes = Math.min(ask.wantedBytes(), PartialSource.REPLY_BYTES);
    int roomBytes = mostBytes;
    Place place = ask.from();
    while (roomBytes > 0) {
      StepStore.Closed closed = store.nextClosed(place.step(), ask.untilStep()).orElse(null);
      if (closed == null || (place.slices() > 0 && place.runs() != closed.runs().size())) {
        break;
      }
      WireWriter entries = new WireWriter();
      place =
          place.slices() > 0
              ? readSlices(closed, place, roomBytes, entries)
              : readHashes(
                  closed,
                  new Place(closed.step(), place.hash(), shard),
                  roomBytes,
                  mostBytes,
                  entries);
      if (entries.size() > 0) {
        pieces.add(new Partials.Piece(closed.step(), 0, entries.toBytes()));
      }
      roomBytes -= entries.size();
    }
    return new StepMessages.Reply(ask.feed(), ask.from(), place, pieces);
  }

  /** Ends between two hashes if it can, since such a place outlasts a merge. */
  private static Place readHashes(
      StepStore.Closed closed, Place from, int roomBytes, int hashBytes, WireWriter entries)
      throws IOException {
    PriorityQueue<Run.Cursor> cursors = cursorsAt(closed.runs(), from.hash());
    WireWriter ofHash = new WireWriter();
    while (!cursors.isEmpty()) {
      Place place = new Place(from.step(), cursors.element().key(), from.shard());
      if (entries.size() >= roomBytes) {
        return place;
      }
      ofHash.clear();
      while (!cursors.isEmpty() && cursors.element().key() == place.hash()) {
        if (ofHash.size() > hashBytes) {
          return readSlices(closed, place, roomBytes, entries);
        }
        Run.Cursor lowest = cursors.remove();
        copy(lowest, ofHash);
        if (lowest.next()) {
          cursors.add(lowest);
        }
      }
      entries.raw(ofHash.array(), 0, ofHash.size());
    }
    return Place.startOf(from.step() + 1);
  }

  /** Goes through the entries of one hash, a piece of a run at a time. */
  private static Place readSlices(
      StepStore.Closed closed, Place from, int roomBytes, WireWriter entries) throws IOException {
    List<Run.Cursor> slices =
        closed.runs().stream().flatMap(run -> run.readByPiece(from.hash()).stream()).toList();
    int next = from.slices();
    for (; next < slices.size() && entries.size() < roomBytes; next++) {
      for (Run.Cursor slice = slices.get(next); slice.next(); ) {
        copy(slice, entries);
      }
    }
    return next < slices.size()
        ? new Place(from.step(), from.hash(), from.shard(), next, closed.runs().size())
        : new Place(from.step(), from.hash() + 1, from.shard());
  }

  private static void copy(Run.Cursor cursor, WireWriter to) throws IOException {
    cursor.passTo(
        (key, time, entry, offset, length) -> to.varint(length).raw(entry, offset, length));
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
