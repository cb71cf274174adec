package io.tidemark.result;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The keys for which one subscriber has been given a provisional result, and no final yet.
 *
 * <p>An earlier copy can move a key's only event into another window. The key then has no final,
 * and the owner's own correction may be lost with a change of owner, or come too late. So whoever
 * delivers results takes such keys back, with provisional zeros. It is for one thread at a time.
 *
 * @param <T> names an owner
 */
public final class ProvisionalKeys<T> {
  private record Place(long window, int partition) {}

  /** End to end, since a set would take many times the room. Repeats go when it has doubled. */
  private final class Keys {
    WireWriter names = new WireWriter();
    int distinctBytes;
    boolean hasPairs;
    boolean isIncomplete;
    T owner;

    Keys(T owner) {
      this.owner = owner;
    }

    Set<String> distinct() {
      Set<String> keys = new LinkedHashSet<>();
      for (WireReader in = new WireReader(names.array(), 0, names.size()); in.remaining() > 0; ) {
        keys.add(in.string());
      }
      return keys;
    }

    void set(Set<String> keys) {
      names = new WireWriter();
      keys.forEach(names::string);
      distinctBytes = names.size();
    }
  }

  private final long windowMicros;
  private final NavigableMap<Place, Keys> open =
      new TreeMap<>(Comparator.comparingLong(Place::window).thenComparingInt(Place::partition));
  private long memoryBytes;

  public ProvisionalKeys(long windowMicros) {
    this.windowMicros = windowMicros;
  }

  public void add(ResultBlock provisional, T owner) {
    Keys keys = open.computeIfAbsent(placeOf(provisional), first -> new Keys(owner));
    memoryBytes -= keys.names.size();
    keys.owner = owner;
    keys.hasPairs = provisional.hasPairs();
    for (ResultCursor result = provisional.cursor(); result.next(); ) {
      keys.names
          .varint(result.keyLength())
          .raw(provisional.bytes(), result.keyOffset(), result.keyLength());
    }
    if (keys.names.size() > 2 * keys.distinctBytes) {
      keys.set(keys.distinct());
    }
    memoryBytes += keys.names.size();
  }

  /** Takes a window's finals, or one page of them. */
  public void remove(ResultBlock finals) {
    Keys keys = open.get(placeOf(finals));
    if (keys != null) {
      Set<String> left = keys.distinct();
      for (ResultCursor result = finals.cursor(); result.next(); ) {
        left.remove(result.key());
      }
      memoryBytes -= keys.names.size();
      keys.set(left);
      memoryBytes += keys.names.size();
    }
  }

  /** The keys shown in those windows may have lost their events, so their zeros claim nothing. */
  public void markIncomplete(IncompleteSpan windows) {
    if (windows.totalsToo()) {
      open.subMap(new Place(windows.fromMicros(), 0), new Place(windows.untilMicros(), 0))
          .values()
          .forEach(keys -> keys.isIncomplete = true);
    }
  }

  /** For when all finals of the windows before that one have been {@linkplain #remove removed}. */
  public void takeBackBefore(long window, BiConsumer<ResultBlock, T> zeros) {
    takeBack(open.headMap(new Place(window, 0)), zeros);
  }

  /** The same for just the window and partition whose finals these are, all of them. */
  public void takeBackAllBut(ResultBlock finals, BiConsumer<ResultBlock, T> zeros) {
    remove(finals);
    takeBack(open.subMap(placeOf(finals), true, placeOf(finals), true), zeros);
  }

  private void takeBack(Map<Place, Keys> over, BiConsumer<ResultBlock, T> zeros) {
    over.forEach(
        (place, keys) -> {
          memoryBytes -= keys.names.size();
          if (keys.names.size() > 0) {
            zeros.accept(zerosOf(place, keys), keys.owner);
          }
        });
    over.clear();
  }

  private ResultBlock zerosOf(Place place, Keys keys) {
    ResultWriter out = new ResultWriter(2 * keys.names.size());
    for (String key : keys.distinct()) {
      byte[] name = WireWriter.utf8(key);
      out.totals(name, 0, name.length, Totals.ZERO);
      if (keys.hasPairs) {
        out.pairs(0, 0, 0, 0);
      }
    }
    return new ResultBlock(
            place.partition(), place.window(), Stage.PROVISIONAL, keys.hasPairs, out.toBytes())
        .completeBefore(keys.isIncomplete ? 0 : place.window() + windowMicros - 1);
  }

  /** An owner's final zeros, as a stream gives them. */
  public static ResultBlock asProvisional(ResultBlock zeros, long windowMicros) {
    return new ResultBlock(
            zeros.partition(), zeros.window(), Stage.PROVISIONAL, zeros.hasPairs(), zeros.bytes())
        .completeBefore(
            zeros.totalsStatus() == Status.INCOMPLETE ? 0 : zeros.window() + windowMicros - 1);
  }

  /** Its buffers may be half empty. */
  public long memoryBytes() {
    return 2 * memoryBytes;
  }

  private static Place placeOf(ResultBlock block) {
    return new Place(block.window(), block.partition());
  }
}
