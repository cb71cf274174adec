package io.tidemark.loss;

import io.tidemark.clock.Clock;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.history.History;
import io.tidemark.host.Host;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.lane.store.Journal;
import io.tidemark.membership.ChangeLog;
import io.tidemark.owner.Owner;

/** The parts of a node from which a record is made. */
public record NodeParts(
    Host host,
    Clock clock,
    History history,
    Journal journal,
    FencedLanes lanes,
    ChangeLog changes,
    ClusterProgress progress,
    Owner owner) {}
