package io.tidemark.host;

/** What a window's end passes on its way to being final, in order. */
public enum Milestone {
  PROMISED("its lane's frontier passed it"),
  SYNCED("that entry was on its own disk"),
  COMMITTED("it knew that a lane's entry was on a majority"),
  RELAYED("it had all of its row's lanes"),
  FED("it had all rows"),
  COMPUTED("its totals were final, and sent");

  private final String help;

  Milestone(String help) {
    this.help = help;
  }

  public String help() {
    return help;
  }
}
