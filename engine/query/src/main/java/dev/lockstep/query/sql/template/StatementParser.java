package dev.lockstep.query.sql.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.Rewrites;
import dev.lockstep.query.rewrite.defect.ImpliedJoinKeys;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.Literal;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Turns untrusted SQL into a {@link Template} and its literals. Statements that differ only in
 * literals are parsed and validated once. Thread-safe.
 */
public final class StatementParser {
  static final int MAX_STATEMENT_LENGTH = 16 << 20;
  private static final long MAX_CACHED_CHARACTERS = 8 << 20;
  private static final int MIN_TEMPLATE_WEIGHT = 1 << 10;
  private static final int RECENT_TEXT_COUNT = 16 << 10;

  /** A literal takes far more heap than the characters that the cache weighs. */
  private static final int MAX_CACHED_LITERAL_COUNT = 32;

  /**
   * A template, and the literals of one statement that fits it.
   *
   * @param shape the text without its literals
   * @param elementsByIndex for a literal that stands for several elements of an IN list, all of
   *     them
   */
  public record Parsed(
      String sql,
      String shape,
      Template template,
      List<String> literals,
      Map<Integer, List<String>> elementsByIndex) {}

  /** Keyed by the text without its literals, or by the whole text if they cannot be separated. */
  private final Cache<String, Template> templates = createCache();

  private final SharedLoads<String, Template> loads = new SharedLoads<>(templates);

  /** Keyed by the text without literals and table names. Empty if those cannot be separated. */
  private final Cache<String, Optional<Template>> sharedTemplates = createCache();

  private final SharedLoads<String, Optional<Template>> sharedLoads =
      new SharedLoads<>(sharedTemplates);

  /** The results of {@link #parseForPlanning} for texts that have repeated. */
  private final Cache<String, Parsed> repeatedStatements = createCache();

  /**
   * Keeps texts that never repeat, such as those with a time in them, out of that cache. Races are
   * harmless.
   */
  private final int[] recentTextHashes = new int[RECENT_TEXT_COUNT];

  private static <V> Cache<String, V> createCache() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(MAX_CACHED_CHARACTERS)
        .weigher((String key, V _) -> Math.max(MIN_TEMPLATE_WEIGHT, key.length()))
        .build();
  }

  /**
   * Like {@link #parse}, but statements that differ in their tables or comments also share the
   * template's body and slots. Its tables may have generated aliases, so it is for planning only:
   * DuckDB's error messages would show them.
   */
  public Parsed parseForPlanning(Supplier<Execution> execution, String sql) {
    Parsed parsed = repeatedStatements.getIfPresent(sql);
    if (parsed == null) {
      parsed = parseNewText(execution, sql);
      int index = Math.floorMod(sql.hashCode(), RECENT_TEXT_COUNT);
      if (recentTextHashes[index] == sql.hashCode()
          && parsed.literals().size() <= MAX_CACHED_LITERAL_COUNT
          && parsed.elementsByIndex().isEmpty()) {
        repeatedStatements.put(sql, parsed);
      }
      recentTextHashes[index] = sql.hashCode();
    }
    return parsed;
  }

  private Parsed parseNewText(Supplier<Execution> execution, String sql) {
    checkText(sql);
    List<Token> tokens = Lexer.tokenize(sql);
    List<Literal> literals = Literal.findAll(sql, tokens);
    InLists shortened = InLists.shortenAll(tokens, literals);
    TablePlaceholders names = new TablePlaceholders(shortened.getTokens());
    Optional<Parsed> shared =
        parseShared(execution, sql, names, shortened)
            .or(() -> parseShared(execution, sql, names, InLists.shortenNone(tokens, literals)));
    return shared.isPresent() ? shared.get() : parse(execution, sql);
  }

  private Optional<Parsed> parseShared(
      Supplier<Execution> execution, String sql, TablePlaceholders names, InLists lists) {
    String key = names.renameAll(lists, Literal::getMarker);
    Optional<Template> shared =
        Objects.requireNonNullElseGet(
            sharedTemplates.getIfPresent(key),
            () ->
                sharedLoads.loadValue(
                    key,
                    execution.get(),
                    () -> {
                      execution.get().setShape(createShape(sql));
                      String renamedSql = names.renameAll(lists, StatementParser::getText);
                      Optional<Template> compiled = compileShared(execution, renamedSql);
                      sharedTemplates.put(key, compiled);
                      return compiled;
                    }));
    return shared
        .filter(lists::fitsTemplate)
        .map(
            template ->
                new Parsed(
                    sql,
                    key,
                    names.restoreNames(template),
                    Lists.transform(lists.getLiterals(), StatementParser::getText),
                    lists.getElementsByIndex()));
  }

  private Optional<Template> compileShared(Supplier<Execution> execution, String renamedSql) {
    try {
      Parsed renamed = parse(execution, renamedSql);
      return TablePlaceholders.fitsTemplate(renamed)
          ? Optional.ofNullable(templates.getIfPresent(renamed.shape()))
          : Optional.empty();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return Optional.empty(); // The original text gives the error its names and position.
    }
  }

  private static String getText(Literal literal) {
    return literal.token().text();
  }

  /** Returns {@code sql} without its literals. */
  public static String createShape(String sql) {
    return createShape(sql, Literal.findAll(sql));
  }

  private static String createShape(String sql, List<Literal> literals) {
    return "\0" + Literal.replaceAll(sql, literals, Literal::getMarker);
  }

  /** Calls {@code execution} only for a statement of a new shape. */
  public Parsed parse(Supplier<Execution> execution, String sql) {
    checkText(sql);
    List<Literal> literals = Literal.findAll(sql);
    String key = createShape(sql, literals);

    Template template = templates.getIfPresent(key);
    if (template == null) {
      template = templates.getIfPresent(sql);
    }
    if (template == null) {
      Execution opened = execution.get();
      opened.setShape(key);
      template = loads.loadValue(key, opened, () -> compileTemplate(opened, sql, key, literals));
    }
    return new Parsed(
        sql, key, template, Lists.transform(literals, StatementParser::getText), Map.of());
  }

  private Template compileTemplate(
      Execution execution, String sql, String key, List<Literal> literals) {
    ObjectNode query = ShowStatements.parseQuery(execution, sql);
    Rewrites.ALL.forEach(rewrite -> rewrite.checkSyntax(sql, query));
    Slots slots = new Slots();
    Optional<ObjectNode> generalized =
        literals.isEmpty()
            ? Optional.of(query)
            : generalize(execution, query, sql, literals, slots);
    Template template =
        new TemplateCompiler(execution, generalized.isPresent() ? slots : new Slots())
            .compile(generalized.orElse(query));
    templates.put(generalized.isPresent() ? key : sql, template);
    return template;
  }

  public static void checkText(String sql) {
    if (sql.length() > MAX_STATEMENT_LENGTH) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the statement has %d characters; the limit is %d"
              .formatted(sql.length(), MAX_STATEMENT_LENGTH));
    }
    if (sql.indexOf('\0') >= 0) {
      throw Ast.createError(
          "the statement contains a NUL character at position " + sql.indexOf('\0'));
    }
  }

  /**
   * Parses the statement with a placeholder for each literal. Returns empty unless the two trees
   * differ in exactly those constants: in {@code FROM 'name'} or {@code #1}, a literal is syntax.
   * Also returns empty if a join key is implied only because two literals are equal.
   */
  private static Optional<ObjectNode> generalize(
      Execution execution, JsonNode query, String sql, List<Literal> literals, Slots slots) {
    Map<String, String> originals = new HashMap<>();
    String generalizedSql =
        Literal.replaceAll(
            sql,
            literals,
            literal -> {
              String placeholder = slots.addLiteral(literal.kind(), originals.size());
              originals.put(
                  CharMatcher.is('\'').trimFrom(placeholder), literal.token().getUnquotedText());
              return placeholder;
            });
    ObjectNode generalized;
    try {
      generalized = Ast.parse(execution, generalizedSql);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return Optional.empty();
    }
    ObjectNode restored = generalized.deepCopy();
    Set<String> unseen = new HashSet<>(originals.keySet());
    for (JsonNode node : Ast.listNodes(restored)) {
      if (node.path("literal") instanceof ObjectNode literal) {
        String text = Ast.getText(literal, "text");
        String sign = text.startsWith("-") ? "-" : "";
        String original = originals.get(text.substring(sign.length()));
        if (original != null) {
          unseen.remove(text.substring(sign.length()));
          literal.put("text", sign + original);
        }
      }
    }
    return Optional.of(generalized)
        .filter(_ -> unseen.isEmpty() && Ast.listScalars(restored).equals(Ast.listScalars(query)))
        .filter(tree -> ImpliedJoinKeys.countKeys(tree) == ImpliedJoinKeys.countKeys(query));
  }
}
