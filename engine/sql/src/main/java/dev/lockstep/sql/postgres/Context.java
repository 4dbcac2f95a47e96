package dev.lockstep.sql.postgres;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.primitives.Ints;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.postgres.cast.Casts;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.Numbers;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.cast.OpaqueValues;
import dev.lockstep.sql.postgres.function.JsonRules;
import dev.lockstep.sql.postgres.function.Templates;
import dev.lockstep.sql.postgres.operator.FloatArithmetic;
import dev.lockstep.sql.postgres.operator.Operators;
import dev.lockstep.sql.postgres.operator.VolatileOperands;
import dev.lockstep.sql.postgres.scope.ColumnUsage;
import dev.lockstep.sql.postgres.scope.Relation;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one translation, and the operations from which rules build expressions. */
public final class Context {
  /** The first operand of a recursive table is read twice, so nesting doubles the work. */
  private static final int MAX_RECURSIVE_TABLE_COUNT = 1_000;

  private final Environment environment;
  private final Cache<String, SqlType> probedTypes;
  private final List<Expression> parameters;
  private final Map<Integer, SqlType> parameterTypes = new HashMap<>();
  private final FloatArithmetic floatArithmetic = new FloatArithmetic();
  private List<String> defaultQualifier = List.of();
  private final NumericUsage numericUsage;
  private final ParameterUsage parameterUsage;
  private final ColumnUsage columnUsage;
  private final Map<Integer, Set<String>> qualifiedNames;
  private final TextBudget textBudget;
  private final Set<SessionInput> sessionInputs = EnumSet.noneOf(SessionInput.class);
  private final @Nullable ViewDraft viewDraft;
  private @Nullable ViewExpander viewExpander;
  private int recursiveTableCount;
  private boolean isInView;
  private boolean isInNewTable;

  Context(
      Environment environment,
      Cache<String, SqlType> probedTypes,
      List<Expression> parameters,
      NumericUsage numericUsage,
      ParameterUsage parameterUsage,
      ColumnUsage columnUsage,
      Map<Integer, Set<String>> qualifiedNames,
      TextBudget textBudget,
      @Nullable ViewDraft viewDraft) {
    this.viewDraft = viewDraft;
    this.qualifiedNames = qualifiedNames;
    this.textBudget = textBudget;
    this.numericUsage = numericUsage;
    this.parameterUsage = parameterUsage;
    this.columnUsage = columnUsage;
    this.parameters = parameters;
    this.environment = environment;
    this.probedTypes = probedTypes;
  }

  public ZoneId getTimeZone() {
    sessionInputs.add(SessionInput.TIME_ZONE);
    if (viewDraft != null) {
      return viewDraft.getZone();
    }
    // The stored SQL of a view serves HTTP, whose zone is UTC.
    return isInView ? ViewTemplate.STORED_ZONE : environment.getTimeZone();
  }

  /** Returns {@code statement_timestamp()}. The engine's {@code now()} is the transaction's. */
  public Expression getStatementTime() {
    if (isInView) {
      throw DialectException.createUnsupported("statement_timestamp in a view", "use now()");
    }
    // get_current_timestamp() tells the engine that a retry computes another value.
    return Expression.of(
        environment
            .findStatementTime()
            .map(time -> "coalesce(" + SqlLiterals.render(time) + ", get_current_timestamp())")
            .orElse("now()"),
        SqlType.TIMESTAMPTZ);
  }

  private List<String> getSearchPath() {
    sessionInputs.add(SessionInput.SEARCH_PATH);
    return environment.getSearchPath();
  }

  Set<SessionInput> getSessionInputs() {
    return Set.copyOf(sessionInputs);
  }

  /** Returns whether the session's zone is UTC, in which DuckDB evaluates every TIMESTAMPTZ. */
  public boolean isUtc() {
    return getTimeZone().normalized().equals(ZoneOffset.UTC);
  }

  /**
   * Substitutes {@code operands} for {@code %s} or {@code %1$s} in a DuckDB expression, which must
   * be valid as an operand. DuckDB infers the type, once for each template and operand types.
   */
  public Expression format(String template, Expression... operands) {
    // Binding evaluates every operand, also one in a branch that is not taken.
    boolean needsBinding =
        Stream.of(operands).anyMatch(operand -> Templates.isVolatile(operand.getSql()))
            && Stream.of(operands).noneMatch(operand -> operand.getSql().startsWith("error("));
    return Expression.of(
        needsBinding
            ? Templates.expandTemplate(SqlType.OPAQUE, template, operands).getSql()
            : template.formatted((Object[]) operands),
        () -> {
          TypeProbe probe = new TypeProbe(/* dependsOnValues= */ false);
          return inferType(
              probe, template.formatted(Stream.of(operands).map(probe::addOperand).toArray()));
        });
  }

  /**
   * Like {@link #format(String, Expression...)}, for a template that is known to have {@code type}.
   */
  public Expression format(SqlType type, String template, Expression... operands) {
    return format(template, operands).withType(type);
  }

  /**
   * Returns PostgreSQL's {@code CAST(value AS type)}, which is {@code value} if it has the type.
   */
  public Expression cast(Expression value, SqlType type) {
    parameterUsage.recordType(value, type);
    return value.isConstant() || value.getType().equals(type)
        ? Casts.castValue(this, value, type)
        : VolatileOperands.applyRule(
            this, List.of(value), operands -> Casts.castValue(this, operands.getFirst(), type));
  }

  /** Returns PostgreSQL's cast to a numeric without a precision. */
  public Expression castToNumeric(Expression value) {
    parameterUsage.recordType(value, SqlType.UNSCALED_NUMERIC);
    return Numbers.castToNumeric(this, value);
  }

  /** Returns the translation of PostgreSQL's binary {@code operator}. */
  public Expression applyOperator(String operator, Expression left, Expression right) {
    return VolatileOperands.applyRule(
        this,
        List.of(left, right),
        operands -> Operators.applyBinary(this, operator, operands.getFirst(), operands.getLast()));
  }

  /** Returns the translation of a call of PostgreSQL's function {@code name}. */
  public Expression callFunction(String name, Expression... arguments) {
    return Calls.translateCall(new Call(this, name, List.of(arguments), Call.Clauses.NONE));
  }

  /** Converts {@code values} to their common type, as for the branches of a CASE. */
  public List<Expression> unifyTypes(List<Expression> values) {
    OpaqueValues.checkTimeZone(this, values);
    List<Expression> resolved = Coercions.resolveNumerics(this, values);
    SqlType type = Coercions.findCommonType(resolved);
    return resolved.stream().map(value -> Coercions.coerceValue(this, value, type)).toList();
  }

  /**
   * Converts {@code values} to their common type, and applies {@code selector}, which returns one
   * of them for each row, as CASE does. A numeric keeps its scale.
   */
  public Expression selectValue(
      List<Expression> values, Function<List<Expression>, Expression> selector) {
    return Numerics.selectValue(this, values, selector);
  }

  /** Returns the fields of a struct type. */
  public List<Column> describeFields(SqlType type) {
    return environment.describeQuery("SELECT unnest(CAST(NULL AS " + type.engineName() + "))");
  }

  /** Returns the fields of {@code value} if it is an interval constant. */
  public Optional<IntervalValue> findInterval(Expression value) {
    return value
        .findConstant()
        .filter(_ -> value.getKind() == SqlType.Kind.INTERVAL)
        .map(environment::parseInterval);
  }

  /** Gives {@code type} to a literal or a parameter of unknown type. Other values are unchanged. */
  public Expression resolveUnknown(Expression value, SqlType type) {
    return value.getKind() == SqlType.Kind.UNKNOWN ? cast(value, type) : value;
  }

  /** Converts a TIMESTAMPTZ to the TIMESTAMP of the same instant in {@code zone}. */
  public Expression toLocal(Expression instant, ZoneId zone) {
    if (!zone.getRules().isFixedOffset()) {
      return format(
          SqlType.TIMESTAMP,
          "timezone(%s, %s)",
          Expression.ofString(TimeZones.getName(zone)),
          instant);
    }
    return addOffset(format(SqlType.TIMESTAMP, "CAST(%s AS TIMESTAMP)", instant), zone, 1);
  }

  /** Converts a TIMESTAMP in {@code zone} to a TIMESTAMPTZ. */
  public Expression toInstant(Expression local, ZoneId zone) {
    if (!zone.getRules().isFixedOffset()) {
      return format(
          SqlType.TIMESTAMPTZ,
          "timezone(%s, %s)",
          Expression.ofString(TimeZones.getName(zone)),
          local);
    }
    return format(SqlType.TIMESTAMPTZ, "CAST(%s AS TIMESTAMPTZ)", addOffset(local, zone, -1));
  }

  private Expression addOffset(Expression timestamp, ZoneId zone, int sign) {
    int seconds = sign * zone.getRules().getOffset(Instant.EPOCH).getTotalSeconds();
    return seconds == 0
        ? timestamp
        : format(
            SqlType.TIMESTAMP, "(%s + to_seconds(%s))", timestamp, Expression.ofInteger(seconds));
  }

  /** Returns an expression that fails the statement when a row evaluates it. */
  public Expression raiseError(String sqlState, String message) {
    return format(SqlType.UNKNOWN, "error(%s)", Expression.ofString(sqlState + ": " + message));
  }

  public Expression parseLiteral(String text, SqlType type) {
    if (TimeZones.needsSessionZone(text, type)) {
      sessionInputs.add(SessionInput.TIME_ZONE);
    }
    if (type.isDecimal()) {
      return cast(castToNumeric(Expression.ofString(text)), type);
    }
    if (type.equals(SqlType.JSONB)) {
      return JsonRules.normalizeDocument(environment.parseLiteral(text, type));
    }
    if (type.holdsNumericKeys()) {
      return cast(environment.parseLiteral(text, SqlType.STORED_NUMERIC.toArrayType()), type);
    }
    return type.kind() == SqlType.Kind.TEXT
        ? Casts.renderConstantCast(Expression.ofString(text), type)
        : environment.parseLiteral(text, type);
  }

  public Expression getParameter(String token) {
    Optional<Expression> literal = parameterUsage.findLiteralSlot(token);
    if (literal.isPresent()) {
      return literal.get();
    }
    Integer number = Ints.tryParse(token.substring(1));
    if (number == null || number < 1 || number > parameters.size()) {
      throw new DialectException("42P02", "there is no parameter " + token);
    }
    Expression value = Numbers.expandLongNumbers(this, parameters.get(number - 1));
    return value.getType().equals(SqlType.JSONB) && !value.isNull()
        ? JsonRules.normalizeDocument(value)
        : parameterUsage
            .findFixedType(value)
            .map(type -> Coercions.resolveUnknown(this, value, type))
            .orElse(value);
  }

  /** Also true for a parameter that is declared as text. */
  public boolean isUntypedParameter(Expression value) {
    return value.getKind() == SqlType.Kind.UNKNOWN && parameters.contains(value);
  }

  /** Records the first type that the context of an unbound parameter gives it. */
  public void recordParameterType(Expression value, SqlType type) {
    if (value.getSql().startsWith("$")) {
      parameterTypes.putIfAbsent(Integer.parseInt(value.getSql().substring(1)), type);
    }
  }

  Map<Integer, SqlType> getParameterTypes() {
    return parameterTypes;
  }

  /** Makes later table names qualified, because readers of a view have other search paths. */
  public void startView(List<String> name) {
    isInView = true;
    defaultQualifier = name.subList(0, name.size() - 1);
  }

  /** Qualifies the name of an existing relation, unless the engine resolves it alike. */
  public List<String> resolveName(List<String> name) {
    return name.size() > 1 || (getSearchPath().size() < 2 && !isInView) ? name : qualifyName(name);
  }

  /**
   * Qualifies a bare {@code name} with the first dataset of the search path that has it, if any.
   */
  public List<String> qualifyName(List<String> name) {
    return getSearchPath().stream()
        .map(dataset -> List.of(dataset, name.getFirst()))
        .filter(path -> environment.findStoredName(path).isPresent())
        .findFirst()
        .orElse(name);
  }

  /** Qualifies the name of a new relation with the first dataset of the search path that exists. */
  public List<String> resolveNewName(List<String> name) {
    return name.size() > 1
        ? name
        : findCurrentDataset().map(dataset -> List.of(dataset, name.getFirst())).orElse(name);
  }

  /** Returns the first existing dataset of a search path that has several. */
  public Optional<String> findCurrentDataset() {
    List<String> path = getSearchPath();
    return path.stream()
        .filter(dataset -> path.size() > 1 && findStoredDatasetName(dataset).isPresent())
        .findFirst();
  }

  public Optional<ViewDraft> findViewDraft() {
    return Optional.ofNullable(viewDraft);
  }

  public ViewExpander getViewExpander() {
    if (viewExpander == null) {
      viewExpander = new ViewExpander(this, environment, viewDraft);
    }
    return viewExpander;
  }

  /** Qualifies a bare {@code name} in a view with the dataset of that view. */
  public List<String> addViewDataset(List<String> name) {
    return name.size() > 1
        ? name
        : Stream.concat(defaultQualifier.stream(), name.stream()).toList();
  }

  public Relation createRelation(List<String> name) {
    List<String> path = addViewDataset(name);
    return new Relation(
        name.getLast(),
        () -> {
          List<Expression> columns = convertColumns(environment.describeRelation(path));
          return IntStream.range(0, columns.size())
              .mapToObj(index -> markDeclaredModifier(path, index, columns.get(index)))
              .toList();
        });
  }

  private Expression markDeclaredModifier(List<String> relation, int index, Expression column) {
    boolean isStored = isInNewTable || isInView;
    if ((isStored || columnUsage.tracksMaxLengths()) && column.getKind() == SqlType.Kind.TEXT) {
      return column.withMaxLength(environment.getMaxLength(relation, index));
    }
    if (!isStored) {
      return column.withDeclaredPrecision();
    }
    // The engine gives the maximum precision to sums and products, and a view does not record
    // which of its columns are computed.
    return environment.isTable(relation) && column.getType().getPrecision() < SqlType.MAX_PRECISION
        ? column.withDeclaredPrecision()
        : column;
  }

  public Optional<String> findStoredName(List<String> relation) {
    return relation.size() > 1
        ? environment.findStoredName(relation)
        : getSearchPath().stream()
            .findFirst()
            .flatMap(dataset -> environment.findStoredName(List.of(dataset, relation.getFirst())));
  }

  public boolean hasPrimaryKey(List<String> relation) {
    return findStoredName(relation).isPresent() && environment.hasPrimaryKey(relation);
  }

  public Optional<String> findStoredDatasetName(String dataset) {
    return environment.findStoredName(List.of(dataset));
  }

  public List<Column> describeTarget(List<String> name) {
    return environment.describeTarget(name);
  }

  public void recordSchemaRead(List<String> name) {
    environment.recordSchemaRead(name);
  }

  public FloatArithmetic getFloatArithmetic() {
    return floatArithmetic;
  }

  public static List<Expression> convertColumns(List<Column> columns) {
    return columns.stream()
        .map(column -> Expression.of("", column.type()::decodeStoredType).withLabel(column.name()))
        .toList();
  }

  /** Records that DuckDB resolves table names in text that the translation copies. */
  public void markCopiedTableNames() {
    sessionInputs.add(SessionInput.SEARCH_PATH);
  }

  /** Returns the columns of {@code sql}, a query that names no table. */
  public List<Column> describeQuery(String sql) {
    return environment.describeQuery(sql);
  }

  public ColumnUsage getColumnUsage() {
    return columnUsage;
  }

  public void addGroupKey(Expression key) {
    numericUsage.addGroupKey(key);
  }

  public boolean needsExactKeys(BigDecimal constant) {
    return numericUsage.needsExactKeys(constant);
  }

  public boolean isGroupKey(Expression value) {
    return numericUsage.isGroupKey(value);
  }

  /** Returns the columns that the SELECT whose list starts at {@code position} must qualify. */
  public Set<String> getQualifiedNames(int position) {
    return qualifiedNames.computeIfAbsent(position, _ -> new HashSet<>());
  }

  /** See {@link Environment#runCheckpoint}. Work that can take long calls this often. */
  public void runCheckpoint() {
    environment.runCheckpoint();
  }

  /** Counts the SQL of {@code value} against the limits of the statement. */
  public void chargeText(Expression value) {
    runCheckpoint();
    if (!value.isConstant()) {
      textBudget.chargeCharacters(value.getBareSql().length());
    }
  }

  /** Makes later tables tell which of their columns have a declared precision or length. */
  public void startNewTable() {
    isInNewTable = true;
  }

  public boolean isInView() {
    return isInView;
  }

  /** Refuses to rename a table, or its {@code column}, that a view may read by its old name. */
  public void checkRename(List<String> name, Optional<String> column) {
    Optional<String> view = environment.findDependentView(name, column, List.of());
    if (view.isPresent()) {
      throw DialectException.createUnsupported(
          "renaming "
              + column.orElse(name.getLast())
              + ", which the view "
              + view.get()
              + " names,",
          "drop the view first, and create it again");
    }
  }

  /**
   * Refuses to drop or retype the relation {@code name}, or its {@code column}, under a view.
   *
   * @param droppedNames the relations that the statement drops, which are no obstacle
   */
  public void checkNoDependentView(
      List<String> name, Optional<String> column, List<List<String>> droppedNames) {
    Optional<String> view =
        findStoredName(name)
            .flatMap(_ -> environment.findDependentView(name, column, droppedNames));
    if (view.isPresent()) {
      throw new DialectException(
          "2BP01",
          "the view %s depends on %s; drop the view first, which CASCADE does not do here"
              .formatted(view.get(), column.orElse(name.getLast())));
    }
  }

  public int evaluateOid(String lookup) {
    return environment.evaluateOid(lookup);
  }

  public void countRecursiveTable() {
    if (++recursiveTableCount > MAX_RECURSIVE_TABLE_COUNT) {
      throw new DialectException(
          "54001", "WITH RECURSIVE is nested too deep or has too many tables");
    }
  }

  SqlType inferType(TypeProbe probe, String operation) {
    if (probe.hasOpaqueOperand()) {
      return SqlType.OPAQUE;
    }
    String key = probe.renderKey(operation);
    SqlType type = probedTypes.getIfPresent(key);
    if (type == null) {
      type = environment.describeQuery(probe.renderQuery(operation)).getFirst().type();
      probedTypes.put(key, type);
    }
    return probe.hasVariableScale() ? type.withVariableScale() : type;
  }
}
