package io.tidemark.server.runtime;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host's name or IP address, and a port. */
public record HostPort(String host, int port) {
  private static final Pattern FORM =
      Pattern.compile("(?:https?://)?(?:([\\w.-]{1,253})|\\[([0-9a-fA-F:.]{2,45})]):(\\d{1,5})/?");

  /** It stands for an address to which no client may be sent. */
  public static final int NOBODYS_PORT = 1;

  public HostPort {
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("Port " + port + " is not from 1 to 65535.");
    }
  }

  public static HostPort loopback(int port) {
    return new HostPort("127.0.0.1", port);
  }

  /** Reads {@code host:port}, with or without {@code http://} or {@code https://} before it. */
  public static HostPort parse(String text) {
    Matcher match = FORM.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not an address. Write a host and a port, such as 10.0.0.7:7400.");
    }
    return new HostPort(
        match.group(1) != null ? match.group(1) : match.group(2), Integer.parseInt(match.group(3)));
  }

  /** The same for a node's client address, which commands and clients put into URLs. */
  public static HostPort parseClient(String text) {
    HostPort address = parse(text);
    if (URI.create(address.url(false)).getHost() == null) {
      throw new IllegalArgumentException(
          "'%s' can't be the host of a URL. Use an IP address, or a name of letters, digits, dots and hyphens."
              .formatted(address.host));
    }
    return address;
  }

  /** May block. The result is unresolved if the name is unknown. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  public String url(boolean tls) {
    return (tls ? "https://" : "http://") + this;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
