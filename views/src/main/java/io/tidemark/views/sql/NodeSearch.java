package io.tidemark.views.sql;

import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/**
 * Tells which parsed expressions have a part of some kind, outside their subqueries. It visits each
 * node once. The parser puts the {@code x} of {@code CASE x WHEN} into every branch, so nested ones
 * have far more paths than nodes.
 */
final class NodeSearch {
  private final Predicate<SqlNode> wanted;
  private final IdentityHashMap<SqlNode, Boolean> known = new IdentityHashMap<>();

  /** {@code wanted} must keep its answer for a node. */
  NodeSearch(Predicate<SqlNode> wanted) {
    this.wanted = wanted;
  }

  boolean findsIn(@Nullable SqlNode node) {
    if (node == null || wanted.test(node)) {
      return node != null;
    }
    List<SqlNode> parts =
        node instanceof SqlCall call
            ? call.getOperandList()
            : node instanceof SqlNodeList list ? list : List.of();
    if (parts.isEmpty() || node.getKind() == SqlKind.EXISTS) {
      return false;
    }
    Boolean found = known.get(node);
    if (found == null) {
      found = false;
      for (Iterator<SqlNode> next = parts.iterator(); next.hasNext() && !found; ) {
        found = findsIn(next.next());
      }
      known.put(node, found);
    }
    return found;
  }
}
