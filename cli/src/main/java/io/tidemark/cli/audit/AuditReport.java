package io.tidemark.cli.audit;

import io.tidemark.result.IncompleteSpan;
import java.util.List;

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
    List<Conflict> conflicts) {}
