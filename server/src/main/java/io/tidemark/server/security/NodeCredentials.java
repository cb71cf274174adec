package io.tidemark.server.security;

import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.RetriableSetupException;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens and certificates that a node goes by, kept in step with their files. A file that can't
 * be used changes nothing, and is tried again, since the trouble may pass. No file turns security
 * on or off in a running node.
 */
public final class NodeCredentials {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCredentials.class);

  private final Path clusterFile;
  private final String node;
  private final Tls tls;
  private final Consumer<Predicate<String>> disconnect;
  private volatile Tokens tokens;
  private @Nullable SecurityConfig security;

  // Empty at first, since the cluster file may have changed since the node read it.
  private List<Map<String, Object>> tokenFiles = List.of();
  private List<Map<String, Object>> certificateFiles;

  /** The last reason for keeping the tokens, and the certificates. Each is logged once. */
  private final Map<String, String> troubles = new HashMap<>();

  /** {@code disconnect} closes the connections whose tokens its argument picks. */
  public NodeCredentials(
      Path clusterFile,
      @Nullable SecurityConfig security,
      String node,
      Consumer<Predicate<String>> disconnect) {
    this.clusterFile = clusterFile;
    this.security = security;
    this.node = node;
    this.disconnect = disconnect;
    tokens = security == null ? Tokens.NOT_REQUIRED : Tokens.of(security);
    certificateFiles = security == null ? List.of() : certificateVersions(security, node);
    tls = Tls.of(security, node);
    Instant expiry = tls.expiry().orElse(Instant.MAX);
    if (expiry.isBefore(Instant.now())) {
      throw new RetriableSetupException(
          "Its certificate expired at %s, so no peer would talk to it. Make a new one with `tidemark init --dir D --renew %s`, or check this machine's date."
              .formatted(expiry, node));
    }
  }

  public Tls tls() {
    return tls;
  }

  /** The same object until they change. */
  public Tokens tokens() {
    return tokens;
  }

  public Caller caller(@Nullable String token) {
    return tokens.caller(token);
  }

  /** Reads the files that have changed. It blocks, so no loop may call it. */
  public synchronized void refresh() {
    if (security != null) {
      security = refreshTokens(security);
      refreshCertificates(security);
    }
  }

  private SecurityConfig refreshTokens(SecurityConfig present) {
    List<Map<String, Object>> seen = versions(clusterFile);
    if (seen.equals(tokenFiles)) {
      return present;
    }
    try {
      SecurityConfig read = ClusterFile.read(clusterFile).security();
      if (read == null) {
        throw new SetupException(clusterFile + " has no [security].");
      } else if (!read.tokens().equals(present.tokens())) {
        Tokens before = tokens;
        Tokens after = Tokens.of(read);
        tokens = after;
        disconnect.accept(token -> !before.caller(token).equals(after.caller(token)));
        LOG.info(
            "{}: It now takes the tokens {}.",
            node,
            read.tokens().stream().map(SecurityConfig.Token::name).toList());
      }
      tokenFiles = seen;
      troubles.remove("tokens");
      return read;
    } catch (SetupException e) {
      warnOnce("tokens", e);
      return present;
    }
  }

  private void refreshCertificates(SecurityConfig present) {
    List<Map<String, Object>> seen = certificateVersions(present, node);
    if (!seen.equals(certificateFiles)) {
      try {
        tls.replaceWith(Tls.of(present, node), node);
        certificateFiles = seen;
        troubles.remove("certificates");
        LOG.info("{}: It has new certificates, good until {}.", node, tls.expiry().orElseThrow());
      } catch (SetupException | SSLException e) {
        warnOnce("certificates", e);
      }
    }
  }

  private void warnOnce(String kept, Exception why) {
    String reason = String.valueOf(why.getMessage());
    if (!reason.equals(troubles.put(kept, reason))) {
      LOG.warn("{}: It keeps the {} that it had. {}", node, kept, reason);
    }
  }

  private static List<Map<String, Object>> certificateVersions(SecurityConfig of, String node) {
    return versions(of.authority(), of.certificate(node), of.key(node));
  }

  /** What changes when a file is written, replaced, or made readable. */
  private static List<Map<String, Object>> versions(Path... files) {
    return Stream.of(files).map(NodeCredentials::version).toList();
  }

  private static Map<String, Object> version(Path file) {
    try {
      return Files.readAttributes(file, "unix:ino,ctime,size");
    } catch (IOException missing) {
      return Map.of();
    }
  }
}
