package dev.lockstep.sql.postgres;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.cast.RowValues;
import dev.lockstep.sql.postgres.parser.Cursor;
import dev.lockstep.sql.postgres.parser.DdlParser;
import dev.lockstep.sql.postgres.parser.DmlParser;
import dev.lockstep.sql.postgres.parser.QueryParser;
import dev.lockstep.sql.postgres.parser.Tokens;
import dev.lockstep.sql.postgres.scope.ColumnUsage;
import dev.lockstep.sql.postgres.scope.Query;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Translates statements as it reads their tokens. Thread-safe.
 *
 * <p>It asks DuckDB only for the result type of an operation on given operand types, and caches the
 * answer. So a statement with known operations needs no call, whatever its literals and tables.
 */
public final class Translator {
  private static final long MAX_CACHED_CHARACTERS = 2 << 20;
  private static final int MAX_PASS_COUNT = 12;

  private final Cache<String, SqlType> probedTypes =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((String key, SqlType _) -> key.length())
          .build();

  /**
   * Translates one query, DML or DDL statement.
   *
   * @param parameters what substitutes for $1, $2 and so on: constants, or unbound parameters
   */
  public Translation translate(
      List<Token> tokens, List<Expression> parameters, Environment environment) {
    return runPasses(Tokens.applyLexicalRules(tokens), parameters, List.of(), environment, null);
  }

  /**
   * Translates a query for all values that have the types of those in {@code shape}, except where
   * the translation depends on a value. It throws if the type of an output is unknown.
   *
   * @param knownFixedIndexes the values on which an earlier translation has depended
   */
  public PreparedTranslation prepareQuery(
      List<Token> tokens,
      QueryShape shape,
      Set<Integer> knownFixedIndexes,
      Environment environment) {
    Set<Integer> fixedIndexes = new HashSet<>(knownFixedIndexes);
    while (true) {
      Slots slots = new Slots();
      List<Expression> operands = new ArrayList<>(shape.values());
      for (int index = 0; index < operands.size(); index++) {
        if (!fixedIndexes.contains(index) && Slots.fitsSlot(operands.get(index))) {
          operands.set(index, slots.addParameter(index, operands.get(index)));
        }
      }
      Translation template =
          runPasses(
                  Tokens.applyLexicalRules(shape.insertPlaceholders(tokens, operands)),
                  operands.subList(0, shape.parameterCount()),
                  operands.subList(shape.parameterCount(), operands.size()),
                  environment,
                  null)
              .resolveOutputs();
      if (!fixedIndexes.addAll(slots.getReadIndexes())) {
        return new PreparedTranslation(template, slots.getDefinitions(), fixedIndexes);
      }
    }
  }

  /**
   * Returns {@code prepared} for {@code parameters}, which must have its {@link
   * PreparedTranslation#createKey key}, or empty if these values need a translation of their own.
   */
  public Optional<Translation> bindParameters(
      PreparedTranslation prepared, List<Expression> parameters, Environment environment) {
    return prepared.bindParameters(
        new Context(
            environment,
            probedTypes,
            List.of(),
            new NumericUsage(),
            new ParameterUsage(List.of(), List.of()),
            new ColumnUsage(),
            Map.of(),
            new TextBudget(environment, 0),
            null),
        parameters);
  }

  private Translation runPasses(
      List<Token> tokens,
      List<Expression> parameters,
      List<Expression> literals,
      Environment environment,
      @Nullable ViewDraft viewDraft) {
    Supplier<Optional<String>> viewTemplate =
        () ->
            ViewDraft.createTemplate(
                    environment.getTimeZone(),
                    draft -> {
                      var _ = runPasses(tokens, parameters, literals, environment, draft);
                    })
                .map(environment::encodeViewTemplate);
    Map<Integer, Set<String>> qualifiedNames = new HashMap<>();
    long sourceLength =
        (tokens.isEmpty() ? 0 : tokens.getLast().getEndOffset())
            + parameters.stream().mapToLong(value -> value.getBareSql().length()).sum();
    ParameterUsage parameterUsage = new ParameterUsage(parameters, literals);
    ColumnUsage columnUsage = new ColumnUsage();
    Function<NumericUsage, Translation> pass =
        usage ->
            readStatement(
                new Cursor(tokens),
                new Context(
                    environment,
                    probedTypes,
                    parameters,
                    usage,
                    parameterUsage,
                    columnUsage,
                    qualifiedNames,
                    new TextBudget(environment, sourceLength),
                    viewDraft),
                viewTemplate);
    NumericUsage numericUsage = new NumericUsage();
    Translation translation = pass.apply(numericUsage);
    boolean hasChange =
        parameterUsage.needsSecondPass()
            || !qualifiedNames.values().stream().allMatch(Set::isEmpty);
    for (int passCount = 1; ; passCount++) {
      if (columnUsage.applyFindings() || hasChange) {
        // A later clause has changed the text of the earlier ones, and so of the group keys.
        numericUsage = new NumericUsage();
      } else if (!numericUsage.applyFindings()) {
        return translation;
      }
      if (passCount == MAX_PASS_COUNT) {
        throw new DialectException(
            "54001", "the statement nests too many aliased joins or grouped quotients");
      }
      hasChange = false;
      translation = pass.apply(numericUsage);
    }
  }

  private static Translation readStatement(
      Cursor cursor, Context context, Supplier<Optional<String>> viewTemplate) {
    QueryParser queries = new QueryParser(cursor, context);
    Scope scope = new Scope(null);
    StringBuilder output = new StringBuilder();
    if (cursor.isAt("explain")) {
      while (!cursor.isAtEnd() && !queries.isAtQuery() && !cursor.isAtAny(DmlParser.KEYWORDS)) {
        output.append(cursor.copyItem());
      }
      output.append(' ');
    }
    output.append(queries.readCommonTables(scope));
    List<Expression> outputs = List.of();
    if (cursor.isAtAny(DmlParser.KEYWORDS)) {
      output.append(new DmlParser(cursor, context, scope).readStatement());
    } else if (cursor.isAtAny(Set.of("create", "alter", "drop", "truncate", "publish", "revert"))) {
      output.append(new DdlParser(cursor, context, viewTemplate).readStatement());
    } else {
      Query query = queries.readQuery(scope);
      output.append(query.render());
      outputs =
          query.outputs().get().contains(Scope.OPAQUE_COLUMNS) ? List.of() : query.listColumns();
      // A star or a bare VALUES list has no select item that could have been checked.
      if (context.getColumnUsage().hasRowColumns()) {
        outputs.forEach(column -> RowValues.checkColumn(context, column));
      }
    }
    if (!cursor.isAtEnd()) {
      throw cursor.createSyntaxError();
    }
    return new Translation(
        output.toString().strip(),
        context.getParameterTypes(),
        outputs,
        context.getSessionInputs());
  }
}
