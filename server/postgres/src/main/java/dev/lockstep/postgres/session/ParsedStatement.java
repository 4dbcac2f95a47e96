package dev.lockstep.postgres.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hasher;
import com.google.common.primitives.Ints;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.command.CommandParser;
import dev.lockstep.postgres.dialect.Constants;
import dev.lockstep.postgres.type.BinaryCodec;
import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.type.ScalarType;
import dev.lockstep.postgres.type.TextDecoder;
import dev.lockstep.postgres.type.TextEncoder;
import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.server.query.SelectorComments;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.lexer.TokenizedStatement;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.TimeZones;
import dev.lockstep.transaction.sql.SqlStatements;
import dev.lockstep.transaction.sql.StatementKind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A prepared statement, and the types that the client has been told about it. Not thread-safe. */
final class ParsedStatement {
  private static final int UNSPECIFIED_OID = 0;
  private static final int UNKNOWN_OID = 705;
  private static final int MAX_PARAMETER_COUNT = 65_535;
  private static final int MAX_RETAINED_TOKEN_COUNT = 1_000;

  private final String sql;
  private final VersionSelector selector;
  private final int[] declaredOids;
  private final int[] parameterOids;
  private Command command;
  private @Nullable RowShape describedShape;

  /**
   * Those of a short query, until {@link #releaseTokens}. They take 20 times the heap of its text.
   */
  private @Nullable List<Token> retainedTokens;

  /** Parses {@code source}. {@code declaredOids} may omit parameters at the end. */
  ParsedStatement(TokenizedStatement source, int[] declaredOids) {
    this(source, declaredOids, SelectorComments.parseComments(source.comments()));
  }

  ParsedStatement(String text, int[] declaredOids) {
    this(tokenizeStatement(text), declaredOids);
  }

  private ParsedStatement(TokenizedStatement source, int[] declaredOids, VersionSelector selector) {
    sql = source.sql();
    this.selector = selector;
    List<Token> tokens = source.tokens();
    int parameterCount =
        tokens.stream().mapToInt(ParsedStatement::getParameterNumber).max().orElse(0);
    parameterOids = Arrays.copyOf(declaredOids, Math.max(parameterCount, declaredOids.length));
    this.declaredOids = parameterOids.clone();
    command = parseCommand(tokens);
    retainedTokens =
        command instanceof Command.Query && tokens.size() <= MAX_RETAINED_TOKEN_COUNT
            ? tokens
            : null;
  }

  private static TokenizedStatement tokenizeStatement(String text) {
    List<TokenizedStatement> statements = TokenizedStatement.splitScript(text);
    if (statements.size() > 1) {
      throw SqlState.SYNTAX_ERROR.createError(
          "cannot insert multiple commands into a prepared statement");
    }
    return statements.getFirst();
  }

  @Nullable List<Token> getRetainedTokens() {
    return retainedTokens;
  }

  void releaseTokens() {
    retainedTokens = null;
  }

  private Command parseCommand(List<Token> tokens) {
    Command plain = CommandParser.parse(sql, tokens);
    return parameterOids.length == 0 || plain instanceof Command.Query
        ? plain
        : parseWithCasts(tokens).orElse(plain);
  }

  /** Parses a {@code query} within this statement, with its parameters and version selector. */
  ParsedStatement parseNestedQuery(String query) {
    if (SqlStatements.classify(query) != StatementKind.QUERY) {
      throw SqlState.SYNTAX_ERROR.createError(
          "expected a query: %s", Ascii.truncate(query, 40, "..."));
    }
    return new ParsedStatement(tokenizeStatement(query), parameterOids, selector);
  }

  /** Parses {@code text}, which has the parameters of this statement {@code count} times. */
  ParsedStatement parseRepetition(String text, int count) {
    return new ParsedStatement(
        tokenizeStatement(text),
        Ints.concat(Collections.nCopies(count, parameterOids).toArray(int[][]::new)),
        selector);
  }

  /** Returns n for the token {@code $n}, and 0 for any other token. */
  static int getParameterNumber(Token token) {
    if (token.kind() != Token.Kind.PARAMETER || token.text().equals("?")) {
      return 0;
    }
    Integer number = token.text().startsWith("$") ? Ints.tryParse(token.text().substring(1)) : null;
    if (number == null || number < 1 || number > MAX_PARAMETER_COUNT) {
      throw SqlState.SYNTAX_ERROR.createError(
          "parameter %s is not one of $1 to $%d", token.text(), MAX_PARAMETER_COUNT);
    }
    return number;
  }

  /**
   * Returns empty if no parameter needs a cast. The casts are part of a write's fingerprint in the
   * outcomes of earlier releases.
   */
  private Optional<Command> parseWithCasts(List<Token> tokens) {
    StringBuilder typedSql = new StringBuilder();
    int copiedLength = 0;
    for (Token token : tokens) {
      int number = getParameterNumber(token);
      PostgresType type =
          number == 0 ? null : PostgresType.findByOid(parameterOids[number - 1]).orElse(null);
      if (type != null && TextDecoder.needsCast(type)) {
        typedSql
            .append(sql, copiedLength, token.offset())
            .append(" CAST(")
            .append(token.text())
            .append(" AS ")
            .append(type.getEngineName())
            .append(')');
        copiedLength = token.offset() + token.text().length();
      }
    }
    if (copiedLength == 0) {
      return Optional.empty();
    }
    String text = typedSql.append(sql, copiedLength, sql.length()).toString();
    return Optional.of(CommandParser.parse(text, Lexer.tokenize(text)));
  }

  /** Returns the selector of the comments, or {@code Latest} if they have none. */
  VersionSelector getSelector() {
    return selector;
  }

  String getSql() {
    return sql;
  }

  /** Returns the constants that substitute for the parameters in a translation. */
  List<Expression> bindParameters(List<Parameter> values) {
    return IntStream.range(0, values.size())
        .mapToObj(
            index ->
                markDeclaredText(
                    index,
                    Constants.createParameter(values.get(index).value(), getParameterType(index))))
        .toList();
  }

  private Expression markDeclaredText(int index, Expression value) {
    return value.getType().equals(SqlType.UNKNOWN) && !isUntyped(parameterOids[index])
        ? value.withType(SqlType.DECLARED_TEXT)
        : value;
  }

  /**
   * Hashes what the client has sent. An inferred type is left out, since it depends on the schema,
   * and on whether a driver has described the statement.
   */
  void hashContent(List<Parameter> parameters, Hasher hasher) {
    hasher.putInt(sql.length()).putUnencodedChars(sql);
    for (int index = 0; index < parameters.size(); index++) {
      String text = formatParameter(index, parameters.get(index));
      hasher.putInt(text.length()).putUnencodedChars(text);
    }
  }

  private String formatParameter(int index, Parameter parameter) {
    Object value = parameter.value();
    if (value == null) {
      return "null";
    }
    if (hasDeclaredType(index)) {
      return declaredOids[index] + ":" + SqlLiterals.render(Parameter.replaceLongNumbers(value));
    }
    return "text:"
        + Objects.requireNonNullElseGet(
            parameter.untypedText(),
            () -> new String(TextEncoder.encode(getWireType(index), value, ZoneOffset.UTC), UTF_8));
  }

  /** Returns whether an inferred type has made a parameter's text depend on the session's zone. */
  boolean needsSessionZone(List<Parameter> parameters) {
    return IntStream.range(0, parameters.size())
        .anyMatch(
            index -> {
              String text = parameters.get(index).untypedText();
              return text != null && TimeZones.needsSessionZone(text, getParameterType(index));
            });
  }

  private boolean hasDeclaredType(int index) {
    return PostgresType.findByOid(declaredOids[index])
        .filter(type -> !Constants.getParameterType(type).equals(SqlType.UNKNOWN))
        .isPresent();
  }

  PostgresType getWireType(int index) {
    return PostgresType.findByOid(parameterOids[index]).orElse(PostgresType.TEXT);
  }

  /** Returns the parameters for a translation that only describes the statement. */
  List<Expression> listUnboundParameters() {
    return IntStream.range(0, parameterOids.length)
        .mapToObj(
            index ->
                markDeclaredText(
                    index, Expression.ofUnboundParameter(index + 1, getParameterType(index))))
        .toList();
  }

  /** Like {@link #listUnboundParameters}, with a constant for each number and JSON value. */
  List<Expression> listSampleParameters(Map<Integer, SqlType> inferredTypes) {
    List<Expression> parameters = new ArrayList<>(listUnboundParameters());
    for (int index = 0; index < parameters.size(); index++) {
      SqlType type = inferredTypes.getOrDefault(index + 1, getParameterType(index));
      parameters.set(index, Constants.findSample(type).orElse(parameters.get(index)));
    }
    return parameters;
  }

  private SqlType getParameterType(int index) {
    return Constants.getParameterType(getWireType(index));
  }

  Command getCommand() {
    return command;
  }

  boolean hasUntypedParameter() {
    return IntStream.of(parameterOids).anyMatch(ParsedStatement::isUntyped);
  }

  boolean isUntypedParameter(int index) {
    return isUntyped(parameterOids[index]);
  }

  private static boolean isUntyped(int oid) {
    return oid == UNSPECIFIED_OID || oid == UNKNOWN_OID;
  }

  int getParameterCount() {
    return parameterOids.length;
  }

  int getParameterOid(int index) {
    return parameterOids[index];
  }

  /** Gives each parameter without a declared type its inferred one, or text. */
  void resolveParameterTypes(List<String> inferredTypes) {
    for (int index = 0; index < parameterOids.length; index++) {
      if (isUntyped(parameterOids[index])) {
        parameterOids[index] =
            (index < inferredTypes.size()
                    ? PostgresType.fromEngineName(inferredTypes.get(index))
                    : PostgresType.TEXT)
                .getOid();
      }
    }
    if (!(command instanceof Command.Query)) {
      command = parseCommand(Lexer.tokenize(sql));
    }
  }

  Parameter decodeParameter(int index, byte[] bytes, boolean isBinary, ZoneId zone) {
    Parameter parameter = decodeValue(index, bytes, isBinary, zone);
    if (getWireType(index).scalar() == ScalarType.BPCHAR && hasPadding(parameter.value())) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "parameter $%d has the type character and trailing spaces, which is not supported; send it as text",
          index + 1);
    }
    return parameter;
  }

  private static boolean hasPadding(@Nullable Object value) {
    return value instanceof List<?> elements
        ? elements.stream().anyMatch(ParsedStatement::hasPadding)
        : value instanceof String text && text.endsWith(" ");
  }

  private Parameter decodeValue(int index, byte[] bytes, boolean isBinary, ZoneId zone) {
    if (!isBinary) {
      String text = Message.decodeText(bytes, 0, bytes.length);
      return new Parameter(
          TextDecoder.decode(getWireType(index), text, zone), hasDeclaredType(index) ? null : text);
    }
    PostgresType type =
        PostgresType.findByOid(parameterOids[index])
            .orElseThrow(
                () ->
                    SqlState.FEATURE_NOT_SUPPORTED.createError(
                        "parameter $%d has type OID %d, which needs the text format",
                        index + 1, parameterOids[index]));
    return new Parameter(BinaryCodec.decode(type, bytes), null);
  }

  /** Returns the result types that the client last received, or null if it has received none. */
  @Nullable RowShape getDescribedShape() {
    return describedShape;
  }

  void setDescribedShape(RowShape shape) {
    describedShape = shape;
  }
}
