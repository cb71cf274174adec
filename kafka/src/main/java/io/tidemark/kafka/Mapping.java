package io.tidemark.kafka;

import org.jspecify.annotations.Nullable;

/**
 * Hashes of the settings by which one task may make another event of a record than the next.
 *
 * @param hash of the converters' classes and switches, the renamed fields and the default kind
 * @param settingsHash of the converters' other settings. Null if 0.4.0 has noted the mapping
 */
record Mapping(long hash, @Nullable Long settingsHash) {
  boolean differsFrom(Mapping earlier) {
    return hash != earlier.hash
        || (earlier.settingsHash != null && !earlier.settingsHash.equals(settingsHash));
  }
}
