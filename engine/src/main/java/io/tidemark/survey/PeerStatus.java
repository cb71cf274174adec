package io.tidemark.survey;

import io.tidemark.time.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How another node looked when it was last asked, for the web page and for operators.
 *
 * @param uptimeMicros how long its process had run
 * @param clock its clock's claim, in microseconds relative to the asker's best idea of the true
 *     time; null if it knows no bound
 * @param narrowed what it stamps with, on the same scale; null if its clock is not trusted
 * @param saved all copies that it has saved since it started; {@code refused} likewise
 * @param gone the nodes without which it checks its clock, because an operator declared them gone
 */
public record PeerStatus(
    int node,
    long uptimeMicros,
    @Nullable Stamp clock,
    @Nullable Stamp narrowed,
    long saved,
    long refused,
    ReplicaStatus copies,
    List<Integer> gone) {
  public boolean clockTrusted() {
    return narrowed != null;
  }
}
