package io.tidemark.wire;

import java.util.ResourceBundle;

/**
 * Names this program to people. What it can read, and whom it can talk to, is up to {@link Format}.
 *
 * @param commit what it was built from, or {@code unknown} if that was no git checkout
 */
public record Build(String version, String commit) {
  public static final Build CURRENT = read();

  private static Build read() {
    ResourceBundle written = ResourceBundle.getBundle("io.tidemark.wire.build");
    return new Build(written.getString("version"), written.getString("commit"));
  }

  @Override
  public String toString() {
    return "tidemark " + version + " (" + commit + ")";
  }
}
