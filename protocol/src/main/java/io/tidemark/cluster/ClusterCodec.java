package io.tidemark.cluster;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A {@link Cluster} as bytes. */
public final class ClusterCodec {
  private ClusterCodec() {}

  /** {@code settings} are those of the cluster's that the reader needs. */
  public static WireWriter write(WireWriter out, Cluster cluster, Map<String, String> settings) {
    out.list(cluster.regions().names(), WireWriter::string);
    out.list(
        cluster.regions().roundTripMs(), (to, row) -> to.list(row, (cell, ms) -> cell.varint(ms)));
    out.list(cluster.members(), ClusterCodec::writeMember);
    return writeMap(out, settings);
  }

  public static WireWriter writeMember(WireWriter out, Member member) {
    return out.string(member.name()).varint(member.region()).string(member.zone());
  }

  /** Files of format 8 have no zones. */
  public static Member readMember(WireReader in, boolean hasZone) {
    return new Member(in.string(), in.natural(), hasZone ? in.string() : Member.NO_ZONE);
  }

  public static Cluster read(WireReader in) {
    return read(in, true);
  }

  /** Files of format 8 have no zones. */
  public static Cluster read(WireReader in, boolean hasZones) {
    try {
      Regions regions =
          new Regions(in.list(WireReader::string), in.list(row -> row.list(WireReader::natural)));
      List<Member> members = in.list(member -> readMember(member, hasZones));
      Map<String, String> settings = readMap(in);
      // A newer node may have settings that this program has never heard of.
      settings.keySet().retainAll(Settings.DEFAULTS.toMap().keySet());
      return new Cluster(members, regions, Settings.of(settings));
    } catch (IllegalArgumentException e) {
      throw new MalformedException("The description of the cluster is wrong: " + e.getMessage());
    }
  }

  static WireWriter writeMap(WireWriter out, Map<String, String> map) {
    return out.list(
        map.entrySet(), (to, entry) -> to.string(entry.getKey()).string(entry.getValue()));
  }

  static Map<String, String> readMap(WireReader in) {
    Map<String, String> map = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      map.put(in.string(), in.string());
    }
    return map;
  }
}
