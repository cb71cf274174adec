package io.tidemark.owner.pairs;

import io.tidemark.cluster.Keys;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.join.PairList;
import io.tidemark.join.Roster;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Page;
import io.tidemark.owner.archive.PageView;
import io.tidemark.result.Grade;
import io.tidemark.time.Micros;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Gathers one key's authorizations and the signals around them, in a job. */
public final class KeyJoin {
  /**
   * @param lastLatest the highest {@code latest} of the authorizations; {@code BEGINNING} if none
   */
  public record Joined(PairList pairs, long lastLatest) {}

  private record Choice(long window, byte[] id, long from, long to, long widest) {}

  private final Settings settings;
  private final Archive archive;
  private final byte[] key;
  private final int keyHash;
  private final Devices devices;
  private final Roster authorizations = new Roster();
  private final Roster signals = new Roster();
  private long firstEarliest = Micros.NEVER;
  private long lastLatest = Micros.BEGINNING;

  public KeyJoin(Settings settings, Archive archive, String key) {
    this.settings = settings;
    this.archive = archive;
    this.key = key.getBytes(StandardCharsets.UTF_8);
    this.keyHash = (int) Keys.hash(key);
    this.devices = new Devices(settings);
  }

  /** Joins the authorizations that are filed in a window: all, or only those with this id. */
  public Joined ofWindow(long window, String onlyId, List<PageView> pages) throws DamagedException {
    byte[] id = onlyId == null ? null : onlyId.getBytes(StandardCharsets.UTF_8);
    return of(new Choice(window, id, Micros.BEGINNING, Micros.NEVER, Micros.NEVER), pages);
  }

  /**
   * Joins only those whose {@code earliest} is in a closed range, and that could earn the grade.
   */
  public Joined ofPart(long window, long from, long to, Grade grade, List<PageView> pages)
      throws DamagedException {
    long widest = grade == Grade.CERTAIN ? 2 * settings.within() : Micros.NEVER;
    return of(new Choice(window, null, from, to, widest), pages);
  }

  private Joined of(Choice choice, List<PageView> pages) throws DamagedException {
    List<PageView> signalsLeft = new ArrayList<>();
    for (PageView view : pages) {
      boolean mayHoldChosen =
          view.overlaps(choice.window(), choice.window() + settings.window() - 1)
              && view.overlaps(choice.from(), choice.to());
      // Most signals of such a page are needed too, unless only one authorization is.
      boolean withSignals = mayHoldChosen && choice.id() == null;
      if (mayHoldChosen) {
        addChosen(view, choice, withSignals);
      }
      if (!withSignals) {
        signalsLeft.add(view);
      }
    }
    return withSignalsOf(signalsLeft);
  }

  public Joined of(Event authorization, List<PageView> pages) throws DamagedException {
    EventWriter writer = new EventWriter(64);
    writer.add(authorization);
    addAuthorization(Page.forReading(1).decode(writer.toBytes(), 1), 0);
    return withSignalsOf(pages);
  }

  private void addChosen(PageView view, Choice choice, boolean withSignals)
      throws DamagedException {
    Page page = archive.load(view);
    for (int i = 0; i < view.count(); i++) {
      if (page.latest[i] - page.earliest[i] <= choice.widest()
          && page.hasKey(i, keyHash, key)
          && view.marks().counts(i)) {
        if (page.signal(i) == 0 && isChosen(page, i, choice)) {
          addAuthorization(page, i);
        } else if (page.signal(i) == 1 && withSignals) {
          add(signals, page, i);
        }
      }
    }
  }

  private boolean isChosen(Page page, int i, Choice choice) {
    long sinceStart = page.midpoint(i) - choice.window();
    return sinceStart >= 0
        && sinceStart < settings.window()
        && page.earliest[i] >= choice.from()
        && page.earliest[i] <= choice.to()
        && (choice.id() == null || page.hasId(i, choice.id()));
  }

  private Joined withSignalsOf(List<PageView> views) throws DamagedException {
    long from = firstEarliest - settings.within();
    long to = lastLatest + settings.within();
    for (PageView view : views) {
      if (view.overlaps(from, to)) {
        Page page = archive.load(view);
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
        new PairList(settings.within(), authorizations, signals, devices.groups(1)), lastLatest);
  }

  private void addAuthorization(Page page, int i) {
    add(authorizations, page, i);
    firstEarliest = Math.min(firstEarliest, page.earliest[i]);
    lastLatest = Math.max(lastLatest, page.latest[i]);
  }

  private void add(Roster roster, Page page, int i) {
    roster.add(
        devices.group(0, page, i),
        page.earliest[i],
        page.latest[i],
        devices.hash(page, i),
        page.bytes(),
        page.idOffset(i),
        page.idLength(i));
  }
}
