package io.tidemark.owner.state;

import io.tidemark.host.MemoryBudget;
import io.tidemark.time.Cancellable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Memory that one kind of job, in all of a node's partitions, claims before it begins. Claims are
 * granted in order, but a token that would hold over three quarters of it lets others pass. A claim
 * that is larger than the whole pool is granted alone. Any thread may use it.
 */
final class ReadMemory {
  private final Set<Claim> waiting = new LinkedHashSet<>();
  private final Map<String, Long> takenByToken = new HashMap<>();
  private final MemoryBudget.Account account;
  private long takenBytes;

  ReadMemory(MemoryBudget budget) {
    account = budget.open(MemoryBudget.Use.WORK);
  }

  /**
   * {@code granted} is called on any thread, and must only pass the news on. Cancelling, which may
   * be done once, withdraws the claim or gives its memory back.
   */
  synchronized Cancellable claim(String token, long bytes, long poolBytes, Runnable granted) {
    Claim claim = new Claim(token, bytes, poolBytes, granted);
    waiting.add(claim);
    grant();
    return () -> end(claim);
  }

  private synchronized void end(Claim claim) {
    if (!waiting.remove(claim)) {
      take(claim.token, -claim.bytes);
    }
    grant();
  }

  private void grant() {
    Set<String> atTheirShare = new HashSet<>();
    for (Iterator<Claim> claims = waiting.iterator(); claims.hasNext(); ) {
      Claim claim = claims.next();
      long heldBytes = takenByToken.getOrDefault(claim.token, 0L);
      if (atTheirShare.contains(claim.token)
          || (heldBytes > 0 && heldBytes + claim.bytes > claim.poolBytes / 4 * 3)) {
        atTheirShare.add(claim.token);
      } else if (takenBytes > 0 && takenBytes + claim.bytes > claim.poolBytes) {
        return;
      } else {
        claims.remove();
        take(claim.token, claim.bytes);
        claim.granted.run();
      }
    }
  }

  private void take(String token, long bytes) {
    takenBytes += bytes;
    account.set(takenBytes);
    takenByToken.merge(token, bytes, (held, more) -> held + more == 0 ? null : held + more);
  }

  private static final class Claim {
    final String token;
    final long bytes;
    final long poolBytes;
    final Runnable granted;

    Claim(String token, long bytes, long poolBytes, Runnable granted) {
      this.token = token;
      this.bytes = bytes;
      this.poolBytes = poolBytes;
      this.granted = granted;
    }
  }
}
