package io.tidemark.recovery.loss;

import io.tidemark.cluster.Proposal;
import io.tidemark.host.MessageTopic;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * A message of {@link MessageTopic#LOSS_RECORDS}.
 *
 * @param changes those to the members, as the sender has them under these records
 */
public record RecordsNotice(LossRecords records, List<Proposal> changes) {
  static RecordsNotice read(WireReader in) {
    return new RecordsNotice(LossRecords.read(in), in.list(Proposal::read));
  }

  public WireWriter toMessage() {
    return writeTo(MessageTopic.LOSS_RECORDS.message());
  }

  WireWriter writeTo(WireWriter out) {
    return records.writeTo(out).list(changes, (to, one) -> one.writeTo(to));
  }

  /** Whether the cluster still has all those changes. A loss may have taken the last ones. */
  boolean includes(List<Proposal> others) {
    return others.size() <= changes.size() && changes.subList(0, others.size()).equals(others);
  }
}
