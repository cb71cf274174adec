package io.tidemark.cli.formats;

import static java.util.stream.Collectors.joining;

import io.tidemark.host.MessageTopic;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * What the compiled code writes, such as {@code topic=12 int8 int64}. An outline lists one method's
 * calls to {@link WireWriter}, with those of every codec that it calls, its constants, and the
 * order of the enums whose ordinals it takes. So it covers rare messages too, of which nobody made
 * a sample. It does not show which value goes into a field.
 */
final class WriterOutlines {
  private static final String WRITER = Type.getInternalName(WireWriter.class);
  private static final String TOPIC = Type.getInternalName(MessageTopic.class);
  private static final String FORMAT = Type.getInternalName(Format.class);

  /** Their bytes never leave the process, or only for files that each start deletes. */
  private static final String SCRATCH =
      "wire/.*|batch/SavedBatch|join/SortedEvents|server/http/.*|liveview/(AlertLog|KeyReader)|views/DistinctValues|owner/(answers/.*|pairs/.*|archive/(Run|PageSpill).*|state/RecentIds)";

  /**
   * The first match gives a class's format. All else, and whatever has a topic, is a peer message.
   */
  private static final List<Map.Entry<String, Format>> HOMES =
      List.of(
          Map.entry("host/StateFile", Format.FOLDER),
          Map.entry("event/.*", Format.EVENTS),
          Map.entry("batch/.*", Format.BATCH),
          Map.entry("ingest/EntryBuilder|lane/(LaneEntry|RowEntries)", Format.LANE_ENTRY),
          Map.entry("lane/fenced/(LaneReplica|LaneEnding)", Format.MEMBERSHIP_RECORD),
          Map.entry(
              "lane/store/StagedEntries|recovery/loss/Owne(dEvents|rDump)", Format.LOSSES_FILE),
          Map.entry("lane/store/SyncedMark", Format.MARK_FILE),
          Map.entry("lane/store/.*", Format.JOURNAL),
          Map.entry("recovery/loss/StoredKeys", Format.KEY_TABLE),
          Map.entry("history/cold/DescriptionCopy", Format.DESCRIPTION_COPY),
          Map.entry("history/cold/.*|recovery/identity/ClusterDescription", Format.COLD_STORE),
          Map.entry("history/(HistoryService|BlockRun)|node/HistorySummary", Format.SERVED_HISTORY),
          Map.entry("history/.*", Format.HISTORY_FILE),
          Map.entry("owner/archive/.*", Format.ARCHIVE_RECORD),
          Map.entry("result/View.*", Format.PEER_MESSAGES),
          Map.entry("(result|window)/.*", Format.RESULTS),
          Map.entry("join/CursorText", Format.PAIR_CURSOR),
          Map.entry(
              "(client|binary|gateway|server/binary|server/gateway)/.*", Format.CLIENT_PROTOCOL));

  /** What follows an ordinal that the compiler takes for a {@code switch}. */
  private static final Set<Integer> SWITCHES =
      Set.of(Opcodes.IALOAD, Opcodes.TABLESWITCH, Opcodes.LOOKUPSWITCH);

  private record Method(ClassNode owner, MethodNode code) {
    String topLevelClass() {
      return owner.name.replaceAll("io/tidemark/|\\$.*", "");
    }
  }

  private final Map<String, ClassNode> classes;
  private final Set<Method> codecs = new HashSet<>();
  private final Set<Method> entered = new HashSet<>();
  private final Map<Format, SortedMap<String, String>> outlines = new EnumMap<>(Format.class);

  WriterOutlines(Map<String, ClassNode> classes) {
    this.classes = classes;
    List<Method> methods = classes.values().stream().flatMap(WriterOutlines::methods).toList();
    methods.forEach(this::addStateFiles);
    List<Method> writers = methods.stream().filter(WriterOutlines::usesWriter).toList();
    // The first pass finds the codecs, which are outlined as parts of their callers.
    writers.forEach(this::outline);
    for (Method method : writers) {
      String name = method.topLevelClass();
      if (!codecs.contains(method) && !name.matches(SCRATCH)) {
        Format home =
            HOMES.stream()
                .filter(one -> name.matches(one.getKey()))
                .findFirst()
                .map(Map.Entry::getValue)
                .orElse(Format.PEER_MESSAGES);
        String outline = outline(method);
        add(outline.contains("topic=") ? Format.PEER_MESSAGES : home, outline, method);
      }
    }
  }

  /** Each distinct outline, with a class that writes it. */
  SortedMap<String, String> of(Format format) {
    return outlines.computeIfAbsent(format, none -> new TreeMap<>());
  }

  private void add(Format format, String outline, Method source) {
    if (!outline.isEmpty()) {
      of(format).putIfAbsent(outline, source.topLevelClass());
    }
  }

  /** A state file names its format, and then its encoder. */
  private void addStateFiles(Method method) {
    Format named = null;
    for (AbstractInsnNode step : method.code.instructions) {
      if (step instanceof FieldInsnNode field && isConstantOf(FORMAT, field)) {
        named = Format.valueOf(field.name);
      } else if (named != null && step instanceof InvokeDynamicInsnNode && !token(step).isEmpty()) {
        add(named, token(step), method);
        named = null;
      }
    }
  }

  private String outline(Method method) {
    if (!entered.add(method)) {
      return "";
    }
    List<String> tokens = new ArrayList<>();
    method.code.instructions.forEach(step -> tokens.add(token(step)));
    tokens.removeIf(String::isEmpty);
    entered.remove(method);
    return String.join(" ", tokens);
  }

  private String token(AbstractInsnNode step) {
    if (step instanceof FieldInsnNode field && isConstantOf(TOPIC, field)) {
      return "topic=" + MessageTopic.valueOf(field.name).code();
    }
    MethodInsnNode call = callOf(step).orElse(null);
    if (call == null) {
      return "";
    } else if (call.owner.equals(WRITER)) {
      return call.desc.endsWith(WRITER + ";") ? call.name + constant(step.getPrevious()) : "";
    } else if (call.name.equals("ordinal") && !SWITCHES.contains(step.getNext().getOpcode())) {
      return enumConstants(call.owner);
    } else if (!call.desc.contains(WRITER) || call.owner.endsWith("Network")) {
      return "";
    }
    List<Method> targets = targets(call);
    codecs.addAll(targets);
    List<String> choices = targets.stream().map(this::outline).distinct().sorted().toList();
    return choices.size() > 1 ? "(" + String.join(" | ", choices) + ")" : String.join("", choices);
  }

  /** The method that is called, or its implementations. */
  private List<Method> targets(MethodInsnNode call) {
    return classes.values().stream()
        .filter(
            one ->
                one.name.equals(call.owner)
                    || call.owner.equals(one.superName)
                    || one.interfaces.contains(call.owner))
        .flatMap(WriterOutlines::methods)
        .filter(one -> one.code.name.equals(call.name) && one.code.desc.equals(call.desc))
        .filter(one -> one.code.instructions.size() > 0)
        .toList();
  }

  private String enumConstants(String owner) {
    return Stream.ofNullable(classes.get(owner))
        .flatMap(type -> type.fields.stream())
        .filter(field -> (field.access & Opcodes.ACC_ENUM) != 0)
        .map(field -> field.name)
        .collect(joining(",", "{", "}"));
  }

  /** A lambda or a method reference counts as a call. */
  private static Optional<MethodInsnNode> callOf(AbstractInsnNode step) {
    if (step instanceof InvokeDynamicInsnNode lambda
        && lambda.bsm.getOwner().endsWith("LambdaMetafactory")
        && lambda.bsmArgs[1] instanceof Handle to) {
      return Optional.of(
          new MethodInsnNode(Opcodes.INVOKEVIRTUAL, to.getOwner(), to.getName(), to.getDesc()));
    }
    return step instanceof MethodInsnNode call ? Optional.of(call) : Optional.empty();
  }

  private static boolean usesWriter(Method method) {
    return Stream.of(method.code.instructions.toArray())
            .flatMap(step -> callOf(step).stream())
            .anyMatch(call -> call.desc.contains(WRITER))
        && Stream.of(method.code.instructions.toArray())
            .flatMap(step -> callOf(step).stream())
            .noneMatch(call -> call.owner.endsWith("/StateFile") && call.name.equals("<init>"));
  }

  private static boolean isConstantOf(String type, FieldInsnNode field) {
    return field.getOpcode() == Opcodes.GETSTATIC
        && field.owner.equals(type)
        && field.desc.equals("L" + type + ";");
  }

  private static String constant(AbstractInsnNode step) {
    if (step instanceof LdcInsnNode loaded && loaded.cst instanceof Number number) {
      return "=" + number;
    } else if (step instanceof IntInsnNode pushed && step.getOpcode() != Opcodes.NEWARRAY) {
      return "=" + pushed.operand;
    }
    int small = step.getOpcode() - Opcodes.ICONST_0;
    return -1 <= small && small <= 5 ? "=" + small : "";
  }

  private static Stream<Method> methods(ClassNode owner) {
    return owner.methods.stream().map(code -> new Method(owner, code));
  }
}
