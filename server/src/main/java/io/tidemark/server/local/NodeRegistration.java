package io.tidemark.server.local;

import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.NodeAddresses;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;

/** Enters a new node in a cluster's file, and gives it a certificate if the cluster needs one. */
public final class NodeRegistration {
  private NodeRegistration() {}

  /** Does nothing for a node that the file has. {@code clock} is null unless it is simulated. */
  public static ClusterFile enter(
      ClusterFile file,
      ClusterFile.Joined member,
      NodeAddresses addresses,
      @Nullable ClockSpec clock)
      throws IOException {
    if (file.entry(member.name()).isEmpty() && file.security() != null) {
      certify(file.security(), member.name(), addresses.client().host());
    }
    return withEntry(file, member, addresses, clock);
  }

  /** As {@link #enter}, but makes no certificate. */
  public static ClusterFile withEntry(
      ClusterFile file,
      ClusterFile.Joined member,
      NodeAddresses addresses,
      @Nullable ClockSpec clock) {
    if (file.entry(member.name()).isPresent()) {
      return file;
    }
    return file.withJoined(
        member,
        new NodeEntry(
            addresses.peer(), addresses.client(), null, file.dataFolderFor(member.name()), clock));
  }

  /**
   * Returns whether the node has a certificate now. Making one takes the authority's key. One that
   * an interrupted command made for another host is replaced.
   */
  public static boolean certify(SecurityConfig security, String name, String host)
      throws IOException {
    if (Files.exists(security.key("ca"))
        && (!Files.exists(security.certificate(name))
            || CertificateAuthority.wasIssuedForAnotherHost(security.certificate(name), host))) {
      CertificateAuthority.load(security).issue(name, host);
    }
    return Files.exists(security.certificate(name));
  }
}
