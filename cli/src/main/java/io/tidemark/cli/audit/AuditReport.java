package io.tidemark.cli.audit;

import io.tidemark.result.IncompleteSpan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an audit found.
 *
 * @param copies saved copies that were replayed; {@code events} of them count
 * @param results results replayed, one for each key and window
 * @param finalsCompared stored finals that were held against them, on all nodes together
 * @param findings the first hundred each of the {@code differences} and the {@code damage}
 * @param notes what was left unchecked, and why
 * @param incomplete the windows that accepted losses have left incomplete. They were not compared
 * @param conflicts the oldest hundred of the {@code conflictingCopies}. They do not fail the audit
 * @param alerts null unless views were audited
 */
public record AuditReport(
    boolean ok,
    long copies,
    long events,
    long results,
    long finalsCompared,
    long differences,
    long damage,
    List<Finding> findings,
    List<String> notes,
    List<IncompleteSpan> incomplete,
    long conflictingCopies,
    List<Conflict> conflicts,
    @Nullable Alerts alerts) {
  /** How many alerts so many views had, and how many in subscribers' files were held to them. */
  public record Alerts(int views, long computed, long compared) {}
}
