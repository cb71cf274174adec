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

/**
 * The parts of a node from which a record is made.
 *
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
    Function<WireReader, RecordsNotice> description) {}
