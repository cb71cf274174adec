package io.tidemark.cli.operate;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "down",
    description = "Stops every node of a local cluster, and keeps their data.",
    footer = {"%nExample:", "  tidemark down --dir /tmp/six"})
public final class DownCommand implements Runnable {
  @Mixin private DirOption dir;

  @Override
  public void run() {
    dir.open().stop();
    System.err.println("Stopped. To start again: ./tidemark up --dir " + dir.path);
  }
}
