package io.tidemark.cli.members;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.Member;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeAddresses;
import io.tidemark.server.runtime.SetupException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node that is to be added. */
public record NewNode(String name, String region, String zone, NodeAddresses addresses) {
  private static final int USUAL_PORT = 7400;
  private static final Pattern FORM = Pattern.compile("([^@=]+)@([^@=]+)(?:@([^@=]+))?=(.+)");

  /** Reads {@code NAME@REGION[@ZONE]=HOST[:PORT]}. Clients use the port, and peers the next. */
  public static NewNode parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new SetupException(
          "'"
              + text
              + "' does not describe a node. Write NAME@REGION=HOST, as in tokyo-1@tokyo=10.5.0.8.");
    }
    String host = parts.group(4);
    HostPort client =
        HostPort.parseClient(host.matches(".*:\\d+/?") ? host : host + ":" + USUAL_PORT);
    return new NewNode(
        parts.group(1),
        parts.group(2),
        requireNonNullElse(parts.group(3), Member.NO_ZONE),
        new NodeAddresses(new HostPort(client.host(), client.port() + 1), client));
  }

  /** What {@link #parse} reads. */
  String format() {
    return name
        + "@"
        + region
        + (zone.equals(Member.NO_ZONE) ? "" : "@" + zone)
        + "="
        + addresses.client();
  }

  public ClusterFile.Joined joined() {
    return new ClusterFile.Joined(name, region, zone);
  }

  ObjectNode toJson() {
    return MembersClient.JSON
        .createObjectNode()
        .put("name", name)
        .put("region", region)
        .put("zone", zone.equals(Member.NO_ZONE) ? null : zone)
        .put("peer", addresses.peer().toString())
        .put("client", addresses.client().toString());
  }
}
