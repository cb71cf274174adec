package io.tidemark.cluster;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes or reads the lists of accepted changes in one file or message. One list may have {@link
 * Schema#MAX_SAVED_BYTES}, so a change that the reader already has is not written again: a list may
 * begin with a reference to the start of the last one that brought anything new.
 *
 * <pre>
 * list        count:n [reference] proposal*       the count includes the reference
 * reference   -2^63:int64 changes:n               no proposal has that time
 * </pre>
 */
public final class ChangeLists {
  private static final long REFERENCE = Long.MIN_VALUE;

  private List<Proposal> known;
  private int knownSize;

  /** For a reader that has no changes yet. */
  public ChangeLists() {
    this(ChangeHistory.EMPTY, 0);
  }

  private ChangeLists(List<Proposal> known, int knownSize) {
    this.known = known;
    this.knownSize = knownSize;
  }

  /** For a reader that has all those changes. */
  public static ChangeLists after(List<Proposal> known) {
    return new ChangeLists(known, known.size());
  }

  /** For a reader that has named that prefix. It counts only if the history starts with it. */
  public static ChangeLists after(ChangeHistory history, ChangeHistory.Prefix known) {
    return new ChangeLists(history, history.startsWith(known) ? known.size() : 0);
  }

  public WireWriter write(WireWriter out, List<Proposal> changes) {
    int shared = Math.min(knownSize, ChangeHistory.sharedSize(known, changes));
    List<Proposal> rest = changes.subList(shared, changes.size());
    if (shared == 0) {
      out.varint(rest.size());
    } else {
      out.varint(rest.size() + 1).int64(REFERENCE).varint(shared);
    }
    for (Proposal one : rest) {
      one.writeTo(out);
    }
    remember(changes, rest);
    return out;
  }

  public ChangeHistory read(WireReader in) {
    int shared = 0;
    List<Proposal> rest = new ArrayList<>();
    for (int count = in.count(), i = 0; i < count; i++) {
      long timeMicros = in.int64();
      if (i == 0 && timeMicros == REFERENCE) {
        shared = in.natural();
      } else {
        rest.add(Proposal.read(timeMicros, in));
      }
    }
    if (shared > knownSize) {
      throw new MalformedException("A list of changes refers to some that never came.");
    }
    ChangeHistory changes =
        ChangeHistory.of(shared == known.size() ? known : known.subList(0, shared))
            .followedBy(rest);
    remember(changes, rest);
    return changes;
  }

  private void remember(List<Proposal> changes, List<Proposal> rest) {
    if (!rest.isEmpty()) {
      known = changes;
      knownSize = changes.size();
    }
  }
}
