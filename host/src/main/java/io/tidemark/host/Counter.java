package io.tidemark.host;

/** What a node counts. Each becomes a metric named {@code tidemark_NAME_total}. */
public enum Counter {
  EVENTS_SAVED("Copies that this node took in and confirmed as saved."),
  EVENTS_UNKNOWN("Copies that this node took in but could not confirm."),
  GATEWAY_EVENTS("Copies that this node saved for gateways."),
  GATEWAY_EVENTS_RESTAMPED(
      "Of those, the ones that this node stamped, since the gateway's stamp was late or missing."),
  GATEWAY_WAITS_EXPIRED("Times that this node's frontier went on without some gateway's."),
  HOLDS_REFUSED("Holds that were refused because this node, or their token, had too many."),
  REPEATED_COPIES("Copies that this owner did not count, because another of the same id counts."),
  CONFLICTING_COPIES("Repeated copies that differed in content."),
  DIGEST_MISMATCHES(
      "Comparisons in which this owner's finals differed from another's. Must stay 0."),
  LANE_TAKEOVERS("Times that this node began to lead a lane."),
  LANE_HOLDER_CHANGES("Times that this node, as a lane's leader, began to change its holders."),
  IMPAIRMENTS("Times that this node asked to be replaced, being slow, starved or short of room."),
  ENTRIES_REPAIRED("Times that stored lane entries were found damaged, and were replaced."),
  DISK_ERRORS("Calls to the disk that failed, and were put off or repeated."),
  HISTORY_BYTES_COPIED("Bytes of lane entries that this node lacked, and copied from others."),
  ARCHIVE_REBUILDS("Times that stored finals were found damaged, and were replaced."),
  ARCHIVE_BYTES_COPIED("Bytes of stored finals and events that were copied into gaps."),
  ARCHIVE_RECOMPUTATIONS(
      "Times that no node had some old finals, so they were computed from the lanes."),
  COLD_REQUESTS("Calls to the cold store."),
  COLD_ERRORS("Calls to the cold store that failed, even after the client's own retries."),
  COLD_DAMAGED_READS("Times that the cold store gave damaged bytes, or lacked an object."),
  COLD_BYTES_UPLOADED("Bytes that this node wrote to the cold store."),
  COLD_BYTES_READ("Bytes that this node read from the cold store, to check uploads too."),
  LANE_BYTES_READ("Bytes of lane entries that this node looked through to feed relays."),
  EVENT_BYTES_COMPUTED("Bytes of events that this owner took in, be they new or replayed."),
  SNAPSHOTS_INSTALLED("Times that a partition here caught up from another node's snapshot."),
  SNAPSHOT_BYTES_COPIED("Bytes of events that came in other nodes' snapshots."),
  VIEW_EVENTS_READ("Events that this owner looked at for a view, be they new or from its archive."),
  VIEW_KEYS_LOADED(
      "Times that a key came near a view's HAVING, and its window was read from the disk."),
  VIEW_ALERTS("Alerts that this owner computed."),
  FEED_FAILOVERS("Times that a feed was late, and a stand-in was asked."),
  FEED_REREADS("Times that this relay read its lanes again for one owner, beside its backlog."),
  FEED_CREDIT_WAITS("Times that a feed used up its reader's credit, and had to wait for more."),
  OWNER_OVERLOADS("Times that work began to wait too long at this owner."),
  EVENTS_THROTTLED("Copies that were refused as overloaded to keep this node's intake to a limit."),
  COPY_THROTTLE_WAITS("Times that a request for old history had to wait for copy_mb_per_s."),
  MESSAGES_SENT("Messages to other nodes."),
  MESSAGES_FORWARDED("Messages passed on between two nodes that do not hear each other."),
  GOSSIP_BYTES_SENT("Bytes to other nodes, apart from events and results."),
  PAYLOAD_BYTES_SENT("Bytes of events and results to other nodes."),
  CROSS_REGION_BYTES_SENT("Bytes of all kinds to nodes in other regions."),
  TCP_RETRANSMISSIONS("Packets to other nodes that TCP sent again. Only Linux tells."),
  CROSS_REGION_RESULT_BYTES_SENT("Bytes of results to nodes in other regions, for their readers."),
  TAIL_PROBES("Tiny messages to near nodes, sent so that TCP would notice a lost packet at once."),
  SPARE_BYTES_SENT("Bytes that were also sent on a spare connection, in case a packet was lost."),
  SPARE_FIRST_ARRIVALS("Copies on spare connections that came before their originals."),
  BULK_BYTES_SENT("Bytes of snapshots and history that went to other nodes, apart from live ones."),
  STRIPED_BYTES_SENT("Live bytes that took a further connection, since a far one was full."),
  CALLS_DENIED("Calls without a known token, or with one that lacks the right."),
  INTERNAL_ERRORS(
      "Reads and views' jobs that failed by a bug. The log has the cause. Must stay 0."),
  MALFORMED_MESSAGES("Messages from other nodes that could not be read.");

  private final String help;

  Counter(String help) {
    this.help = help;
  }

  public String help() {
    return help;
  }
}
