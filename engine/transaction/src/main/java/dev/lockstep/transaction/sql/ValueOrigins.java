package dev.lockstep.transaction.sql;

import com.google.common.base.Ascii;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.ColumnTracer.Output;
import dev.lockstep.transaction.sql.DmlStatement.Merge;
import dev.lockstep.transaction.sql.DmlStatement.Update;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes the values that a statement computes, with arithmetic or a function, from those
 * that it copies from literals, parameters and columns.
 */
public final class ValueOrigins {
  private static final Set<String> OPERATORS = Set.of("+", "-", "*", "/", "%", "^", "**", "//");
  private static final Set<String> CLOCKS = Set.of("now", "current_timestamp", "localtimestamp");

  /** Keywords, and the functions that return an argument unchanged. */
  private static final Set<String> NON_OPERANDS =
      Set.of(
          ("select distinct all on values from where as case when then else and or not in is between"
                  + " exists exclude replace join using cast try_cast coalesce ifnull nullif if least"
                  + " greatest unnest array decimal numeric varchar")
              .split(" "));

  private static final Set<String> CONSTANT_WORDS = Set.of("null", "true", "false", "end");

  private final ColumnTracer tracer;
  private final List<Output> sourceColumns;

  private ValueOrigins(
      DmlStatement.Target target, @Nullable SqlFragment relations, SourceDescriber describer) {
    tracer = ColumnTracer.create(target.withClause(), describer);
    sourceColumns =
        relations == null ? List.of() : tracer.traceRelations(relations.tokens(), List.of());
  }

  /** {@code describeQuery} binds an untrusted query without running it. */
  public static ValueOrigins analyzeStatement(
      DmlStatement.Target target,
      DmlStatement statement,
      Function<String, List<ResultColumn>> describeQuery) {
    return new ValueOrigins(
        target,
        switch (statement) {
          case Update update -> update.from();
          case Merge merge -> merge.source();
          default -> null;
        },
        new SourceDescriber(describeQuery));
  }

  public boolean isComputed(SqlFragment value) {
    return tracer.isComputed(value.tokens(), sourceColumns);
  }

  /** Returns whether each of the columns {@code names} of an INSERT's query is computed. */
  public List<Boolean> classifyColumns(SqlFragment query, List<String> names) {
    return classifyOutputs(tracer.traceQuery(query.tokens(), List.of()), names);
  }

  /** Returns whether each of the columns {@code names} of a MERGE's source is computed. */
  public List<Boolean> classifySourceColumns(List<String> names) {
    return classifyOutputs(sourceColumns, names);
  }

  /** Matches by position where it is known, and otherwise by name. */
  private static List<Boolean> classifyOutputs(List<Output> outputs, List<String> names) {
    int firstStored = outputs.indexOf(ColumnTracer.STORED_COLUMNS);
    int leadingCount =
        firstStored >= 0 ? firstStored : outputs.size() == names.size() ? names.size() : 0;
    int trailingCount =
        firstStored < 0 ? 0 : outputs.size() - 1 - outputs.lastIndexOf(ColumnTracer.STORED_COLUMNS);
    return IntStream.range(0, names.size())
        .mapToObj(
            index -> {
              if (index < leadingCount) {
                return outputs.get(index).isComputed();
              }
              if (index >= names.size() - trailingCount) {
                return outputs.get(outputs.size() - names.size() + index).isComputed();
              }
              return ColumnTracer.isComputedName(Identifiers.normalize(names.get(index)), outputs);
            })
        .toList();
  }

  static boolean hasComputation(List<Token> tokens) {
    for (int index = 1; index < tokens.size(); index++) {
      Token previous = tokens.get(index - 1);
      Token token = tokens.get(index);
      boolean isCall = token.matches("(") && previous.isIdentifier() && !isOneOf(previous, CLOCKS);
      if ((isCall || isOneOf(token, OPERATORS)) && endsOperand(previous)) {
        return true;
      }
    }
    return tokens.stream().anyMatch(token -> isOneOf(token, CLOCKS));
  }

  /** A star counts; an alias and the name of a type do not. */
  static boolean isColumn(List<Token> tokens, int index) {
    Token token = tokens.get(index);
    boolean precedesString =
        index + 1 < tokens.size() && tokens.get(index + 1).kind() == Token.Kind.STRING;
    if (precedesString || isOneOf(token, NON_OPERANDS) || isOneOf(token, CONSTANT_WORDS)) {
      return false;
    }
    Token previous = index == 0 ? null : tokens.get(index - 1);
    return (token.isIdentifier() || token.matches("*"))
        && (previous == null
            || !(previous.matches("AS") || previous.matches("::") || endsOperand(previous)));
  }

  static boolean endsOperand(Token token) {
    return token.kind() == Token.Kind.SYMBOL
        ? token.getNestingChange() < 0
        : !isOneOf(token, NON_OPERANDS);
  }

  private static boolean isOneOf(Token token, Set<String> texts) {
    return texts.contains(Ascii.toLowerCase(token.text()));
  }
}
