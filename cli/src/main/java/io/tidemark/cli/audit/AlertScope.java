package io.tidemark.cli.audit;

import io.tidemark.history.Ranges;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * The alerts that one part of an audit covers: a slice of the time, or else some of the keys. Times
 * are windows' ends, as in a subscription.
 */
record AlertScope(WindowSpan whole, AuditPart part) {
  Ranges endsOf(AuditedView view) {
    WindowSpan slice = part.of(whole);
    return view.life().within(slice.fromMicros(), slice.toMicros());
  }

  boolean hasEnd(long endMicros) {
    return part.of(whole).contains(endMicros);
  }

  /** Java specifies the hashes of lists, strings and numbers, so all parts agree. */
  boolean hasKey(List<Object> key) {
    return part.count() == 1 || part.has(HashCommon.mix(key.hashCode()) >>> 1, whole);
  }
}
