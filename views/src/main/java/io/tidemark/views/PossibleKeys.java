package io.tidemark.views;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Names;
import io.tidemark.views.expr.Expression;
import io.tidemark.views.expr.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells a key that no event can give a view from one that is merely idle. */
public final class PossibleKeys {
  private static final int MOST_NAMED = 8;

  /** For each of a key's values, what is wrong with a string in its place, or null. */
  private final List<Function<String, @Nullable String>> checks = new ArrayList<>();

  public PossibleKeys(View view, Settings settings) {
    for (Expression key : view.keys()) {
      Set<String> values = new TreeSet<>();
      int place = checks.size() + 1;
      checks.add(
          addValues(key, settings, values)
              ? text -> values.contains(text) ? null : notAmong(place, text, values)
              : text -> nameFault(key, text));
    }
  }

  /** Why no event can have that key, or null. It must have the view's number of values. */
  public @Nullable String faultOf(List<Object> key) {
    for (int place = 0; place < key.size(); place++) {
      String fault = key.get(place) instanceof String text ? checks.get(place).apply(text) : null;
      if (fault != null) {
        return fault;
      }
    }
    return null;
  }

  /** Adds all the strings that it can give. False if those can't be listed. */
  private static boolean addValues(Expression key, Settings settings, Set<String> values) {
    if (key instanceof Expression.Literal literal) {
      if (literal.value() instanceof String text) {
        values.add(text);
      }
      return true;
    } else if (key.equals(new Expression.Column(ViewCatalog.KIND))) {
      values.addAll(List.of(settings.authorizationKind(), settings.signalKind()));
      return true;
    } else if (key instanceof Expression.Call call
        && (call.operator() == Operator.CASE || call.operator() == Operator.COALESCE)) {
      int last = call.operands().size() - 1;
      for (int i = 0; i <= last; i++) {
        boolean isCondition = call.operator() == Operator.CASE && i % 2 == 0 && i < last;
        if (!isCondition && !addValues(call.operand(i), settings, values)) {
          return false;
        }
      }
      return true;
    }
    return false;
  }

  private static String notAmong(int place, String text, Set<String> values) {
    return "Value %d of the key is '%s', which no event can give. It is one of: %s%s."
        .formatted(
            place,
            Names.shortened(text),
            values.stream().limit(MOST_NAMED).collect(Collectors.joining("', '", "'", "'")),
            values.size() > MOST_NAMED ? " and others" : "");
  }

  private static @Nullable String nameFault(Expression key, String text) {
    return switch (key instanceof Expression.Column column ? column.index() : -1) {
      case ViewCatalog.ID -> Names.idFault("id", text);
      case ViewCatalog.KEY -> Names.keyFault("key", text);
      case ViewCatalog.DEVICE -> Names.keyFault("device", text);
      default -> null;
    };
  }
}
