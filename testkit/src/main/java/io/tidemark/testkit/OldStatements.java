package io.tidemark.testkit;

import io.tidemark.cluster.MemberChange;
import java.util.List;

/** Makes history like that of release 0.3.0, whose replacements cut windows short. */
public final class OldStatements {
  private OldStatements() {}

  /** What that release would have saved for the same script. */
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
}
