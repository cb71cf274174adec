package io.tidemark.cluster;

import io.tidemark.event.Field;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A change to a running cluster. Operators ask for {@link Join}, {@link Leave}, {@link Configure}
 * and {@link Define}; the nodes themselves follow with {@link Activate}, {@link Retire} and {@link
 * Settle} when the work is done.
 *
 * <p>A new kind needs its bytes here, a rule in {@link ChangeRules} and an effect in {@link
 * Layout#after}. Lanes, feeds, disks and clients carry all kinds alike.
 */
public sealed interface MemberChange {
  /**
   * A node that is to join.
   *
   * @param details whatever the server needs to reach it, such as addresses; and its zone
   */
  record Joiner(String name, int region, Map<String, String> details) {
    private static final String ZONE = "zone";

    public Joiner {
      details = Collections.unmodifiableMap(new TreeMap<>(details));
    }

    public static Joiner of(Member member, Map<String, String> details) {
      Map<String, String> all = new TreeMap<>(details);
      if (member.hasZone()) {
        all.put(ZONE, member.zone());
      }
      return new Joiner(member.name(), member.region(), all);
    }

    public Member member() {
      return new Member(name, region, details.getOrDefault(ZONE, Member.NO_ZONE));
    }
  }

  /**
   * Gives each new node the next number, as {@link MemberState#JOINING}.
   *
   * @param away nodes that should not be among the new lanes' first holders, since a lane starts
   *     only when all of those are up
   */
  record Join(List<Joiner> nodes, List<Integer> away) implements MemberChange {
    public Join(List<Joiner> nodes) {
      this(nodes, List.of());
    }
  }

  /**
   * Counts the lanes of joining nodes, and gives those nodes their share of the work.
   *
   * @param reliedOn holders that are a quorum in each of those lanes. It is rejected if one has
   *     begun to leave. {@link Proposal#asAccepted} leaves them out
   */
  record Activate(List<Integer> nodes, List<Integer> reliedOn) implements MemberChange {
    public Activate(List<Integer> nodes) {
      this(nodes, List.of());
    }
  }

  /** Takes all work from these nodes. One that is still joining has none, and is removed. */
  record Leave(List<Integer> nodes) implements MemberChange {}

  /** Removes leaving nodes, whose lanes are closed and whose history is on other nodes. */
  record Retire(List<ClosedLane> lanes) implements MemberChange {}

  /**
   * A lane that takes no more entries. {@code reachMicros} is the highest time of anything in it.
   */
  record ClosedLane(int lane, long reachMicros) {}

  /**
   * Changes {@code keep}, or where copies go. {@link Reconfiguration} says what the names and
   * values mean.
   */
  record Configure(Map<String, String> values) implements MemberChange {
    public Configure {
      values = Collections.unmodifiableMap(new TreeMap<>(values));
    }
  }

  /** Says that every lane and partition has moved to where that version of the layout has it. */
  record Settle(int version) implements MemberChange {}

  /**
   * All that one script of SQL changes in the {@link Schema}.
   *
   * @param schemaVersion that of the schema which it was compiled against. No other accepts it
   * @param request lets a repeated call be recognized. 0 if its caller gave no key
   * @param clockMicros the time by the proposer's clock, or 0. Its views begin after that
   * @param dropped the views whose state goes, also those that it makes anew
   * @param views one that is still there after the drops keeps its state, and takes the new HAVING
   * @param recounted those of the views made anew that count from where the dropped one did
   */
  record Define(
      int schemaVersion,
      long request,
      long clockMicros,
      List<Field> added,
      List<String> dropped,
      List<CompiledView> views,
      List<String> recounted,
      Rules rules)
      implements MemberChange {
    /** A saved change keeps the meaning that it had in the release that saved it. */
    public enum Rules {
      /** As {@link #CUT_SHORT}, but its views begin only at the next window's edge. */
      CUT_SHORT_AT_EDGE(),

      /** A replaced view may end within a step, and leaves its keys raised. A drop forgets it. */
      CUT_SHORT(""),

      /**
       * Versions meet at one time, and raised keys are handed over or cleared. No window is cut
       * short, so an open step may stay ungraded.
       */
      WHOLE_WINDOWS("#"),

      /** The same, but a version grades all events up to where the next takes over. */
      VERSIONS("#", "+");

      /** Saved before the dropped names. No view has such a name. */
      @SuppressWarnings("ImmutableEnumChecker") // List.of gives an immutable list.
      private final List<String> marks;

      Rules(String... marks) {
        this.marks = List.of(marks);
      }

      /** Whether raised keys are handed over or cleared. */
      public boolean hasVersions() {
        return this == WHOLE_WINDOWS || this == VERSIONS;
      }

      private static Rules markedIn(List<String> names) {
        return Stream.of(VERSIONS, WHOLE_WINDOWS, CUT_SHORT)
            .filter(rules -> names.stream().limit(rules.marks.size()).toList().equals(rules.marks))
            .findFirst()
            .orElse(CUT_SHORT_AT_EDGE);
      }
    }

    /** Saved before the name of a recounted view, among the dropped names. */
    private static final String RECOUNTED = "=";

    public Define(
        int schemaVersion,
        long request,
        long clockMicros,
        List<Field> added,
        List<String> dropped,
        List<CompiledView> views) {
      this(schemaVersion, request, clockMicros, added, dropped, views, List.of(), Rules.VERSIONS);
    }

    private static Define readBody(WireReader in) {
      int schemaVersion = in.natural();
      long request = in.int64();
      long clockMicros = in.int64();
      List<Field> added = in.list(Field::read);
      List<String> names = in.list(WireReader::string);
      Rules rules = Rules.markedIn(names);
      List<String> rest = names.subList(rules.marks.size(), names.size());
      return new Define(
          schemaVersion,
          request,
          clockMicros,
          added,
          rest.stream().filter(name -> !name.startsWith(RECOUNTED)).toList(),
          in.list(CompiledView::read),
          rest.stream()
              .filter(name -> name.startsWith(RECOUNTED))
              .map(name -> name.substring(RECOUNTED.length()))
              .toList(),
          rules);
    }

    private List<String> savedNames() {
      return Stream.of(
              rules.marks.stream(),
              dropped.stream(),
              recounted.stream().map(name -> RECOUNTED + name))
          .flatMap(names -> names)
          .toList();
    }

    public Define withoutViews() {
      return new Define(schemaVersion, 0, clockMicros, added, List.of(), List.of());
    }

    public Define forRequest(long request) {
      return new Define(
          schemaVersion, request, clockMicros, added, dropped, views, recounted, rules);
    }
  }

  /** What a {@link KeyUse} belongs to. Each has keys of its own. */
  enum Operation {
    SCRIPT,
    FILE,

    /** Of the ids of numbered rows. Such a use lasts only a few horizons. */
    PREFIX
  }

  /**
   * Says that an operation has been done, or is under way, so that a repeat can be recognized. It
   * travels like a change, but is not judged, and no layout has it.
   *
   * @param token the name of the one who did it
   * @param values whatever that kind of operation wants to remember
   */
  record KeyUse(Operation operation, String key, String token, List<Long> values)
      implements MemberChange {
    private static KeyUse readBody(WireReader in) {
      return new KeyUse(
          in.oneOf(Operation.values()), in.string(), in.string(), in.list(WireReader::zigzag));
    }
  }

  /** In words, for a log. {@code cluster} must have all the nodes that it names. */
  default String describe(Cluster cluster) {
    if (this instanceof Join join) {
      return join.nodes().stream().map(Joiner::name).toList() + " joining";
    } else if (this instanceof Activate activate) {
      return activate.nodes().stream().map(cluster::name).toList() + " active";
    } else if (this instanceof Leave leave) {
      return leave.nodes().stream().map(cluster::name).toList() + " leaving";
    } else if (this instanceof Configure configure) {
      return configure.values() + " configured";
    } else if (this instanceof Define define) {
      return "fields %s added, views %s dropped and %s defined"
          .formatted(
              define.added().stream().map(Field::name).toList(), define.dropped(), define.views());
    } else if (this instanceof KeyUse use) {
      return "the key " + use.key() + " used";
    } else if (this instanceof Settle) {
      return "holders and owners have moved";
    }
    return ((Retire) this).lanes().stream().map(one -> cluster.name(one.lane())).toList()
        + " removed";
  }

  default WireWriter writeTo(WireWriter out) {
    if (this instanceof Join join) {
      return writeNodes(out.int8(0).list(join.nodes(), MemberChange::writeJoiner), join.away());
    } else if (this instanceof Activate activate) {
      return activate.reliedOn().isEmpty()
          ? writeNodes(out.int8(1), activate.nodes())
          : writeNodes(writeNodes(out.int8(10), activate.nodes()), activate.reliedOn());
    } else if (this instanceof Leave leave) {
      return writeNodes(out.int8(2), leave.nodes());
    } else if (this instanceof Configure configure) {
      return ClusterCodec.writeMap(out.int8(4), configure.values());
    } else if (this instanceof Define define) {
      return out.int8(6)
          .varint(define.schemaVersion())
          .int64(define.request())
          .int64(define.clockMicros())
          .list(define.added(), (to, one) -> one.writeTo(to))
          .list(define.savedNames(), WireWriter::string)
          .list(define.views(), (to, one) -> one.writeTo(to));
    } else if (this instanceof KeyUse use) {
      return out.int8(9)
          .varint(use.operation().ordinal())
          .string(use.key())
          .string(use.token())
          .list(use.values(), WireWriter::zigzag);
    } else if (this instanceof Settle settle) {
      return out.int8(5).varint(settle.version());
    }
    return out.int8(3)
        .list(((Retire) this).lanes(), (to, one) -> to.varint(one.lane()).int64(one.reachMicros()));
  }

  static MemberChange read(WireReader in) {
    int type = in.int8();
    return switch (type) {
      case 0 -> new Join(in.list(MemberChange::readJoiner), in.list(WireReader::natural));
      case 1 -> new Activate(in.list(WireReader::natural));
      case 2 -> new Leave(in.list(WireReader::natural));
      case 3 -> new Retire(in.list(one -> new ClosedLane(one.natural(), one.int64())));
      case 4 -> new Configure(ClusterCodec.readMap(in));
      case 5 -> new Settle(in.natural());
      case 6 -> Define.readBody(in);
      case 9 -> KeyUse.readBody(in);
      case 10 -> new Activate(in.list(WireReader::natural), in.list(WireReader::natural));
      default -> throw new MalformedException("There is no change of type " + type + ".");
    };
  }

  private static WireWriter writeNodes(WireWriter out, List<Integer> nodes) {
    return out.list(nodes, (to, node) -> to.varint(node));
  }

  private static void writeJoiner(WireWriter out, Joiner joiner) {
    ClusterCodec.writeMap(out.string(joiner.name()).varint(joiner.region()), joiner.details());
  }

  private static Joiner readJoiner(WireReader in) {
    return new Joiner(in.string(), in.natural(), ClusterCodec.readMap(in));
  }
}
