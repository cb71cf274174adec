package io.tidemark.membership;

import io.tidemark.clock.Clock;
import io.tidemark.host.Host;
import java.io.IOException;

/** For tests that run gossip without a whole node. */
public final class LeaseFixture {
  private LeaseFixture() {}

  /** The lease of a node whose folder is current, and which never freezes. */
  public static Lease of(Host host, Clock clock) throws IOException {
    return new Lease(host, clock::passedMicros, () -> false, new LeaseAdmission(host, false));
  }
}
