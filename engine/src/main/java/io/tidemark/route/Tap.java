package io.tidemark.route;

import io.tidemark.cluster.Proposal;
import io.tidemark.lane.Entry;
import io.tidemark.lane.Lane;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.Sections;
import io.tidemark.route.stream.Follow;
import io.tidemark.route.stream.Mark;
import io.tidemark.route.stream.Outlet;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Sends one relay its part of a lane's committed entries, in order. A backlog waits on the disk.
 * Where this copy has a gap the tap ends its stream, and the relay asks another holder.
 */
final class Tap implements Outlet.Filler {

  /** When the disk takes longer than this to give an entry, the relay should ask another holder. */
  private static final long SLOW_READ_MICROS = 300 * Micros.MILLI;

  /** For this long after a failed read, a tap that is behind tells the relay to ask another. */
  private static final long FAILED_READ_MEMORY_MICROS = Micros.SECOND;

  /**
   * A lane that goes on after an accepted loss uses some entry numbers again. So a position in a
   * stream is an entry's number, and above those bits the count of such losses.
   */
  private static final int NUMBER_BITS = 48;

  private final Taps taps;
  private final Lane lane;
  private final Follow request;
  private final Outlet outlet;
  private int losses;
  private long position = Follow.NOWHERE;
  private long frontier = Micros.BEGINNING;
  private long completeAsOf = Micros.BEGINNING;
  private long reach = Micros.BEGINNING;
  private long removedBefore = Micros.BEGINNING;
  private boolean reading;
  private boolean pumping;

  /** Whether the latest read gave nothing. It is not tried again until the next pump. */
  private boolean refused;

  private long refusedAt = Micros.BEGINNING;

  /** When this tap first asked for the entry that it still lacks, or {@code NEVER}. */
  private long readingSince = Micros.NEVER;

  private boolean closed;

  Tap(Taps taps, Lane lane, Follow request, Outlet outlet) {
    this.taps = taps;
    this.lane = lane;
    this.request = request;
    this.outlet = outlet;
  }

  static long losses(long streamPosition) {
    return streamPosition >> NUMBER_BITS;
  }

  /**
   * Whether a stream that starts at one position skips nothing for a relay that is at the other.
   */
  static boolean continues(long start, long position) {
    return switch (Long.signum(losses(start) - losses(position) - 1)) {
      case -1 -> start <= position;
      case 0 -> number(start) <= number(position);
      // No holder knows any more what the earlier losses kept, so the stream starts by time.
      default -> true;
    };
  }

  private static long number(long streamPosition) {
    return streamPosition & (1L << NUMBER_BITS) - 1;
  }

  /** Sends all that is committed and allowed. */
  void pump() {
    // A copy that is still catching up would take its own short log for the present.
    if (pumping || position == Follow.NOWHERE && !lane.caughtUp()) {
      return;
    }
    if (position == Follow.NOWHERE && !closed) {
      start();
    }
    if (!closed && losses != lane.loss().count()) {
      end();
    }
    pumping = true;
    refused = false;
    while (!reading
        && !refused
        && !closed
        && position < lane.committed()
        && outlet.hasCredit()
        && frontier < outlet.credit().limit()) {
      reading = true;
      readingSince = Math.min(readingSince, taps.now());
      lane.read(position, taps.readBytes(), this::send);
    }
    pumping = false;
  }

  /** Tells a relay that gets nothing else whether the lane is still moving. */
  void beat(long quietSince) {
    if (position != Follow.NOWHERE && !closed && outlet.sentAt() <= quietSince) {
      outlet.offer(mark());
    }
  }

  private void start() {
    Lane.Start oldest = lane.seek(Micros.BEGINNING);
    losses = lane.loss().count();
    long missedLosses = losses - losses(request.after());
    boolean byTime = request.after() == Follow.NOWHERE || missedLosses > 1;
    long after = number(request.after());
    after = missedLosses == 1 ? Math.min(after, lane.loss().keptEntries()) : after;
    Lane.Start start =
        byTime
            ? lane.seek(request.from())
            : new Lane.Start(after, Micros.BEGINNING, Micros.BEGINNING, true);
    // One entry more than is needed, so that even a stuck lane tells its frontier.
    boolean stepsBack = lane.has(start.after()) || start.after() > lane.committed();
    position = Math.max(oldest.after(), start.after() - (stepsBack ? 1 : 0));
    reach = start.reach();
    frontier = oldest.frontier();
    if (!stepsBack) {
      // That entry is not here, but the copy may know its frontier.
      Lane.Start known = position == lane.committed() ? lane.seek(Micros.NEVER) : start;
      frontier = Math.max(frontier, known.frontier());
    }
    if (start.after() < oldest.after() || reach >= request.from() && reach != Micros.BEGINNING) {
      skipTo(oldest);
    }
    lane.lost().stream().filter(lost -> lost.upTo() == 0).forEach(this::skip);
    if (isAtGap()) {
      lostAtPosition().ifPresent(this::skip);
    }
    if (isAtGap() || !start.unbroken()) {
      lane.noteAwaited(position);
      end();
    } else {
      outlet.offer(mark());
    }
  }

  private boolean isAtGap() {
    return position < lane.committed() && !lane.has(position + 1);
  }

  private void end() {
    closed = true;
    outlet.end();
  }

  private void skipTo(Lane.Start oldest) {
    position = Math.max(position, oldest.after());
    reach = Math.max(reach, oldest.reach());
    frontier = Math.max(frontier, oldest.frontier());
    removedBefore = oldest.reach() + 1;
  }

  private Optional<MissingEntries> lostAtPosition() {
    return lane.lost().stream()
        .filter(lost -> lost.after() <= position && position < lost.upTo())
        .filter(lost -> lost.upTo() <= lane.committed())
        .findFirst();
  }

  /** The follower is told which events it misses, so that it computes no window without them. */
  private void skip(MissingEntries lost) {
    position = Math.max(position, lost.upTo());
    reach = Math.max(reach, lost.untilMicros());
    if (lost.untilMicros() >= request.from()) {
      removedBefore = Math.max(removedBefore, lost.untilMicros() + 1);
    }
  }

  private void send(List<Entry> entries) {
    reading = false;
    if (closed || losses != lane.loss().count()) {
      return;
    }
    if (entries.isEmpty()) {
      Lane.Start oldest = lane.seek(Micros.BEGINNING);
      if (position < oldest.after()) {
        skipTo(oldest);
      } else if (lostAtPosition().isPresent()) {
        skip(lostAtPosition().get());
      } else if (isAtGap()) {
        end();
      } else {
        refused = true;
        refusedAt = taps.now();
      }
      return;
    }
    refused = false;
    readingSince = Micros.NEVER;
    Writer out = taps.scratch();
    Consumer<Proposal> passOn = proposal -> Sections.write(out, proposal);
    for (Entry entry : entries) {
      taps.countRead(entry);
      Sections sections = entry.sections().onProposal(passOn);
      while (sections.next() && sections.partition() < request.partitions().end()) {
        if (request.partitions().contains(sections.partition())) {
          sections.copyTo(out);
        }
      }
    }
    Entry last = entries.get(entries.size() - 1);
    position += entries.size();
    frontier = last.frontier();
    completeAsOf = last.writtenAfter();
    reach = last.reach();
    outlet.send(mark(), out);
    pump();
  }

  private Mark mark() {
    return new Mark(
        frontier,
        completeAsOf,
        (long) losses << NUMBER_BITS | position,
        reach,
        removedBefore,
        position >= lane.committed(),
        readsBadly() || taps.isStale(),
        taps.rest(),
        Mark.NOBODY,
        taps.movedHolders());
  }

  /**
   * A disk that fails only some reads still gives entries, but may give them more slowly than the
   * lane commits them. So one good read does not clear a failed one while there is a backlog.
   */
  private boolean readsBadly() {
    long now = taps.now();
    return now - readingSince > SLOW_READ_MICROS
        || position < lane.committed() && refusedAt > now - FAILED_READ_MEMORY_MICROS;
  }

  boolean isStrained() {
    return outlet.credit().strained();
  }

  @Override
  public void credited() {
    if (position < taps.pumpedUpTo()) {
      pump();
    }
  }

  @Override
  public void closed() {
    closed = true;
    taps.remove(this);
  }
}
