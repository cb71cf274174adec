package io.tidemark.gossip;

import java.util.Locale;

/** What may be wrong with a node that still answers. The order is part of gossip's format. */
public enum Trouble {
  NONE(""),
  DISK_FULL("Its own disk is full"),

  /** This comes before a slow disk, since a late loop also learns late that a write is done. */
  STARVED("Its process gets too little processor time"),
  SLOW_DISK("Its own disk is slow");

  private final String description;

  Trouble(String description) {
    this.description = description;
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
