package io.tidemark.host;

/** A time that a node measures again and again. Each is a histogram in its metrics. */
public enum Latency {
  JOURNAL_SYNC("How long a write to the journal waits until it is on the disk."),
  RECEIPT("From a batch's arrival at this node until its receipts leave.");

  private final String help;

  Latency(String help) {
    this.help = help;
  }

  public String help() {
    return help;
  }
}
