package io.tidemark.server.runtime;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * A cluster's credentials.
 *
 * @param folder holds {@code ca.pem}, and each node's {@code NAME.pem} and {@code NAME.key}
 */
public record SecurityConfig(Path folder, List<Token> tokens) {
  /** Only a token's hash is kept, so the cluster file is no secret. */
  public record Token(String name, String sha256, Set<Permission> permissions) {}

  private static final String GATEWAYS = "gateways/";

  /** The common name of a gateway's certificate, and the stem of its files. No node can have it. */
  public static String subjectOfGateway(String name) {
    return GATEWAYS + name;
  }

  public static boolean isGateway(String subject) {
    return subject.startsWith(GATEWAYS);
  }

  public Path authority() {
    return folder.resolve("ca.pem");
  }

  public Path certificate(String name) {
    return folder.resolve(name + ".pem");
  }

  public Path key(String name) {
    return folder.resolve(name + ".key");
  }
}
