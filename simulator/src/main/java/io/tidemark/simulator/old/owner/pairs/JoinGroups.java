package io.tidemark.simulator.old.owner.pairs;

import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.simulator.old.owner.archive.EventPage;
import io.tidemark.simulator.old.window.KeyDictionary;
import io.tidemark.wire.WireWriter;

/** Sorts events into the groups that can pair: keys, or with {@code match_device} their devices. */
final class JoinGroups {
  private final boolean matched;
  private final TableHash hash;
  private final KeyDictionary groups = new KeyDictionary();
  private final WireWriter name = new WireWriter();

  JoinGroups(Settings settings, TableHash hash) {
    this.hash = hash;
    matched = settings.matchDevice();
  }

  /** All that matters to a pair, apart from the stamp. */
  long hash(EventPage page, int i) {
    return page.identities[i]
        + (matched ? KeyHash.hash(page.bytes(), page.deviceOffset(i), page.deviceLength(i)) : 0);
  }

  int group(int key, EventPage page, int i) {
    return matched ? groups.intern(name(key, page, i), name.array(), 0, name.size()) : key;
  }

  /** -1 if that group has not been made. */
  int find(int key, EventPage page, int i) {
    return matched ? groups.find(name(key, page, i), name.array(), 0, name.size()) : key;
  }

  /** Writes a group's name, and returns its hash. */
  private int name(int key, EventPage page, int i) {
    name.clear();
    name.int32(key).raw(page.bytes(), page.deviceOffset(i), page.deviceLength(i));
    return (int) hash.of(name.array(), 0, name.size());
  }

  /** About what the groups so far take. */
  long memoryBytes() {
    return 200L * groups.size();
  }

  int groups(int keys) {
    return matched ? groups.size() : keys;
  }

  void clear() {
    groups.clear();
  }
}
