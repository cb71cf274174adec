package io.tidemark.survey;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * Something that a node finds wrong where it stands. One node can seldom tell a cause from an
 * effect, so the advice comes from a diagnosis of all nodes' symptoms.
 *
 * @param text sentences about the node
 * @param subject what its kind says, or empty; {@code nodes} likewise
 */
public record Symptom(Kind kind, String text, String subject, List<Integer> nodes) {
  private static final Kind[] KINDS = Kind.values();

  /** The order is part of the survey's format. */
  public enum Kind {
    /** The subject is the code for {@code found}. */
    UNFOUNDED(true),
    /** It saw the cluster founded, and its lane waits to hear from its holders. */
    FOUNDING(true),
    /** Its folder, its list of members or its accepted losses don't fit a peer's. */
    CONFLICT(true),
    /** The subject is the code that adopts the folder, if that may only have been moved. */
    COPIED_FOLDER(true),
    /** The node is the lane's home, here and in the next two. */
    LANE_STRANDED(true),
    LANE_GONE_BACK(true),
    ENTRIES_UNAVAILABLE(true),
    LOSS_UNFINISHED(true),
    CLOCK_UNCHECKED(true),
    CLOCK_WRONG(true),
    /** The node is itself, if its own clock is one of them. */
    CLOCKS_JUMPED(true),
    DISK_FULL(true),
    DISK_HUNG(true),
    IMPAIRED(true),
    /** Its region does better without it for now, which is routine. */
    SLUGGISH(false),
    /** What passes by itself, unless something else is wrong. */
    CATCHING_UP(true),
    /** The nodes are the homes of some lanes that its frontier waits for. */
    FINALS_WAIT(false),
    /**
     * In place of nodes it has the partitions whose finals it gives late. It has a text only if
     * they are far behind.
     */
    FINALS_LATE(false),
    /** The subject is the hold's name. */
    HOLD(false),
    OVERLOADED(false),
    COLD_STORE(false),
    VIEW_BEHIND(false),
    CERTIFICATE_EXPIRED(false),
    CERTIFICATE_EXPIRING(false),
    /** The subject names a {@code DialFailure}, and the nodes are the peers. */
    DIAL_FAILED(false),
    /** Its messages to some peers keep waiting. */
    LINK_FULL(false),
    /** Its plan can't be read, or computing it has met a bug. */
    VIEW_FAILED(false),
    /** The subject is the identity under which the cold store shows the cluster to have gone on. */
    HEIR_FOUND(false),
    /** The nodes are the homes of lanes with older entries that it can find nowhere. */
    HISTORY_LOST(false),
    /**
     * It lacks some of what the cluster remembers of files and scripts, and only peers can have it.
     */
    KEYS_AWAITED(false);

    private final boolean makesUnready;

    Kind(boolean makesUnready) {
      this.makesUnready = makesUnready;
    }

    public boolean makesUnready() {
      return makesUnready;
    }

    public Symptom of(String text) {
      return of(text, "");
    }

    public Symptom of(String text, String subject) {
      return new Symptom(this, text, subject, List.of());
    }

    public Symptom of(String text, List<Integer> nodes) {
      return new Symptom(this, text, "", nodes);
    }
  }

  public static Symptom read(WireReader in) {
    return new Symptom(in.oneOf(KINDS), in.string(), in.string(), in.list(WireReader::natural));
  }

  public void writeTo(WireWriter out) {
    out.varint(kind.ordinal()).string(text).string(subject);
    out.list(nodes, (to, node) -> to.varint(node));
  }
}
