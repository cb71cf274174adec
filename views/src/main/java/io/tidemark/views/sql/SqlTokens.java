package io.tidemark.views.sql;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlAbstractParserImpl;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.impl.ParseException;
import org.apache.calcite.sql.parser.impl.SqlParserImpl;
import org.apache.calcite.sql.parser.impl.SqlParserImplConstants;
import org.apache.calcite.sql.parser.impl.Token;
import org.apache.calcite.sql.parser.impl.TokenMgrError;
import org.apache.calcite.sql.validate.SqlConformanceEnum;

/**
 * Calcite's parser, a token or a query at a time. Its core grammar has queries but no DDL, so
 * {@link SqlScript} reads the few words around each query from the same tokens.
 */
final class SqlTokens {
  /** Names go into paths, headers and column names as they are. */
  static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,63}");

  static final String NAME_RULE =
      "A name has 1 to 64 ASCII letters, digits and underscores, and no digit first.";

  private static final int MAX_NESTING = 32;

  /** The parser recurses once for each. Items of a list don't count, so that IN may be long. */
  private static final int MAX_OPERATORS = 1_000;

  /** The parser takes time in the square of a number's length. */
  private static final int MAX_TOKEN_LENGTH = 1_000;

  private static final int MAX_SHOWN_LENGTH = 40;
  private static final Pattern LINE_END = Pattern.compile("\r\n?|\n");

  /**
   * These are names only in backticks. Any other word of SQL, such as count or user, may be one.
   */
  private static final Set<String> RESERVED =
      Set.of(
          ("all and as between by distinct false from group having in interval is not null or select"
                  + " table true where")
              .split(" "));

  /** The parser would report these at some later token. */
  private static final Set<String> NEVER_ALLOWED =
      Set.of(
          "\"", "'", "order", "limit", "offset", "fetch", "union", "except", "intersect", "join");

  private static final Set<String> OPERATORS =
      Set.of(
          "=", "<>", "!=", "<", "<=", ">", ">=", ",", "and", "or", "not", "is", "in", "between",
          "+", "-", "*", "/", "like");

  /** In a statement with a CASE, a column of one of these names needs backticks. */
  private static final Set<String> CASE_WORDS = Set.of("case", "when", "then", "else", "end");

  /** The same in a statement with an OVER. */
  private static final Set<String> OVER_WORDS =
      Set.of("over", "partition", "order", "range", "preceding", "current", "row", "window");

  /**
   * Calcite's lexer takes the first for the start of a comment, and skips all up to the end of the
   * next one. So it is given the second, and a string that has one gets its own text back.
   */
  private static final String STARRED_COMMENT = "/***/";

  private static final String BLANK_COMMENT = "/* */";

  private final String text;
  private final SqlParserImpl parser;
  private final List<Integer> lineStarts = new ArrayList<>(List.of(0));

  SqlTokens(String text) {
    this.text = text;
    // The lexer takes a comment only with its line end.
    parser =
        new SqlParserImpl(new StringReader(text.replace(STARRED_COMMENT, BLANK_COMMENT) + "\n"));
    parser.setTabSize(1);
    parser.setQuotedCasing(Casing.UNCHANGED);
    parser.setUnquotedCasing(Casing.UNCHANGED);
    parser.setIdentifierMaxLength(SqlParser.DEFAULT_IDENTIFIER_MAX_LENGTH);
    parser.setConformance(SqlConformanceEnum.LENIENT);
    parser.switchTo(SqlAbstractParserImpl.LexicalState.BTID);
    for (Matcher end = LINE_END.matcher(text); end.find(); ) {
      lineStarts.add(end.end());
    }
  }

  Token peek() {
    return after(parser.token);
  }

  boolean atEnd() {
    return peek().kind == SqlParserImplConstants.EOF;
  }

  /** Takes these words if all of them come next. */
  boolean skip(String... words) {
    Token token = parser.token;
    for (String word : words) {
      token = after(token);
      if (!token.image.equalsIgnoreCase(word)) {
        return false;
      }
    }
    for (int i = 0; i < words.length; i++) {
      parser.getNextToken();
    }
    return true;
  }

  void expect(String word, String allowed) {
    if (!skip(word)) {
      throw unexpected(peek(), allowed);
    }
  }

  String name() {
    Token token = peek();
    boolean quoted = token.kind == SqlParserImplConstants.BACK_QUOTED_IDENTIFIER;
    String name = quoted ? token.image.substring(1, token.image.length() - 1) : token.image;
    if (!NAME.matcher(name).matches()) {
      throw unexpected(token, NAME_RULE);
    } else if (!quoted && RESERVED.contains(fold(name))) {
      throw unexpected(token, "Give a name. To use this word as one, put it in backticks.");
    }
    parser.getNextToken();
    return name;
  }

  /** Parses up to the end of the statement. */
  SqlNode query(Collection<String> columns) {
    Token first = peek();
    if (first.kind != SqlParserImplConstants.SELECT) {
      throw unexpected(first, SqlForms.QUERY);
    }
    List<Token> tokens = restOfStatement();
    markNames(tokens, columns);
    for (Token token : tokens) {
      if (token.kind != SqlParserImplConstants.IDENTIFIER
          && NEVER_ALLOWED.contains(fold(token.image))
          && !(token.kind == SqlParserImplConstants.ORDER && hasOver(tokens))) {
        throw unexpected(token, SqlForms.QUERY);
      }
    }
    SqlNode query = parse(tokens);
    // The parser stops without an error before an operator that no operand follows.
    if (OPERATORS.contains(fold(peek().image))) {
      throw unexpected(after(peek()), formOfClause(tokens, peek()));
    } else if (tokens.contains(peek())) {
      throw unexpected(peek(), SqlForms.QUERY + " End it with a semicolon.");
    }
    return query;
  }

  private SqlNode parse(List<Token> tokens) {
    try {
      return parser.SqlStmt();
    } catch (ParseException e) {
      Token at = e.currentToken == null ? parser.token : after(e.currentToken);
      throw unexpected(at, formOfClause(tokens, at));
    } catch (CalciteContextException e) {
      throw new SqlFault(
          e.getPosLine(),
          e.getPosColumn(),
          "This is not allowed here. " + formOfClause(tokens, peek()));
    } catch (RuntimeException | AssertionError e) {
      // It builds its tree as it goes, and fails so on odd literals and calls.
      throw unexpected(parser.token, formOfClause(tokens, peek()));
    }
  }

  /** The text from a token to the last that was taken. */
  String textFrom(Token first) {
    return textOf(first, parser.token);
  }

  private String textOf(Token first, Token last) {
    return text.substring(
        lineStarts.get(first.beginLine - 1) + first.beginColumn - 1,
        lineStarts.get(last.endLine - 1) + last.endColumn);
  }

  static SqlFault unexpected(Token token, String allowed) {
    String shown = token.image.substring(0, Math.min(token.image.length(), MAX_SHOWN_LENGTH));
    String found =
        switch (shown) {
          case "" -> "The text ends too early.";
          case "\"" -> "Strings go in 'single quotes', and names in `backticks` or none.";
          case "'" -> "This quote is never closed.";
          default -> "Did not expect " + shown.replaceAll("\\p{Cc}", " ") + " here.";
        };
    return new SqlFault(token, found + " " + allowed);
  }

  static String fold(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  private List<Token> restOfStatement() {
    List<Token> tokens = new ArrayList<>();
    int nesting = 0;
    int operators = 0;
    for (Token token = peek();
        token.kind != SqlParserImplConstants.EOF && token.kind != SqlParserImplConstants.SEMICOLON;
        token = after(token)) {
      tokens.add(token);
      if (token.image.length() > MAX_TOKEN_LENGTH) {
        throw new SqlFault(
            token, "A string or a number may have " + MAX_TOKEN_LENGTH + " characters.");
      }
      switch (token.kind) {
        case SqlParserImplConstants.LPAREN -> nesting++;
        case SqlParserImplConstants.RPAREN -> nesting--;
        case SqlParserImplConstants.COMMA,
            SqlParserImplConstants.IDENTIFIER,
            SqlParserImplConstants.QUOTED_STRING,
            SqlParserImplConstants.UNSIGNED_INTEGER_LITERAL -> {}
        case SqlParserImplConstants.MINUS ->
            operators += tokens.get(tokens.size() - 2).kind == SqlParserImplConstants.COMMA ? 0 : 1;
        default -> operators++;
      }
      if (nesting > MAX_NESTING || operators > MAX_OPERATORS) {
        throw new SqlFault(
            token,
            "A view may have %s levels of brackets, and %s operators and keywords. Use IN for a long list."
                .formatted(MAX_NESTING, MAX_OPERATORS));
      }
    }
    return tokens;
  }

  /** Has the parser take each column's and aggregate's name for a name, even if SQL reserves it. */
  private void markNames(List<Token> tokens, Collection<String> columns) {
    Set<String> names = new HashSet<>();
    columns.forEach(column -> names.add(fold(column)));
    boolean hasCase =
        Stream.of(SqlParserImplConstants.CASE, SqlParserImplConstants.THEN)
            .allMatch(kind -> tokens.stream().anyMatch(token -> token.kind == kind));
    boolean hasOver = hasOver(tokens);
    for (int i = 1; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      int before = tokens.get(i - 1).kind;
      String word = fold(token.image);
      if (before == SqlParserImplConstants.AS && NAME.matcher(word).matches()) {
        names.add(word);
      }
      boolean isCall = after(token).kind == SqlParserImplConstants.LPAREN;
      boolean isUnit = before == SqlParserImplConstants.QUOTED_STRING;
      boolean isKeyword =
          RESERVED.contains(word)
              || (hasCase && CASE_WORDS.contains(word))
              || (hasOver && OVER_WORDS.contains(word))
              || after(token).kind == SqlParserImplConstants.QUOTED_STRING;
      if (names.contains(word) && !isKeyword && !isCall && !isUnit) {
        token.kind = SqlParserImplConstants.IDENTIFIER;
      }
    }
  }

  private static boolean hasOver(List<Token> tokens) {
    return IntStream.range(1, tokens.size())
        .anyMatch(
            i ->
                tokens.get(i).kind == SqlParserImplConstants.OVER
                    && tokens.get(i - 1).kind == SqlParserImplConstants.RPAREN);
  }

  private static String formOfClause(List<Token> tokens, Token at) {
    String form = SqlForms.QUERY;
    for (Token token :
        tokens.subList(0, tokens.contains(at) ? tokens.indexOf(at) : tokens.size())) {
      form =
          switch (token.kind) {
            case SqlParserImplConstants.SELECT, SqlParserImplConstants.AS -> SqlForms.SELECT;
            case SqlParserImplConstants.FROM -> SqlForms.FROM;
            case SqlParserImplConstants.WHERE -> SqlForms.EXPRESSION;
            case SqlParserImplConstants.GROUP -> SqlForms.GROUP_BY;
            case SqlParserImplConstants.HAVING -> SqlForms.HAVING;
            case SqlParserImplConstants.OVER, SqlParserImplConstants.WINDOW -> SqlForms.OVER;
            default -> form;
          };
    }
    return form;
  }

  private Token after(Token token) {
    if (token.next == null) {
      try {
        token.next = parser.token_source.getNextToken();
      } catch (TokenMgrError e) {
        throw new SqlFault(
            Math.max(1, token.endLine),
            token.endColumn + 1,
            "What follows is not SQL. Is a comment or a quote never closed?");
      }
      if (token.next.image.contains(BLANK_COMMENT)) {
        token.next.image = textOf(token.next, token.next);
      }
    }
    return token.next;
  }
}
