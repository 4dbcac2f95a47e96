package dev.lockstep.postgres.catalog;

import com.google.common.base.Ascii;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.lexer.Token.Kind;
import dev.lockstep.sql.postgres.cast.OidAliases;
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
  private static final Map<String, String> ENGINE_TYPES =
      Map.of("name", "VARCHAR", "char", "VARCHAR", "regproc", "VARCHAR", "regrole", "VARCHAR");
  private static final Set<String> KEYWORDS_AFTER_FROM =
      Set.of(
          "select", "where", "group", "order", "having", "limit", "union", "except", "intersect");

  /** An open bracket, or the statement itself. */
  private static final class Scope {
    final String functionName;

    boolean isInFromClause;

    Scope(String functionName) {
      this.functionName = functionName;
    }
  }

  private final List<Token> tokens;

  /** The output for each token that is replaced. */
  private final @Nullable String[] pieces;

  private final Deque<Scope> scopes = new ArrayDeque<>(List.of(new Scope("")));
  private final Set<String> objectNames = new HashSet<>();
  private final Map<Integer, String> oidParameterTypes = new HashMap<>();
  private int sideEffectCount;
  private boolean usesCatalog;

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
    if (token.getNestingChange() > 0) {
      openScope(index);
    } else if (token.getNestingChange() < 0 && scopes.size() > 1) {
      Optional<String> type = findReturnedAlias(scopes.pop().functionName);
      if (type.isPresent()) {
        useAlias(type.get());
        pieces[index] = ")::" + type.get();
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
    String name = getName(tokens, index - 1);
    boolean isCall =
        !name.isEmpty()
            && (tokens.get(index).separator().isEmpty()
                || isAt(index - 1, "CAST")
                || findReturnedAlias(name).isPresent());
    Scope scope = new Scope(isCall ? name : "");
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
      // A view also implements a table function without arguments.
      if (isAt(index + 1, "(") && isAt(index + 2, ")")) {
        Arrays.fill(pieces, index + 1, index + 3, "");
      }
    } else if (isKeyword && name.equals("from")) {
      scope.isInFromClause =
          !isAt(index - 1, "DISTINCT")
              && !Set.of("trim", "extract", "substring").contains(scope.functionName);
    } else if (isKeyword && KEYWORDS_AFTER_FROM.contains(name)) {
      scope.isInFromClause = false;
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
    if (OidAliases.TYPES.containsKey(name)) {
      useAlias(name);
    } else {
      // Without quotes, char is character(1) and not the type of catalog columns. SQLAlchemy
      // casts parameters to it, and compares them with those columns.
      pieces[index] =
          tokens.get(index).matches("char")
                  && (index < 2 || tokens.get(index - 2).kind() != Kind.PARAMETER)
              ? name
              : ENGINE_TYPES.get(name);
    }
  }

  /** Returns the type of a function such as {@code to_regclass}, whose macro returns the OID. */
  private static Optional<String> findReturnedAlias(String functionName) {
    return functionName.startsWith("to_")
        ? Optional.of(functionName.substring("to_".length())).filter(OidAliases.TYPES::containsKey)
        : Optional.empty();
  }

  private void useAlias(String type) {
    useObject(Definitions.MACRO_PREFIX + "require_" + type);
    useObject(Definitions.MACRO_PREFIX + "from_" + type);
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

  private String renderSql() {
    StringBuilder sql = new StringBuilder();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      sql.append(token.separator());
      // Clients expect the labels of columns in lower case, as PostgreSQL folds them.
      sql.append(
          Objects.requireNonNullElse(
              pieces[index], token.kind() == Kind.WORD ? getName(tokens, index) : token.text()));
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
