package io.tidemark.lane.fenced;

/**
 * A holder's word on how much of a leader's log it has on its disk. Every report is one, and so is
 * every append. It is kept with the session, so it lapses with its sender's incarnation.
 *
 * @param term that leader's
 * @param installed as {@link HolderReport#installed}
 */
record SyncNotice(long term, long installed, long synced) {
  static final SyncNotice NONE = new SyncNotice(0, 0, 0);

  /** It counts only under the configuration that it names, as that term's leader stamped it. */
  long syncedUnder(LaneConfiguration configuration) {
    return term == configuration.term() && installed == configuration.version() ? synced : 0;
  }
}
