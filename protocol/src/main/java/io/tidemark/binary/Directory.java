package io.tidemark.binary;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Keys;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a node tells a client of its cluster: who is in it, and where clients reach each node. */
public record Directory(Cluster cluster, List<String> addresses) {
  public Writer write(Writer out) {
    return writeCluster(out, cluster, cluster.settings().toMap()).list(addresses, Writer::string);
  }

  public static Directory read(Reader in) {
    try {
      Regions regions =
          new Regions(in.list(Reader::string), in.list(row -> row.list(Reader::natural)));
      List<Member> members = in.list(member -> new Member(member.string(), member.natural()));
      Map<String, String> settings = new HashMap<>();
      for (int left = in.count(); left > 0; left--) {
        settings.put(in.string(), in.string());
      }
      // A newer node may have settings that this client has never heard of.
      settings.keySet().retainAll(Settings.DEFAULTS.toMap().keySet());
      List<String> addresses = in.list(Reader::string);
      if (addresses.size() != members.size()) {
        throw new MalformedException("The directory needs one address for each node.");
      }
      return new Directory(new Cluster(members, regions, Settings.of(settings)), addresses);
    } catch (IllegalArgumentException e) {
      throw new MalformedException("The directory is wrong: " + e.getMessage());
    }
  }

  /** Differs between clusters that place keys or cut windows differently. */
  public static long fingerprint(Cluster cluster) {
    Writer out = writeCluster(new Writer(), cluster, cluster.settings().binding());
    return Keys.hash(out.array(), 0, out.size());
  }

  private static Writer writeCluster(Writer out, Cluster cluster, Map<String, String> settings) {
    out.list(cluster.regions().names(), Writer::string);
    out.list(
        cluster.regions().roundTripMs(), (to, row) -> to.list(row, (cell, ms) -> cell.varint(ms)));
    out.list(cluster.members(), (to, member) -> to.string(member.name()).varint(member.region()));
    return out.list(
        settings.entrySet(),
        (to, setting) -> to.string(setting.getKey()).string(setting.getValue()));
  }
}
