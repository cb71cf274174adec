package io.tidemark.recovery.loss;

import io.tidemark.clock.Clock;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.history.History;
import io.tidemark.host.Host;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.lane.store.Journal;
import io.tidemark.membership.ChangeLog;
import io.tidemark.owner.Owner;
import io.tidemark.wire.WireReader;
import java.util.function.Function;
import java.util.function.IntSupplier;

/**
 * The parts of a node from which a record is made.
 *
 * @param identity the cluster's, under the records that are in force
 * @param description decodes what the cold store says of the cluster
 */
public record NodeParts(
    Host host,
    Clock clock,
    History history,
    Journal journal,
    FencedLanes lanes,
    ChangeLog changes,
    ClusterProgress progress,
    Owner owner,
    IntSupplier identity,
    Function<WireReader, RecordsNotice> description) {}
