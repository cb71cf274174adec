package io.tidemark.recovery.loss;

import io.tidemark.cluster.ChangeLists;
import io.tidemark.history.Boundary;
import io.tidemark.lane.CommitPoint;
import io.tidemark.membership.KnownChanges;
import io.tidemark.survey.Holdings;
import io.tidemark.survey.PartitionTimes;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * A frozen node's answer to a coordinator.
 *
 * @param token must come with every later request of the attempt. A node that has restarted no
 *     longer knows it, since it may no longer have what it reported
 * @param disk as {@link LossState.Frozen#disk}
 * @param identity its folder's. They differ only if one has lost its records
 * @param seen by lane, the committed entries that it knows of
 * @param edges by lane, where its committed entries begin and end. Their hashes show whether the
 *     cold store has the same entries
 * @param owned the times of which its owners have every saved event
 * @param storedBeforeMicros how far all partitions have been stored, as far as it has heard
 * @param finalBeforeMicros how far any owner has come, as far as it has heard
 */
record Report(
    long token,
    long disk,
    int identity,
    Optional<Ballot.Vote> vote,
    Holdings holdings,
    List<List<CommitPoint>> seen,
    List<List<Boundary>> edges,
    PartitionTimes owned,
    KnownChanges changes,
    long storedBeforeMicros,
    long finalBeforeMicros) {

  static Report read(WireReader in) {
    var lists = new ChangeLists();
    return new Report(
        in.int64(),
        in.int64(),
        in.int32(),
        Ballot.Vote.read(in, lists),
        Holdings.read(in),
        in.list(ofLane -> ofLane.list(CommitPoint::read)),
        in.list(ofLane -> ofLane.list(Boundary::read)),
        PartitionTimes.read(in),
        KnownChanges.read(in, lists),
        Micros.read(in),
        Micros.read(in));
  }

  WireWriter writeTo(WireWriter out) {
    var lists = new ChangeLists();
    holdings.writeTo(Ballot.Vote.write(out.int64(token).int64(disk).int32(identity), vote, lists));
    out.list(seen, (to, ofLane) -> to.list(ofLane, (one, entry) -> entry.writeTo(one)));
    out.list(edges, (to, ofLane) -> to.list(ofLane, (one, edge) -> edge.writeTo(one)));
    return changes
        .writeTo(owned.writeTo(out), lists)
        .int64(storedBeforeMicros)
        .int64(finalBeforeMicros);
  }

  List<Boundary> edgesOf(int lane) {
    return lane < edges.size() ? edges.get(lane) : List.of();
  }
}
