package io.tidemark.lane;

import java.util.Optional;

/**
 * Committed entries that this node has read or heard of, in any lane. The lane must still have
 * them.
 */
public interface SeenEntries {
  SeenEntries NONE =
      new SeenEntries() {
        @Override
        public Optional<CommitPoint> lastRead(int lane) {
          return Optional.empty();
        }

        @Override
        public Optional<CommitPoint> lastReadBeforeStart(int lane) {
          return Optional.empty();
        }
      };

  Optional<CommitPoint> lastRead(int lane);

  /** What the disk had. A lane that went back meanwhile may have passed it long ago. */
  Optional<CommitPoint> lastReadBeforeStart(int lane);
}
