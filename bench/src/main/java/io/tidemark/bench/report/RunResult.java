package io.tidemark.bench.report;

import io.tidemark.bench.check.CheckStatistics;
import io.tidemark.bench.meter.RunUsage;
import io.tidemark.bench.record.Observations;
import java.util.Map;

/**
 * A run that is over and checked.
 *
 * @param diskBytes what all the nodes' folders held at the end; NaN if they are on other machines
 * @param coldBytes the same for the cold store; NaN without one
 * @param notes further fields for the report, which only this kind of run has
 */
public record RunResult(
    Observations seen,
    CheckStatistics findings,
    RunUsage usage,
    double diskBytes,
    double coldBytes,
    Map<String, Object> notes) {}
