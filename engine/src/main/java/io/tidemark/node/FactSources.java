package io.tidemark.node;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Host;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.recovery.RecoveryFacts;
import io.tidemark.recovery.folder.CopiedFolder;
import io.tidemark.recovery.identity.ClusterIdentity;
import io.tidemark.recovery.identity.FoundingPoll;
import io.tidemark.recovery.loss.LossAgreement;

/** The parts of a node that each know some of its {@link RecoveryFacts}. */
record FactSources(
    Host host,
    ClusterIdentity identity,
    FoundingPoll founding,
    CopiedFolder folder,
    FencedLanes lanes,
    LossAgreement agreement) {

  /** It runs for every batch and every answer, so each fact must be cheap on a sound node. */
  RecoveryFacts gather() {

    return new RecoveryFacts(
        new RecoveryFacts.Identity(
            founding.whyWaiting(), founding.code(), identity.isConfirmed(), identity.conflict()),
        new RecoveryFacts.Folder(
            folder.state(),
            folder.describe().orElse(""),
            folder.code(),
            lanes.hasCurrentCopy(),
            requireNonNull(lanes.get(host.self())).caughtUp()),
        new RecoveryFacts.Loss(
            agreement.givenUp(), agreement.unfinished().or(identity::awaitedRecords)));
  }
}
