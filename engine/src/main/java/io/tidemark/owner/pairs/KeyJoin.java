package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.join.PairList;
import io.tidemark.join.SortedEvents;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Gathers one key's authorizations and the signals around them, in a job. */
public final class KeyJoin {
  /**
   * One key's pairs.
   *
   * @param lastLatest the highest {@code latest} of the authorizations; {@code BEGINNING} if none
   */
  public record Joined(PairList pairs, long lastLatest) {}

  private final Settings settings;
  private final Archive archive;
  private final byte[] key;
  private final int keyHash;
  private final JoinGroups devices;
  private final SortedEvents authorizations = new SortedEvents();
  private final SortedEvents signals = new SortedEvents();
  private long firstEarliest = Micros.NEVER;
  private long lastLatest = Micros.BEGINNING;

  public KeyJoin(Settings settings, Archive archive, String key) {
    this.settings = settings;
    this.archive = archive;
    this.key = key.getBytes(StandardCharsets.UTF_8);
    this.keyHash = (int) archive.hash().of(key);
    this.devices = new JoinGroups(settings, archive.hash());
  }

  /** Joins only the chosen ones whose {@code earliest} is in a closed range. */
  Joined ofPart(WindowEventFilter chosen, long fromMicros, long toMicros, List<PageView> pages)
      throws DamagedException {
    List<PageView> signalsLeft = new ArrayList<>();
    for (PageView view : pages) {
      if (view.earliest() <= toMicros
          && view.lastEarliest() >= fromMicros
          && chosen.mayBeIn(view)) {
        addPage(view, chosen, fromMicros, toMicros);
      } else {
        signalsLeft.add(view);
      }
    }
    return withSignalsOf(signalsLeft);
  }

  public Joined of(Event authorization, List<PageView> pages) throws DamagedException {
    EventWriter writer = new EventWriter(64);
    writer.add(authorization);
    addAuthorization(EventPage.forReading(1, archive.hash()).decode(writer.toBytes(), 1), 0);
    return withSignalsOf(pages);
  }

  /** Most signals of a page with authorizations are needed too, so all are taken at once. */
  private void addPage(PageView view, WindowEventFilter chosen, long fromMicros, long toMicros)
      throws DamagedException {
    EventPage page = archive.load(view);
    for (int i = 0; i < view.count(); i++) {
      if (page.hasKey(i, keyHash, key) && view.marks().counts(i)) {
        if (page.signal(i) == 1) {
          add(signals, page, i);
        } else if (page.earliest[i] >= fromMicros
            && page.earliest[i] <= toMicros
            && chosen.takes(page, i)) {
          addAuthorization(page, i);
        }
      }
    }
  }

  private Joined withSignalsOf(List<PageView> views) throws DamagedException {
    long from = firstEarliest - settings.withinMicros();
    long to = lastLatest + settings.withinMicros();
    for (PageView view : views) {
      if (view.overlaps(from, to)) {
        EventPage page = archive.load(view);
        for (int i = 0; i < view.count(); i++) {
          if (page.hasKey(i, keyHash, key)
              && page.signal(i) == 1
              && page.latest[i] >= from
              && page.earliest[i] <= to
              && view.marks().counts(i)) {
            add(signals, page, i);
          }
        }
      }
    }
    return new Joined(
        new PairList(settings.withinMicros(), authorizations, signals, devices.groups(1)),
        lastLatest);
  }

  private void addAuthorization(EventPage page, int i) {
    add(authorizations, page, i);
    firstEarliest = Math.min(firstEarliest, page.earliest[i]);
    lastLatest = Math.max(lastLatest, page.latest[i]);
  }

  private void add(SortedEvents sorted, EventPage page, int i) {
    byte[] id = page.id(i);
    sorted.add(
        devices.group(0, page, i),
        page.earliest[i],
        page.latest[i],
        devices.hash(page, i),
        id,
        0,
        id.length);
  }
}
