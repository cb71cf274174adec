package io.tidemark.cli.operate;

import io.tidemark.server.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a local cluster. */
final class DirOption {
  @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster's folder.")
  Path path;

  LocalCluster open() {
    return LocalCluster.open(path);
  }
}
