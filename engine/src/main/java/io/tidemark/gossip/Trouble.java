package io.tidemark.gossip;

import java.util.Locale;

/** What may be wrong with a node that still answers. The order is part of gossip's format. */
public enum Trouble {
  NONE(""),
  DISK_FULL("Its own disk is full"),

  /** This comes before a slow disk, since a late loop also learns late that a write is done. */
  STARVED("Its process gets too little processor time"),
  SLOW_DISK("Its own disk is slow"),

  /** Only in comparison with its region: see {@link StrainCheck}. */
  SLUGGISH("Its messages and writes queue for long"),

  /** It is starved or sluggish, and its partitions would do the same to a stand-in. */
  BUSY("Its partitions keep it too busy"),

  /** See {@link OwnDelay#linkMicros}. */
  SLOW_LINK("Its own link to the network is slow");

  private final String description;

  Trouble(String description) {
    this.description = description;
  }

  /** Whether another owner of its partitions would do better, so that readers turn to one. */
  public boolean movesPartitions() {
    return this != NONE && this != BUSY;
  }

  /** Whether this may pass once the node has given up some of its work. */
  public boolean isMild() {
    return this == SLUGGISH || this == BUSY;
  }

  /** Its name in status and metrics. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** A clause about the node that has it. */
  public String description() {
    return description;
  }
}
