package io.tidemark.testkit;

import io.tidemark.cluster.MemberChange;
import java.util.List;

/** Makes history like that of earlier releases. */
public final class OldStatements {
  private OldStatements() {}

  /** What 0.3.0 would have saved for the same script. It left keys raised. */
  public static MemberChange.Define of(MemberChange.Define change) {
    return new MemberChange.Define(
        change.schemaVersion(),
        change.request(),
        change.clockMicros(),
        change.added(),
        change.dropped().stream().filter(name -> !change.recounted().contains(name)).toList(),
        change.views(),
        List.of(),
        MemberChange.Define.Rules.CUT_SHORT);
  }

  /** What 0.4.0 would have saved. It cut no window short. */
  public static MemberChange.Define ofWholeWindows(MemberChange.Define change) {
    return new MemberChange.Define(
        change.schemaVersion(),
        change.request(),
        change.clockMicros(),
        change.added(),
        change.dropped(),
        change.views(),
        change.recounted(),
        MemberChange.Define.Rules.WHOLE_WINDOWS);
  }
}
