package io.tidemark.bench.report;

import io.tidemark.bench.check.Findings;
import io.tidemark.bench.meter.Usage;
import io.tidemark.bench.record.Observations;
import java.util.Map;

/**
 * A run that is over and checked.
 *
 * @param diskBytes what all the nodes' folders held at the end; NaN if they are on other machines
 * @param notes further fields for the report, which only this kind of run has
 */
public record Outcome(
    Observations seen,
    Findings findings,
    Usage usage,
    double diskBytes,
    Map<String, Object> notes) {}
