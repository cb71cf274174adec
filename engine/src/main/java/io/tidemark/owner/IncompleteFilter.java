package io.tidemark.owner;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Kind;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.time.Micros;
import java.util.List;

/**
 * Says {@code incomplete} wherever an answer about one partition's incomplete windows would say
 * {@code final}, and keeps {@code complete_before} from covering lost events until then. Every
 * answer passes through here as it leaves the {@link Owner}, so the code that computes answers
 * treats those windows like any others.
 */
record IncompleteFilter(Windows windows, Settings settings) {
  private static final Answer COUNTED_COPY_UNKNOWN =
      new Answer.Unavailable(
          "A repeat of the event was saved, but this owner lacks the copy that counts. Ask another.");

  /** What to ask the shard. A digest ends where incomplete windows begin. */
  Query narrow(Query query) {
    if (query instanceof Query.Digest digest) {
      long until = Math.min(digest.untilMicros(), windows.pairs().firstFrom(digest.fromMicros()));
      return new Query.Digest(digest.partition(), digest.fromMicros(), until);
    }
    return query;
  }

  Answer label(Query query, Answer answer) {
    if (answer instanceof Answer.Lost lacking) {
      // A look-up has found a repeat, but not the copy before it.
      long first = windows.totals().firstFrom(lacking.fromMicros());
      return first < lacking.untilMicros()
          ? new Answer.Lost(first, windows.totals().skip(first))
          : COUNTED_COPY_UNKNOWN;
    } else if (windows.isEmpty()) {
      return answer;
    } else if (answer instanceof Answer.Blocks blocks) {
      return query instanceof Query.Finals finals
          ? labelStream(finals, blocks)
          : new Answer.Blocks(
              blocks.owner(), labelBefore(Micros.NEVER, blocks), blocks.nextMicros());
    } else if (answer instanceof Answer.Page page) {
      return new Answer.Page(page.owner(), label(page.block()), page.next());
    } else if (answer instanceof Answer.Changes changes) {
      List<ResultBlock> blocks = changes.blocks().stream().map(this::label).toList();
      long claim = Math.min(changes.completeBeforeMicros(), claimFrom(changes.fromMicros()));
      return new Answer.Changes(
          changes.owner(), blocks, changes.token(), changes.fromMicros(), claim);
    } else if (answer instanceof Answer.OneResult one) {
      long window = one.result().window();
      long claim = claim(window, one.result().completeBeforeMicros());
      return new Answer.OneResult(
          one.owner(), one.result().finalUpTo(lastStage(window)).completeBefore(claim));
    } else if (answer instanceof Answer.PairPage page && query instanceof Query.Pairs pairs) {
      Status status = label(page.status(), windows.pairs(), pairs.window());
      return page.with(status, claim(pairs.window(), page.completeBeforeMicros()));
    } else if (answer instanceof Answer.Events list && query instanceof Query.Events events) {
      return list.with(
          label(list.status(), windows.totals(), events.window()),
          claim(events.window(), list.completeBeforeMicros()));
    } else if (answer instanceof Answer.Found found) {
      Ranges incomplete = found.event().kind() == Kind.SIGNAL ? windows.totals() : windows.pairs();
      long window = found.event().savedStamp().window(settings.windowMicros());
      return found.with(
          label(found.status(), incomplete, window), claim(window, found.completeBeforeMicros()));
    } else if (answer instanceof Answer.NotFound absent && query instanceof Query.FindEvent find) {
      return labelAbsence(find, absent);
    } else if (answer instanceof Answer.Digest && query instanceof Query.Digest digest) {
      return unlessIncomplete(digest, answer);
    }
    return answer;
  }

  private ResultBlock label(ResultBlock block) {
    return block
        .finalUpTo(lastStage(block.window()))
        .completeBefore(claim(block.window(), block.completeBeforeMicros()));
  }

  /**
   * A window that may lack events is complete only before all that can bear on it. Readers rank
   * owners by their claims, so the claim trails the frontier by a fixed time, and reaches that
   * limit only when the window gets no more events.
   */
  private long claim(long window, long frontier) {
    if (firstLackingFrom(window) != window) {
      return frontier;
    }
    InfluenceBounds bounds = new InfluenceBounds(settings);
    long trailMicros = bounds.neighboursMicros() + bounds.window() + bounds.marginMicros();
    return Math.min(Math.max(0, frontier - trailMicros), claimFrom(window));
  }

  /** The latest {@code complete_before} that holds for that window and all later ones. */
  private long claimFrom(long window) {
    long first = firstLackingFrom(window);
    return first == Micros.NEVER
        ? Micros.NEVER
        : Math.max(0, first - new InfluenceBounds(settings).neighboursMicros());
  }

  /** The last two horizons of a loss's windows lack nothing. They may only count a resend. */
  private long firstLackingFrom(long window) {
    long repeatsMicros = new InfluenceBounds(settings).repeatsMicros();
    for (Range range : windows.pairs().list()) {
      long first = Math.max(window, range.from());
      if (first < range.until() - repeatsMicros) {
        return first;
      }
    }
    return Micros.NEVER;
  }

  private static Status label(Status status, Ranges incomplete, long window) {
    return incomplete.contains(window) ? status.and(Status.INCOMPLETE) : status;
  }

  private List<ResultBlock> labelBefore(long untilMicros, Answer.Blocks answer) {
    return answer.blocks().stream()
        .filter(block -> block.window() < untilMicros)
        .map(this::label)
        .toList();
  }

  /** The furthest that the window's results can come. */
  private Stage lastStage(long window) {
    if (windows.totals().contains(window)) {
      return Stage.PROVISIONAL;
    }
    return windows.pairs().contains(window) ? Stage.TOTALS_FINAL : Stage.FINAL;
  }

  /**
   * A window without results has no block to label. So the answer ends where the status changes,
   * and says what holds for all its windows.
   */
  private Answer labelStream(Query.Finals query, Answer.Blocks answer) {
    long from = firstWindowFrom(query.fromMicros());
    for (IncompleteSpan span : windows.spans()) {
      boolean matters = span.totalsToo() || query.stage() == Stage.FINAL;
      if (matters && from < Math.min(span.untilMicros(), answer.nextMicros())) {
        boolean hasBegun = span.fromMicros() <= from;
        long next =
            Math.min(answer.nextMicros(), hasBegun ? span.untilMicros() : span.fromMicros());
        return new Answer.Blocks(
            answer.owner(), labelBefore(next, answer), next, hasBegun ? span : null);
      }
    }
    return new Answer.Blocks(
        answer.owner(), labelBefore(Micros.NEVER, answer), answer.nextMicros());
  }

  /** The search goes by a copy's {@code earliest}, but its midpoint decides its window. */
  private Answer labelAbsence(Query.FindEvent query, Answer.NotFound absent) {
    long lastEarliest =
        query.sent() == null
            ? Micros.NEVER
            : Math.min(query.sent(), Micros.NEVER) + settings.horizonMicros();
    long lastMidpoint = lastEarliest + settings.maxUncertaintyMicros() / 2;
    long first = windows.totals().firstFrom(settings.windowOf(absent.lookedFromMicros()));
    if (first == Micros.NEVER || first > lastMidpoint) {
      return absent;
    }
    return absent.isFinal()
        ? new Answer.Lost(first, windows.totals().skip(first))
        : new Answer.NotFound(absent.lookedFromMicros(), absent.frontierMicros(), false, true);
  }

  /** One owner may have stored a window before the loss, and another have computed it after. */
  private Answer unlessIncomplete(Query.Digest query, Answer digest) {
    long from = firstWindowFrom(query.fromMicros());
    return windows.pairs().contains(from)
        ? new Answer.Missing(
            "Incomplete windows have no digest.", from, windows.pairs().skip(from), List.of())
        : digest;
  }

  private long firstWindowFrom(long timeMicros) {
    return new InfluenceBounds(settings).firstWindowFrom(timeMicros);
  }
}
