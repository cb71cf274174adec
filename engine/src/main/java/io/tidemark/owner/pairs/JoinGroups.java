package io.tidemark.owner.pairs;

import io.tidemark.batch.ByteColumn;
import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.window.KeyDictionary;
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
    ByteColumn devices = page.events.devices();
    return page.identities()[i]
        + (matched ? KeyHash.hash(devices.bytes(), devices.start(i), devices.length(i)) : 0);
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
    ByteColumn devices = page.events.devices();
    name.int32(key).raw(devices.bytes(), devices.start(i), devices.length(i));
    return (int) hash.of(name.array(), 0, name.size());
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
