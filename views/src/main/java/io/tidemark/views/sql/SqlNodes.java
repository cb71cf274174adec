package io.tidemark.views.sql;

import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** Questions about what the parser has made. */
final class SqlNodes {
  private SqlNodes() {}

  static boolean isNamed(SqlNode node, String name) {
    return node instanceof SqlIdentifier identifier
        && identifier.isSimple()
        && identifier.getSimple().equalsIgnoreCase(name);
  }

  /** What FROM names, without its {@code AS alias}. */
  static SqlNode withoutAlias(SqlNode from) {
    return hasAlias(from) ? ((SqlCall) from).operand(0) : from;
  }

  static String aliasOf(SqlNode from, String otherwise) {
    return hasAlias(from) ? ((SqlCall) from).<SqlIdentifier>operand(1).getSimple() : otherwise;
  }

  private static boolean hasAlias(SqlNode from) {
    return from.getKind() == SqlKind.AS && ((SqlCall) from).operandCount() == 2;
  }

  static boolean isQualifiedBy(SqlIdentifier name, String alias) {
    return name.names.size() == 2
        && !name.isStar()
        && name.getCollation() == null
        && name.names.get(0).equalsIgnoreCase(alias);
  }

  /** The name without that alias before it, or else as it is. */
  static SqlIdentifier unqualified(SqlIdentifier name, String alias) {
    return isQualifiedBy(name, alias)
        ? new SqlIdentifier(name.names.get(1), name.getParserPosition())
        : name;
  }

  static boolean isCall(SqlCall call, String function, int operands) {
    return call.getOperator() instanceof SqlFunction called
        && isNamed(called.getNameAsId(), function)
        && call.operandCount() == operands;
  }
}
