package io.tidemark.cli.operate;

import io.tidemark.server.local.StartCache;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
    name = "cache",
    description = {
      "Makes the cache with which nodes and gateways start sooner.",
      "Run it after unpacking a release and after updating Java, as the owner of its lib folder. It"
          + " runs a small cluster of its own on loopback for a few seconds."
    },
    footer = {"%nExample:", "  tidemark cache"})
public final class CacheCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, InterruptedException {
    StartCache cache =
        StartCache.ofThisJvm()
            .orElseThrow(() -> new SetupException("Run this through the script `tidemark`."));
    Path folder = cache.file().resolveSibling("");
    if (!cache.exists() && !Files.isWritable(folder)) {
      throw new SetupException("Can't write to " + folder + ". Run this as its owner.");
    }
    cache.make(CacheTraining::run);
    System.err.println("Nodes and gateways will start from " + cache.file() + ".");
    return 0;
  }
}
