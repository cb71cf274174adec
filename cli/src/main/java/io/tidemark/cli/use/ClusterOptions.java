package io.tidemark.cli.use;

import static java.util.Objects.requireNonNull;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.security.Credentials;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that say which cluster to use, and whether to print for people or for scripts. */
public final class ClusterOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:TIDEMARK_URL}",
      description = "A node, or several to try in turn. Default: $TIDEMARK_URL.")
  private @Nullable List<String> urls;

  @Option(names = "--dir", paramLabel = "D", description = "Instead, a local cluster's folder.")
  private @Nullable Path dir;

  // A `defaultValue` would not do, since picocli expands each $ in the variable's value.
  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "Default: $TIDEMARK_TOKEN, which other users can't see.")
  private @Nullable String token = System.getenv("TIDEMARK_TOKEN");

  @Option(names = "--ca", paramLabel = "FILE", description = "The authority to trust, in PEM.")
  private @Nullable Path authority;

  @Option(names = "--json", description = "Prints JSON, one object to a line.")
  public boolean json;

  ClusterAccess access() {
    SSLContext tls = authority == null ? null : Credentials.trusting(authority);
    String given = token == null ? null : token.strip();
    if (dir != null) {
      LocalCluster local = LocalCluster.open(dir);
      return new ClusterAccess(
          local.addresses().stream().map(this::normal).toList(),
          given != null ? given : local.token(),
          tls != null ? tls : local.sslContext());
    }
    if (urls == null) {
      throw misspelt("Say which cluster: --dir D for a local one, or --url http://HOST:PORT.");
    }
    return new ClusterAccess(urls.stream().map(this::normal).toList(), given, tls);
  }

  /** Empty if the cluster was named by its address. */
  public Optional<Path> dir() {
    return Optional.ofNullable(dir);
  }

  /** The authority's certificate, if one was named. */
  Optional<Path> authority() {
    return Optional.ofNullable(authority);
  }

  public boolean hasUrl() {
    return urls != null;
  }

  public NodeHttp connect() {
    return new NodeHttp(access());
  }

  /** The same choice of cluster, for a command line that is suggested to the user. */
  String asArguments() {
    return dir != null
        ? "--dir " + dir
        : "--url " + requireNonNull(urls).get(0) + (authority == null ? "" : " --ca " + authority);
  }

  PrintWriter out() {
    return command.commandLine().getOut();
  }

  PrintWriter err() {
    return command.commandLine().getErr();
  }

  CommandLine.ParameterException misspelt(String why) {
    return new CommandLine.ParameterException(command.commandLine(), why);
  }

  private String normal(String url) {
    String usual = authority == null ? "http://" : "https://";
    String whole = (url.contains("://") ? url : usual + url).replaceFirst("/$", "");
    if (!whole.matches("https?://[\\w.:\\[\\]-]+")) {
      throw misspelt("'" + url + "' is not a node's address. Write it as http://HOST:PORT.");
    }
    if (authority != null && !whole.startsWith("https://")) {
      throw misspelt(
          "--ca asks for TLS, but '" + url + "' has none. Write it as https://HOST:PORT.");
    }
    return whole;
  }
}
