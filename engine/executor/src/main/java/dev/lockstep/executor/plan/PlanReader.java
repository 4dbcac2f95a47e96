package dev.lockstep.executor.plan;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ExpressionReader;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Translates the operators of DuckDB's serialized plan, and refuses all that it does not know. */
final class PlanReader {
  private static final int MAX_INLINED_JOIN_COUNT = 3;
  private static final Constant NO_LIMIT = new Constant(Long.MAX_VALUE, ValueType.BIGINT);
  private static final Constant ZERO = new Constant(0L, ValueType.BIGINT);
  private static final Constant ONE = new Constant(1L, ValueType.BIGINT);

  /** DuckDB's scan of one row has a column, which shifts the indexes of those after it. */
  private static final Constant DUMMY_COLUMN = new Constant(null, ValueType.INTEGER);

  private record WindowSpecification(List<Expression> partitionKeys, List<SortKey> sortKeys) {}

  private final List<Planner.StubTable> tables;
  private final Consumer<AggregateCall> callChecker;
  private final Function<PlanNode.Aggregate, PlanNode> aggregateRewriter;

  /** What a reference to each CTE becomes. */
  private final Map<Integer, PlanNode> cteReplacements = new HashMap<>();

  PlanReader(List<Planner.StubTable> tables, Consumer<AggregateCall> callChecker) {
    this(tables, callChecker, aggregate -> aggregate);
  }

  PlanReader(
      List<Planner.StubTable> tables,
      Consumer<AggregateCall> callChecker,
      Function<PlanNode.Aggregate, PlanNode> aggregateRewriter) {
    this.aggregateRewriter = aggregateRewriter;
    this.callChecker = callChecker;
    this.tables = tables;
  }

  PlanNode readNode(JsonNode node) {
    String type = node.path("type").asText().replace("LOGICAL_", "");
    return switch (type) {
      case "GET" -> readScan(node);
      case "DUMMY_SCAN" -> new PlanNode.Project(new PlanNode.OneRow(), List.of(DUMMY_COLUMN));
      case "EMPTY_RESULT" ->
          new PlanNode.Union(
              List.of(), node.path("return_types").valueStream().map(ValueType::fromJson).toList());
      case "MATERIALIZED_CTE" -> readCte(node);
      case "CTE_REF" ->
          Optional.ofNullable(cteReplacements.get(node.path("cte_index").asInt()))
              .orElseThrow(() -> new UnsupportedPlanException("recursive CTE"));
      case "UNION" -> {
        checkSupported(node.path("setop_all").asBoolean(), "operator UNION");
        yield createUnion(node.path("children").valueStream().map(this::readNode).toList());
      }
      case "EXCEPT", "INTERSECT" ->
          JoinReader.readSetOperation(node, readChild(node, 0), readChild(node, 1));
      case "CROSS_PRODUCT" ->
          PlanNode.Join.of(
              JoinType.INNER, readChild(node, 0), readChild(node, 1), List.of(), List.of());
      case "COMPARISON_JOIN", "ANY_JOIN", "ASOF_JOIN" ->
          JoinReader.readJoin(node, readChild(node, 0), readChild(node, 1));
      default -> {
        checkSupported(node.path("children").size() == 1, "operator " + type);
        yield readUnaryNode(type, node, readChild(node, 0));
      }
    };
  }

  private PlanNode readChild(JsonNode node, int index) {
    return readNode(node.path("children").path(index));
  }

  PlanNode readUnaryNode(String type, JsonNode node, PlanNode input) {
    checkAbsent(node, "projections");
    InputScope scope = new InputScope(input.listTypes());
    JsonNode expressions = node.path("expressions");
    return switch (type) {
      case "PROJECTION" -> new PlanNode.Project(input, scope.readExpressions(expressions));
      case "FILTER" ->
          new PlanNode.Project(
              FilterPushdown.addFilter(input, scope.readExpressions(expressions)),
              List.copyOf(
                  JoinReader.selectColumns(input.listColumnRefs(), node.path("projection_map"))));
      case "AGGREGATE_AND_GROUP_BY" -> aggregateRewriter.apply(readAggregate(node, input, scope));
      case "DISTINCT" -> readDistinct(node, input, scope);
      case "ORDER_BY" -> new PlanNode.Sort(input, scope.readSortKeys(node.path("orders")));
      case "LIMIT" -> readLimit(node, input);
      case "WINDOW" -> readWindow(expressions, input, scope);
      case "UNNEST" -> {
        JsonNode list = expressions.path(0).path("child");
        if (unnestsValue(node)) {
          yield createUnnest(
              input,
              expressions
                  .valueStream()
                  .map(call -> scope.readExpression(call.path("child")))
                  .toList());
        }
        checkSupported(expressions.size() == 1, "operator UNNEST");
        if (ExpressionReader.getFunctionName(list).equals("list_value")
            && !list.path("children").isEmpty()
            && hasOneRow(node)) {
          // The right side of "= ANY (ARRAY[...])".
          yield createUnion(
              scope.readExpressions(list.path("children")).stream()
                  .<PlanNode>map(
                      element -> new PlanNode.Project(input, List.of(DUMMY_COLUMN, element)))
                  .toList());
        }
        yield createSeries(
            input,
            ExpressionReader.getFunctionName(list),
            scope.readExpressions(list.path("children")));
      }
      case "EXPRESSION_GET" -> {
        checkSupported(hasOneRow(node), "subquery in VALUES");
        yield createUnion(
            expressions
                .valueStream()
                .<PlanNode>map(row -> new PlanNode.Project(input, scope.readExpressions(row)))
                .toList());
      }
      default -> throw new UnsupportedPlanException("operator " + type);
    };
  }

  /** Returns whether an UNNEST takes any other list than a series or one of written elements. */
  static boolean unnestsValue(JsonNode unnest) {
    return !ExpressionReader.getFunctionName(unnest.at("/expressions/0/child"))
        .matches("list_value|generate_series|range");
  }

  static PlanNode createUnnest(PlanNode input, List<Expression> lists) {
    for (Expression list : lists) {
      ColumnType type = list.type().nested();
      // Only a table has such values, and only its plans are expanded to leaves.
      checkSupported(
          type != null && type.kind() == TypeKind.LIST && !list.listColumns().isEmpty(),
          "operator UNNEST");
    }
    return new PlanNode.Unnest(input, lists);
  }

  private static boolean hasOneRow(JsonNode parent) {
    return parent.at("/children/0/type").asText().equals("LOGICAL_DUMMY_SCAN");
  }

  /** Refuses a node in which one of {@code fields}, an object or array, has content. */
  static void checkAbsent(JsonNode node, String... fields) {
    for (String field : fields) {
      checkSupported(node.path(field).isEmpty(), "plan field " + field);
    }
  }

  private PlanNode readScan(JsonNode node) {
    checkAbsent(node, "children", "projection_ids", "named_parameters");
    checkAbsent(node.path("table_filters"), "filters", "multi_column_filters");
    checkAbsent(node.path("extra_info"), "sample_options");
    String function = ExpressionReader.getFunctionName(node);
    PlanNode source;
    if (function.equals("seq_scan")) {
      int tableIndex =
          Lists.transform(tables, Planner.StubTable::name)
              .indexOf(node.path("function_data").path("table").asText());
      checkSupported(tableIndex >= 0, "system table");
      List<Column> columns = tables.get(tableIndex).columns();
      source = new PlanNode.TableScan(tableIndex, columns, columns.size(), List.of());
    } else {
      source =
          createSeries(
              new PlanNode.OneRow(),
              function,
              node.path("parameters")
                  .valueStream()
                  .<Expression>map(ExpressionReader::readConstant)
                  .toList());
    }
    List<ColumnRef> columns = source.listColumnRefs();
    List<Expression> outputs = new ArrayList<>();
    for (JsonNode column : node.path("column_indexes")) {
      JsonNode index = column.path("index");
      checkSupported(index.canConvertToInt() && index.asInt() < columns.size(), "virtual column");
      outputs.add(columns.get(index.asInt()));
    }
    return new PlanNode.Project(source, outputs);
  }

  private static PlanNode createSeries(PlanNode input, String function, List<Expression> given) {
    checkSupported(
        function.equals("generate_series") || function.equals("range"),
        "table function " + function);
    List<Expression> arguments =
        switch (given.size()) {
          case 1 -> List.of(ZERO, given.getFirst(), ONE);
          case 2 -> List.of(given.getFirst(), given.getLast(), ONE);
          default -> given;
        };
    checkSupported(arguments.size() == 3, "arguments of " + function);
    ValueType type = arguments.getFirst().type();
    checkSupported(
        (type.isTimestamp() || type.kind() == Kind.BIGINT)
            && type.equals(arguments.get(1).type())
            && arguments.getLast().type().kind()
                == (type.isTimestamp() ? Kind.INTERVAL : Kind.BIGINT),
        "arguments of " + function);
    return new PlanNode.Series(input, arguments, function.equals("generate_series"));
  }

  private static PlanNode createUnion(List<PlanNode> inputs) {
    checkSupported(
        inputs.stream().map(PlanNode::listTypes).distinct().count() == 1,
        "UNION of different types");
    return new PlanNode.Union(inputs, inputs.getFirst().listTypes());
  }

  /** Inlines a CTE that has one reference, or that is cheaper to scan again than to materialize. */
  private PlanNode readCte(JsonNode node) {
    if (LateralUnnest.isMatch(node)) {
      return LateralUnnest.readJoin(node, readChild(node, 0), this);
    }
    int id = node.path("table_index").asInt();
    long referenceCount =
        node.findValues("cte_index").stream().filter(index -> index.asInt() == id).count();
    PlanNode definition = readChild(node, 0);
    boolean isInlined =
        referenceCount <= 1
            || isPlainScan(definition)
            || (referenceCount <= MAX_INLINED_JOIN_COUNT && isUnfilteredJoin(definition));
    List<ColumnRef> columns = definition.listColumnRefs();
    cteReplacements.put(id, isInlined ? definition : new PlanNode.CteScan(id, columns));
    PlanNode body = readChild(node, 1);
    return isInlined
        ? body
        : new PlanNode.With(id, definition, Lists.transform(columns, ColumnRef::index), body);
  }

  /** Such a join is about as large as its tables, and each reference can narrow its own copy. */
  private static boolean isUnfilteredJoin(PlanNode node) {
    return switch (node) {
      case PlanNode.Project project -> isUnfilteredJoin(project.input());
      case PlanNode.Filter filter ->
          Iterables.all(
                  filter.predicate().splitConjuncts(),
                  conjunct -> conjunct.listColumns().cardinality() > 1)
              && isUnfilteredJoin(filter.input());
      case PlanNode.Join join ->
          join.type() == JoinType.INNER
              && isUnfilteredJoin(join.left())
              && isUnfilteredJoin(join.right())
              && isPlainScan(join.left())
              && isPlainScan(join.right());
      default -> node instanceof PlanNode.TableScan;
    };
  }

  private static boolean isPlainScan(PlanNode node) {
    return switch (node) {
      case PlanNode.Project project -> isPlainScan(project.input());
      case PlanNode.Filter filter -> isPlainScan(filter.input());
      default -> node instanceof PlanNode.TableScan || node instanceof PlanNode.OneRow;
    };
  }

  private PlanNode.Aggregate readAggregate(JsonNode node, PlanNode input, InputScope scope) {
    List<Expression> keys = scope.readKeys(node.path("groups"));
    List<AggregateCall> calls =
        node.path("expressions").valueStream().map(scope::readAggregate).toList();
    PlanNode.Aggregate plain = PlanNode.Aggregate.of(input, keys, calls);
    plain.calls().forEach(callChecker);
    List<List<Integer>> sets = readIndexLists(node.path("grouping_sets"));
    return new PlanNode.Aggregate(
        input,
        plain.keys(),
        plain.calls(),
        sets.isEmpty() ? plain.groupingSets() : sets,
        readIndexLists(node.path("grouping_functions")));
  }

  private static List<List<Integer>> readIndexLists(JsonNode array) {
    return array
        .valueStream()
        .map(list -> list.valueStream().map(JsonNode::asInt).toList())
        .toList();
  }

  private PlanNode readDistinct(JsonNode node, PlanNode input, InputScope scope) {
    List<Expression> keys = scope.readKeys(node.path("distinct_targets"));
    checkSupported(!keys.isEmpty(), "DISTINCT without keys");
    return keys.equals(List.<Expression>copyOf(input.listColumnRefs()))
        ? aggregateRewriter.apply(PlanNode.Aggregate.of(input, keys, List.of()))
        : new PlanNode.TopRows(
            input, keys, scope.readSortKeys(node.path("order_by").path("orders")), ONE);
  }

  private static PlanNode readLimit(JsonNode node, PlanNode input) {
    Expression count = readRowCount(node.path("limit_val"), NO_LIMIT);
    Expression offset = readRowCount(node.path("offset_val"), ZERO);
    Expression end =
        offset.equals(ZERO) ? count : new Call("+", List.of(count, offset), ValueType.BIGINT);
    return new PlanNode.Limit(
        count.equals(NO_LIMIT) ? input : limitSort(input, end), count, offset);
  }

  private static Expression readRowCount(JsonNode node, Constant defaultValue) {
    return switch (node.path("type").asText()) {
      case "UNSET" -> defaultValue;
      case "CONSTANT_VALUE" ->
          new Constant(node.path("constant_integer").asLong(), ValueType.BIGINT);
      case "EXPRESSION_VALUE" -> {
        Expression count = ExpressionReader.read(node.path("expression"));
        checkSupported(
            count.listColumns().isEmpty() && count.type().equals(ValueType.BIGINT),
            "computed LIMIT");
        yield count;
      }
      default -> throw new UnsupportedPlanException("LIMIT with a percentage");
    };
  }

  private static PlanNode limitSort(PlanNode node, Expression count) {
    return switch (node) {
      case PlanNode.Project project ->
          new PlanNode.Project(limitSort(project.input(), count), project.expressions());
      case PlanNode.Sort sort ->
          new PlanNode.Sort(
              new PlanNode.TopRows(sort.input(), List.of(), sort.sortKeys(), count),
              sort.sortKeys());
      default -> node;
    };
  }

  /** Stacks one node for each distinct partitioning and order. */
  private PlanNode readWindow(JsonNode calls, PlanNode input, InputScope scope) {
    Map<WindowSpecification, List<Integer>> callIndexes = new LinkedHashMap<>();
    for (int i = 0; i < calls.size(); i++) {
      WindowSpecification specification =
          new WindowSpecification(
              scope.readKeys(calls.path(i).path("partitions")),
              scope.readSortKeys(calls.path(i).path("orders")));
      callChecker.accept(scope.readWindowCall(calls.path(i)).function());
      callIndexes.computeIfAbsent(specification, _ -> new ArrayList<>()).add(i);
    }
    PlanNode result = input;
    List<Integer> callOrder = new ArrayList<>();
    for (var entry : callIndexes.entrySet()) {
      result =
          new PlanNode.Window(
              result,
              entry.getKey().partitionKeys(),
              entry.getKey().sortKeys(),
              entry.getValue().stream().map(i -> scope.readWindowCall(calls.path(i))).toList());
      callOrder.addAll(entry.getValue());
    }
    List<ColumnRef> columns = result.listColumnRefs();
    List<Expression> outputs = new ArrayList<>(input.listColumnRefs());
    for (int i = 0; i < calls.size(); i++) {
      outputs.add(columns.get(scope.types().size() + callOrder.indexOf(i)));
    }
    return new PlanNode.Project(result, outputs);
  }
}
