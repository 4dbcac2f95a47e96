package dev.lockstep.postgres.catalog;

import com.google.common.base.Ascii;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.lexer.Token.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a query that uses PostgreSQL's system relations or functions, and substitutes the
 * views and macros that implement them. It enforces nothing: its output is translated and validated
 * like any other query.
 */
public final class CatalogRewriter {
  private static final Set<String> OID_ALIAS_TYPES = Set.of("regclass", "regtype", "regnamespace");
  private static final Map<String, String> ENGINE_TYPES =
      Map.of(
          "oid", "BIGINT", "name", "VARCHAR", "char", "VARCHAR", "regproc", "VARCHAR", "regrole",
          "VARCHAR");
  private static final Set<String> KEYWORDS_AFTER_FROM =
      Set.of(
          "select", "where", "group", "order", "having", "limit", "union", "except", "intersect");

  /** An open bracket, or the statement itself. */
  private static final class Scope {
    /** The piece at which the call or the parenthesized expression starts. */
    final int start;

    final String functionName;

    boolean isInFromClause;
    boolean isInSelectList;

    Scope(int start, String functionName) {
      this.start = start;
      this.functionName = functionName;
    }
  }

  private final List<Token> tokens;

  /** The output for each token, and the text that goes in front of it, innermost first. */
  private final @Nullable String[] pieces;

  private final Map<Integer, List<String>> prefixes = new HashMap<>();
  private final Map<Integer, String> suffixes = new HashMap<>();
  private final Deque<Scope> scopes = new ArrayDeque<>(List.of(new Scope(0, "")));
  private final Set<String> objectNames = new HashSet<>();
  private final Map<Integer, String> oidParameterTypes = new HashMap<>();
  private int sideEffectCount;
  private boolean usesCatalog;
  private int operandStart;

  private CatalogRewriter(List<Token> source) {
    tokens = removeQualifiers(source);
    pieces = new String[tokens.size()];
  }

  /** Returns the translated query, or empty if {@code tokens} is an ordinary query. */
  public static Optional<CatalogQuery> rewriteQuery(List<Token> tokens) {
    CatalogRewriter rewriter = new CatalogRewriter(tokens);
    for (int index = 0; index < rewriter.tokens.size(); index++) {
      rewriter.visitToken(index);
    }
    return rewriter.usesCatalog
        ? Optional.of(
            new CatalogQuery(
                rewriter.renderSql(),
                rewriter.objectNames,
                rewriter.sideEffectCount,
                rewriter.oidParameterTypes))
        : Optional.empty();
  }

  /** Drops {@code pg_catalog.}, with the OPERATOR() or COLLATE that it is part of. */
  private List<Token> removeQualifiers(List<Token> source) {
    List<Token> result = new ArrayList<>();
    boolean isInOperator = false;
    for (int index = 0; index < source.size(); index++) {
      Token token = source.get(index);
      if (isInOperator && token.matches(")")) {
        isInOperator = false;
      } else if (!getName(source, index).equals("pg_catalog")
          || !isAt(source, index + 1, ".")
          || index + 2 == source.size()) {
        result.add(token);
      } else {
        usesCatalog = true;
        index += 2;
        if (isAt(result, result.size() - 1, "COLLATE")) {
          result.removeLast();
          continue;
        }
        if (isAt(result, result.size() - 2, "OPERATOR") && isAt(result, result.size() - 1, "(")) {
          result.subList(result.size() - 2, result.size()).clear();
          isInOperator = true;
        }
        result.add(
            new Token(source.get(index).kind(), source.get(index).text(), token.offset(), " "));
      }
    }
    return result;
  }

  private void visitToken(int index) {
    Token token = tokens.get(index);
    boolean continuesOperand = isAt(index - 1, ".") || isAt(index - 1, "::");
    if (token.kind() != Kind.SYMBOL && !continuesOperand) {
      operandStart = index;
    }
    if (token.getNestingChange() > 0) {
      openScope(index);
    } else if (token.getNestingChange() < 0 && scopes.size() > 1) {
      Scope closed = scopes.pop();
      operandStart = closed.start;
      String function = closed.functionName;
      if (function.startsWith("to_") && OID_ALIAS_TYPES.contains(function.substring(3))) {
        showName(function.substring(3), closed.start, index, scopes.size(), function);
      }
    } else if (token.isIdentifier()) {
      visitIdentifier(index, getName(tokens, index));
    } else if (token.text().equals("0")
        && Stream.of("=", ">", "!=", "<>").anyMatch(symbol -> isAt(index - 1, symbol))
        && Stream.of(index - 2, index - 3)
            .anyMatch(operand -> getName(tokens, operand).matches("typreceive|typsend"))) {
      // These columns hold the name of a function, and "-" is the name of the OID 0.
      pieces[index] = "'-'";
    }
  }

  private void openScope(int index) {
    Token bracket = tokens.get(index);
    boolean isCall =
        index > 0
            && tokens.get(index - 1).isIdentifier()
            && (bracket.separator().isEmpty() || isAt(index - 1, "CAST"));
    int start = isCall || bracket.matches("[") ? operandStart : index;
    Scope scope = new Scope(start, isCall ? getName(tokens, index - 1) : "");
    scope.isInFromClause = !isCall && isTablePosition(index);
    scopes.push(scope);
  }

  private void visitIdentifier(int index, String name) {
    Scope scope = scopes.element();
    boolean isKeyword =
        tokens.get(index).kind() == Kind.WORD && !isAt(index - 1, ".") && !isAt(index - 1, "AS");
    if (isAt(index - 1, "::") || (isAt(index - 1, "AS") && scope.functionName.equals("cast"))) {
      rewriteType(index, name);
    } else if (isAt(index - 1, ".")) {
      if (getName(tokens, index - 2).equals("information_schema") && !isAt(index - 3, ".")) {
        rewriteInformationSchema(index, name);
      }
    } else if (isAt(index + 1, "(") && Definitions.isDefined(Definitions.MACRO_PREFIX + name)) {
      usesCatalog = true;
      pieces[index] = useMacro(name);
      sideEffectCount += name.matches("set_config|pg_(cancel|terminate)_backend") ? 1 : 0;
    } else if (isTablePosition(index)
        && name.startsWith("pg_")
        && !isAt(index + 1, ".")
        && Definitions.isDefined(name)) {
      useObject(name);
    } else if (isKeyword && name.equals("from")) {
      scope.isInFromClause =
          !isAt(index - 1, "DISTINCT")
              && !Set.of("trim", "extract", "substring").contains(scope.functionName);
      scope.isInSelectList &= !scope.isInFromClause;
    } else if (isKeyword && KEYWORDS_AFTER_FROM.contains(name)) {
      scope.isInFromClause = false;
      scope.isInSelectList = name.equals("select");
    }
  }

  private void rewriteInformationSchema(int index, String name) {
    String objectName = isAt(index + 1, "(") ? Definitions.MACRO_PREFIX + name : name;
    if (Definitions.isDefined(objectName)) {
      Arrays.fill(pieces, index - 2, index, "");
      pieces[index] = objectName;
      useObject(objectName);
    }
  }

  private void rewriteType(int index, String name) {
    if (name.equals("oid") && index >= 2 && tokens.get(index - 2).text().matches("\\$\\d{1,5}")) {
      oidParameterTypes.put(
          Integer.valueOf(tokens.get(index - 2).text().substring(1)),
          isAt(index + 1, "[") ? "OID[]" : "OID");
    }
    if (!OID_ALIAS_TYPES.contains(name)) {
      // Without quotes, char is character(1) and not the type of catalog columns. SQLAlchemy
      // casts parameters to it, and compares them with those columns.
      pieces[index] =
          tokens.get(index).matches("char")
                  && (index < 2 || tokens.get(index - 2).kind() != Kind.PARAMETER)
              ? name
              : ENGINE_TYPES.get(name);
      return;
    }
    usesCatalog = true;
    // Such a type is both a number and a name. A column is cast to show its name, and any other
    // expression to look up its number.
    boolean isColumn = index >= 2 && tokens.get(index - 2).isIdentifier();
    boolean isPostfix = isAt(index - 1, "::");
    int operand = isPostfix ? operandStart : Math.min(index, scopes.element().start + 2);
    int start = isPostfix ? operandStart : scopes.element().start;
    int end = isPostfix ? index : index + 1;
    int depth = scopes.size() - (isPostfix ? 0 : 1);
    addPrefix(operand, useMacro((isColumn ? "from_" : "to_") + name) + "(");
    pieces[index - 1] = isPostfix ? ")::" : ") AS";
    pieces[index] = isColumn ? "VARCHAR" : "INTEGER";
    if (!isColumn) {
      showName(name, start, end, depth, name);
    }
  }

  /**
   * Converts the OID of {@code type} in the tokens from {@code start} to {@code end} to its name,
   * if it is a column of the result or becomes text.
   */
  private void showName(String type, int start, int end, int depth, String label) {
    boolean isUnnamed = end + 1 == tokens.size() || isAt(end + 1, ",") || isAt(end + 1, "FROM");
    boolean isResult =
        depth == 1
            && scopes.getLast().isInSelectList
            && Stream.of("SELECT", "DISTINCT", ",").anyMatch(text -> isAt(start - 1, text))
            && (isUnnamed || isAt(end + 1, "AS"));
    boolean isText =
        isAt(start - 1, "|")
            || isAt(end + 1, "|")
            || ((isAt(end + 1, "::") || (isAt(end + 1, "AS") && isAt(start - 2, "CAST")))
                && getName(tokens, end + 2).matches("text|varchar|name"));
    if (end < tokens.size() && (isResult || isText)) {
      addPrefix(start, useMacro("from_" + type) + "(");
      suffixes.put(end, isResult && isUnnamed ? ") AS " + label : ")");
    }
  }

  private String useMacro(String name) {
    objectNames.add(Definitions.MACRO_PREFIX + name);
    return Definitions.MACRO_PREFIX + name;
  }

  private void useObject(String name) {
    usesCatalog = true;
    objectNames.add(name);
  }

  private boolean isTablePosition(int index) {
    return scopes.element().isInFromClause
        && Stream.of("FROM", "JOIN", ",", "(").anyMatch(previous -> isAt(index - 1, previous));
  }

  private void addPrefix(int index, String prefix) {
    prefixes.computeIfAbsent(index, _ -> new ArrayList<>()).add(prefix);
  }

  private String renderSql() {
    StringBuilder sql = new StringBuilder();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      sql.append(token.separator());
      prefixes
          .getOrDefault(index, List.of())
          .reversed()
          .forEach(prefix -> sql.append(' ').append(prefix));
      // Clients expect the labels of columns in lower case, as PostgreSQL folds them.
      sql.append(
          Objects.requireNonNullElse(
              pieces[index], token.kind() == Kind.WORD ? getName(tokens, index) : token.text()));
      sql.append(suffixes.getOrDefault(index, ""));
    }
    return sql + (needsColumnOrder() ? " ORDER BY attnum" : "");
  }

  /** Some drivers list columns without ORDER BY, and rely on the order of PostgreSQL's index. */
  private boolean needsColumnOrder() {
    return objectNames.contains("pg_attribute")
        && tokens.stream().filter(token -> token.matches("pg_attribute")).count() == 1
        && tokens.stream()
            .skip(1)
            .noneMatch(
                token ->
                    Stream.of(
                            "(", "select", "distinct", "group", "order", "limit", "offset", "fetch")
                        .anyMatch(token::matches));
  }

  private boolean isAt(int index, String text) {
    return isAt(tokens, index, text);
  }

  private static boolean isAt(List<Token> tokens, int index, String text) {
    return index >= 0 && index < tokens.size() && tokens.get(index).matches(text);
  }

  /** Returns the identifier at {@code index} in lower case, or "" if there is none. */
  private static String getName(List<Token> tokens, int index) {
    return index >= 0 && index < tokens.size() && tokens.get(index).isIdentifier()
        ? Ascii.toLowerCase(tokens.get(index).getUnquotedText())
        : "";
  }
}
