package io.tidemark.owner.pairs;

import io.tidemark.batch.ByteColumn;
import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.join.StampRuns;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.window.KeyDictionary;
import java.util.stream.IntStream;

/** Sorts events into the groups that can pair: keys, or with {@code match_device} their devices. */
final class JoinGroups {
  private final boolean matched;
  private final TableHash hash;
  private final KeyDictionary groups = new KeyDictionary();

  /** Of the groups that are being looked for: a key's number, and then a device. */
  private final ByteColumn names = new ByteColumn();

  private int[] nameHashes = {};
  private int[] inOrder = {};

  JoinGroups(Settings settings, TableHash hash) {
    this.hash = hash;
    matched = settings.matchDevice();
  }

  /** All that matters to a pair, apart from the stamp. */
  long hash(EventPage page, int i) {
    return page.identities()[i] + deviceHash(page, i);
  }

  /** Sets the {@link #hash} of each. */
  void hashAll(EventPage page, StampRuns events) {
    long[] identities = events.count == 0 ? events.hashes : page.identities();
    for (int n = 0, count = events.count; n < count; n++) {
      events.hashes[n] = identities[events.places[n]] + deviceHash(page, events.places[n]);
    }
  }

  private long deviceHash(EventPage page, int i) {
    ByteColumn devices = page.events.devices();
    return matched ? KeyHash.hash(devices.bytes(), devices.start(i), devices.length(i)) : 0;
  }

  /** Sets the {@link #group} of each. */
  void groupAll(EventPage page, StampRuns events) {
    if (matched) {
      nameAll(page, events);
      groups.intern(names, nameHashes, inOrder, events.count, events.groups);
    } else {
      System.arraycopy(events.keys, 0, events.groups, 0, events.count);
    }
  }

  /** The same with {@link #find}. */
  void findAll(EventPage page, StampRuns events) {
    if (matched) {
      nameAll(page, events);
      groups.find(names, nameHashes, inOrder, events.count, events.groups);
    } else {
      System.arraycopy(events.keys, 0, events.groups, 0, events.count);
    }
  }

  /** Nearly every group is new to the cache. Looked for together, their waits overlap. */
  private void nameAll(EventPage page, StampRuns events) {
    int count = events.count;
    if (inOrder.length < count) {
      inOrder = IntStream.range(0, events.places.length).toArray();
      nameHashes = new int[inOrder.length];
    }
    names.truncate(0);
    for (int n = 0; n < count; n++) {
      names.addAfter(events.keys[n], page.events.devices(), events.places[n]);
    }
    for (int n = 0; n < count; n++) {
      nameHashes[n] = (int) hash.of(names, n);
    }
  }

  int group(int key, EventPage page, int i) {
    return matched ? groups.intern(name(key, page, i), names.bytes(), 0, names.sizeBytes()) : key;
  }

  /** -1 if that group has not been made. */
  int find(int key, EventPage page, int i) {
    return matched ? groups.find(name(key, page, i), names.bytes(), 0, names.sizeBytes()) : key;
  }

  /** Writes a group's name, and returns its hash. */
  private int name(int key, EventPage page, int i) {
    names.truncate(0);
    names.addAfter(key, page.events.devices(), i);
    return (int) hash.of(names, 0);
  }

  /** About what the groups so far take. */
  long memoryBytes() {
    return 64L * groups.size() + 2L * groups.sizeBytes();
  }

  int groups(int keys) {
    return matched ? groups.size() : keys;
  }

  void clear() {
    groups.clear();
  }
}
