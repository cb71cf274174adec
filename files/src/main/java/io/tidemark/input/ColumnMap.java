package io.tidemark.input;

import io.tidemark.event.Event;
import io.tidemark.event.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which of an input's columns gives each member of an event. Members are numbered: first {@link
 * Event#MEMBERS}, then the time and the time of day, then the added fields. Each column that is
 * read has a cell. Names match whatever their case, and whatever spaces surround them.
 */
final class ColumnMap {
  static final int TIME = Event.MEMBERS.size();
  static final int TIME_OF_DAY = TIME + 1;
  static final int FIRST_FIELD = TIME + 2;

  /** In place of a cell: the user has left the column out. */
  static final int IGNORED = -1;

  /** In place of a cell: no member has the column's name. */
  static final int UNKNOWN = -2;

  private static final int MAX_UNKNOWN_NAMED = 50;
  private static final int MAX_SHOWN_LENGTH = 80;
  private static final List<String> REQUIRED = List.of("id", "key", "kind");

  private final List<String> members = new ArrayList<>(Event.MEMBERS);
  private final Map<String, Integer> cellByHeader = new HashMap<>();
  private final Map<String, String> renamed;
  private final Set<String> ignored;
  private List<Field> fields;
  private Supplier<List<Field>> newestFields = List::of;
  private int[] cellByMember;
  private @Nullable String[] constants;
  private boolean[] seen;
  private final Set<String> unknown = new LinkedHashSet<>();

  ColumnMap(InputMapping mapping, List<Field> fields) {
    this.fields = fields;
    fields.forEach(field -> members.add(fold(field.name())));
    renamed = byMember("--column", mapping.headers());
    Map<String, String> given = byMember("--value", mapping.constants());
    members.add(TIME, "--time");
    if (mapping.timeHeader() != null) {
      renamed.put("--time", mapping.timeHeader());
    }
    members.add(TIME_OF_DAY, "--time-of-day");
    String timeOfDay = mapping.timeOfDay();
    if (timeOfDay != null) {
      (timeOfDay.matches("\\d\\d?:\\d\\d.*") ? given : renamed).put("--time-of-day", timeOfDay);
    }
    if (mapping.idPrefix() != null) {
      given.put("id", mapping.idPrefix());
    }
    ignored = mapping.ignored().stream().map(ColumnMap::fold).collect(Collectors.toSet());
    cellByMember = new int[members.size()];
    constants = new String[members.size()];
    for (int member = 0; member < members.size(); member++) {
      String name = members.get(member);
      constants[member] = given.get(name);
      if (given.containsKey(name) && renamed.containsKey(name)) {
        throw new IllegalArgumentException("Two options say where '" + name + "' comes from.");
      }
      boolean read =
          renamed.containsKey(name)
              || !(member == TIME
                  || member == TIME_OF_DAY
                  || given.containsKey(name)
                  || ignored.contains(name));
      String header = fold(renamed.getOrDefault(name, name));
      cellByMember[member] = read ? cellFor(header) : IGNORED;
    }
    seen = new boolean[cellByHeader.size()];
  }

  List<Field> fields() {
    return fields;
  }

  void follow(Supplier<List<Field>> newest) {
    newestFields = newest;
  }

  /** Gives cells to the fields that have been added meanwhile. Returns whether there are any. */
  boolean learnFields() {
    List<Field> newest = newestFields.get();
    if (newest.size() <= fields.size() || !newest.subList(0, fields.size()).equals(fields)) {
      return false;
    }
    cellByMember = Arrays.copyOf(cellByMember, FIRST_FIELD + newest.size());
    constants = Arrays.copyOf(constants, cellByMember.length);
    for (Field field : newest.subList(fields.size(), newest.size())) {
      String name = fold(field.name());
      cellByMember[members.size()] = ignored.contains(name) ? IGNORED : cellFor(name);
      members.add(name);
    }
    seen = Arrays.copyOf(seen, cellByHeader.size());
    fields = newest;
    return true;
  }

  /** Whether the cell gives a member that every event has, and not only an added field. */
  boolean isBuiltIn(int cell) {
    return cell >= 0 && Arrays.stream(cellByMember, 0, FIRST_FIELD).anyMatch(own -> own == cell);
  }

  /** Whether the input has a column of kinds, amounts or times, which no mere name is valid in. */
  boolean hasTypedColumn() {
    return IntStream.of(members.indexOf("kind"), members.indexOf("amount"), TIME)
        .anyMatch(member -> cellByMember[member] >= 0 && seen[cellByMember[member]]);
  }

  private int cellFor(String header) {
    return cellByHeader.computeIfAbsent(header, unused -> cellByHeader.size());
  }

  @Nullable String[] newCells() {
    return new String[seen.length];
  }

  boolean reads(String header) {
    return cellByHeader.containsKey(fold(header));
  }

  /** Notes that the input has this column. Returns its cell, or why it has none. */
  synchronized int register(String header) {
    Integer cell = cellByHeader.get(fold(header));
    if (cell != null) {
      seen[cell] = true;
      return cell;
    } else if (ignored.contains(fold(header))) {
      return IGNORED;
    } else if (unknown.size() < MAX_UNKNOWN_NAMED) {
      unknown.add(header);
    }
    return UNKNOWN;
  }

  @Nullable String text(int member, RawRow row) {
    int cell = cellByMember[member];
    return cell < 0 ? constants[member] : row.cells()[cell];
  }

  /** Whether an option, or a column that has been registered, gives this member. */
  boolean has(String name) {
    int member = members.indexOf(fold(name));
    return cellByMember[member] < 0 ? constants[member] != null : seen[cellByMember[member]];
  }

  List<String> unknown() {
    return List.copyOf(unknown);
  }

  /** What a header lacks that every row needs, and what to do about it. Empty if nothing. */
  List<String> lacking() {
    List<String> lacks = new ArrayList<>(lackingNamed());
    for (String name : REQUIRED) {
      if (!has(name) && !renamed.containsKey(name)) {
        String otherwise =
            name.equals("id")
                ? "number the rows with --id-prefix TEXT"
                : "give every row the same with --value " + name + "=TEXT";
        lacks.add(
            "There is no column '%s'. Name it with --column %s=HEADER, or %s."
                .formatted(name, name, otherwise));
      }
    }
    return lacks;
  }

  /** The same for the columns that options have named. */
  List<String> lackingNamed() {
    return renamed.entrySet().stream()
        .filter(entry -> !has(entry.getKey()))
        .map(entry -> "There is no column '%s' for %s.".formatted(entry.getValue(), entry.getKey()))
        .toList();
  }

  static String unknownFault(List<String> headers) {
    return ("Events have no %s; their members are %s, and those that ALTER TABLE has added. Rename with --column NAME=HEADER, or leave"
            + " out with --ignore %s.")
        .formatted(
            quoted(headers, " or "),
            String.join(", ", Event.MEMBERS),
            quoted(headers, " --ignore "));
  }

  static String quoted(Collection<String> texts, String between) {
    return texts.stream().map(ColumnMap::quoted).collect(Collectors.joining(between));
  }

  /** Enough of a text to recognize it in a message, with nothing that a terminal would obey. */
  static String quoted(String text) {
    String shown =
        text.length() > MAX_SHOWN_LENGTH ? text.substring(0, MAX_SHOWN_LENGTH) + "..." : text;
    return "'" + shown.replaceAll("\\p{Cc}", "?") + "'";
  }

  private Map<String, String> byMember(String option, Map<String, String> given) {
    Map<String, String> folded = new HashMap<>();
    given.forEach(
        (name, text) -> {
          if (!members.contains(fold(name))) {
            throw new IllegalArgumentException(
                "%s %s=%s: events have no '%s'. Before the = comes one of %s."
                    .formatted(option, name, text, name, String.join(", ", members)));
          }
          folded.put(fold(name), text);
        });
    return folded;
  }

  private static String fold(String name) {
    return name.strip().toLowerCase(Locale.ROOT);
  }
}
