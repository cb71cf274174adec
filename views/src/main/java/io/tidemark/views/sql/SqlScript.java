package io.tidemark.views.sql;

import static io.tidemark.event.AddedFields.MAX_FIELDS;

import io.tidemark.event.Field;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import java.util.List;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.impl.Token;

/** Runs the statements that add fields, and make and drop views. */
public final class SqlScript {
  public static final int MAX_LENGTH = 1 << 20;

  private static final int MAX_VIEWS = 256;
  private static final List<String> TIME_COLUMNS =
      List.of("sent", "earliest", "latest", "event_time", "window_start", "window_end");

  /** Is told of each change as its statement is read. It may throw, and so end the script. */
  interface Listener {
    default void created(View view, Token statement) {}

    default void dropped(String name) {}
  }

  private final SqlTokens in;
  private final ViewLimits limits;
  private final Listener listener;
  private ViewCatalog catalog;

  private SqlScript(String text, ViewCatalog catalog, ViewLimits limits, Listener listener) {
    this.listener = listener;
    in = new SqlTokens(text);
    this.catalog = catalog;
    this.limits = limits;
  }

  /**
   * Returns the catalog after all of the statements.
   *
   * @throws SqlFault at the first that is wrong
   */
  public static ViewCatalog apply(String text, ViewCatalog before, ViewLimits limits) {
    return apply(text, before, limits, new Listener() {});
  }

  static ViewCatalog apply(String text, ViewCatalog before, ViewLimits limits, Listener listener) {
    if (text.length() > MAX_LENGTH) {
      throw new SqlFault(1, 1, "Statements may have " + MAX_LENGTH + " characters in all.");
    }
    return new SqlScript(text.replaceFirst("^\\uFEFF", ""), before, limits, listener).run();
  }

  private ViewCatalog run() {
    while (!in.atEnd()) {
      Token first = in.peek();
      if (in.skip("ALTER")) {
        addColumn();
      } else if (in.skip("CREATE")) {
        createView(first);
      } else if (in.skip("DROP")) {
        dropView();
      }
      if (!in.atEnd()) {
        in.expect(";", SqlForms.STATEMENT);
      }
    }
    return catalog;
  }

  private void addColumn() {
    for (String word : List.of("TABLE", "events", "ADD")) {
      if (!in.skip("`" + word + "`")) {
        in.expect(word, SqlForms.ALTER);
      }
    }
    in.skip("COLUMN");
    boolean mayExist = in.skip("IF", "NOT", "EXISTS");
    Token at = in.peek();
    Field field = new Field(in.name(), type());
    if (mayExist
        && catalog.columns().stream()
            .anyMatch(
                column ->
                    column.name().equalsIgnoreCase(field.name())
                        && column.type() == field.type())) {
      return;
    } else if (catalog.hasColumn(field.name())
        || TIME_COLUMNS.contains(SqlTokens.fold(field.name()))) {
      throw new SqlFault(at, "Events have '" + field.name() + "' already. Choose another name.");
    } else if (catalog.fields().size() == MAX_FIELDS) {
      throw new SqlFault(at, "At most " + MAX_FIELDS + " columns may be added.");
    }
    catalog = catalog.with(field);
  }

  private Field.Type type() {
    if (in.skip("BOOLEAN") || in.skip("BOOL")) {
      return Field.Type.BOOLEAN;
    }
    boolean isString = in.skip("STRING") || in.skip("TEXT") || in.skip("VARCHAR");
    if (!(isString || in.skip("BIGINT") || in.skip("INTEGER") || in.skip("INT"))) {
      throw SqlTokens.unexpected(in.peek(), SqlForms.TYPE);
    } else if (in.peek().image.equals("(")) {
      throw SqlTokens.unexpected(in.peek(), "A type has no length. " + SqlForms.TYPE);
    }
    return isString ? Field.Type.STRING : Field.Type.BIGINT;
  }

  private void createView(Token first) {
    boolean mayExist = in.skip("OR", "REPLACE");
    in.skip("MATERIALIZED");
    in.expect("VIEW", SqlForms.CREATE);
    Token at = in.peek();
    String name = in.name();
    if (catalog.hasView(name) && !mayExist) {
      throw new SqlFault(at, "The view '" + name + "' exists. Write CREATE OR REPLACE VIEW.");
    } else if (!catalog.hasView(name) && catalog.views().size() == MAX_VIEWS) {
      throw new SqlFault(at, "There may be at most " + MAX_VIEWS + " views. Drop one.");
    }
    in.expect("AS", SqlForms.CREATE);
    SqlNode query = in.query(catalog.columns().stream().map(Field::name).toList());
    String sql = in.textFrom(first);
    View view =
        EventQueryBinder.isFor(query)
            ? new EventQueryBinder(catalog.columns(), limits).bind(name, sql, (SqlSelect) query)
            : new QueryBinder(catalog.columns(), limits, isOlderView(name, query))
                .bind(name, sql, query);
    listener.created(view, first);
    catalog = catalog.with(view);
  }

  /** A view whose empty sums are 0 keeps that, and so its state, if only its HAVING changes. */
  private boolean isOlderView(String name, SqlNode query) {
    return catalog.views().stream()
        .filter(old -> old.name().equalsIgnoreCase(name) && old.emptySumIsZero())
        .anyMatch(
            old ->
                new QueryBinder(catalog.columns(), limits, true)
                    .bindUpToHaving(name, "", query)
                    .differsOnlyInHaving(old));
  }

  private void dropView() {
    in.skip("MATERIALIZED");
    in.expect("VIEW", SqlForms.DROP);
    boolean mayBeMissing = in.skip("IF", "EXISTS");
    Token at = in.peek();
    String name = in.name();
    if (!catalog.hasView(name) && !mayBeMissing) {
      throw new SqlFault(at, "There is no view '" + name + "'. " + SqlForms.DROP);
    }
    catalog = catalog.withoutView(name);
    listener.dropped(name);
  }
}
