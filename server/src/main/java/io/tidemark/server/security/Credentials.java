package io.tidemark.server.security;

import io.tidemark.cluster.Cluster;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.wire.TrustedAuthorities;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import javax.net.ssl.SSLContext;

/** A cluster's secrets in a folder: certificates in {@code tls/}, and tokens in {@code tokens/}. */
public final class Credentials {
  private final Path folder;

  public Credentials(Path folder) {
    this.folder = folder.toAbsolutePath().normalize();
  }

  /** Makes an authority, a certificate for each node, and a token for each right. */
  public SecurityConfig create(Cluster cluster, List<NodeEntry> nodes) throws IOException {
    List<SecurityConfig.Token> tokens = new ArrayList<>();
    for (Permission permission : Permission.values()) {
      String token = Tokens.generate();
      writeSecret(tokenFile(permission), token + "\n");
      Set<Permission> permissions =
          switch (permission) {
            case ADMINISTER -> EnumSet.allOf(Permission.class);
            case HOLD -> EnumSet.of(Permission.SEND, Permission.READ, Permission.HOLD);
            default -> EnumSet.of(permission);
          };
      tokens.add(
          new SecurityConfig.Token(
              nameOf(permission), HexFormat.of().formatHex(Tokens.hash(token)), permissions));
    }
    var security = new SecurityConfig(folder.resolve("tls"), tokens);
    CertificateAuthority authority = CertificateAuthority.create(security);
    for (int node = 0; node < nodes.size(); node++) {
      authority.issue(cluster.name(node), nodes.get(node).client().host());
    }
    return security;
  }

  /** The token to hold may also send and read, and the one to administer has every right. */
  public Path tokenFile(Permission permission) {
    return folder.resolve("tokens").resolve(nameOf(permission) + ".token");
  }

  public String token(Permission permission) {
    try {
      return Files.readString(tokenFile(permission)).strip();
    } catch (IOException e) {
      throw new SetupException("Can't read the token " + tokenFile(permission) + ".", e);
    }
  }

  /** For a client that trusts only the authorities in a PEM file. */
  public static SSLContext trusting(Path authority) {
    try {
      return TrustedAuthorities.context(authority);
    } catch (IOException | GeneralSecurityException e) {
      throw new SetupException("Can't read a certificate from " + authority + ".", e);
    }
  }

  /** The file is its owner's alone from the moment that it exists. */
  static void writeSecret(Path path, String text) throws IOException {
    Files.createDirectories(path.getParent());
    Files.deleteIfExists(path);
    Files.createFile(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(path, text);
  }

  private static String nameOf(Permission permission) {
    return permission.name().toLowerCase(Locale.ROOT);
  }
}
