package io.tidemark.recovery.loss;

import io.tidemark.cluster.ChangeLists;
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
  static RecordsNotice read(WireReader in, ChangeLists lists) {
    return new RecordsNotice(LossRecords.read(in, lists), lists.read(in));
  }

  public WireWriter toMessage() {
    return writeTo(MessageTopic.LOSS_RECORDS.message(), new ChangeLists());
  }

  WireWriter writeTo(WireWriter out, ChangeLists lists) {
    return lists.write(records.writeTo(out, lists), changes);
  }

  /** Whether the cluster still has all those changes. A loss may have taken the last ones. */
  boolean includes(List<Proposal> others) {
    return others.size() <= changes.size() && changes.subList(0, others.size()).equals(others);
  }
}
