package dev.lockstep.query.rewrite.defect;

import static java.util.Comparator.comparing;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Corrects DuckDB's approximate quantiles. See journal/bugs/approximate-quantiles.md.
 *
 * <ul>
 *   <li>{@code approx_quantile(x, q)} takes 0 for the maximum of negative values. It becomes {@code
 *       lockstep_limit_quantiles(q, approx_quantile(x, q), max(x))}.
 *   <li>{@code reservoir_quantile(x, q, n)} merges samples without their weights. It becomes {@code
 *       list_aggregate(min_by(x, random(), n), 'reservoir_quantile', q, n)}.
 * </ul>
 */
public final class ApproximateQuantiles implements Rewrite {
  private static final String DIGEST_FUNCTION = "approx_quantile";
  private static final String RESERVOIR_FUNCTION = "reservoir_quantile";
  private static final String DEFAULT_SAMPLE_SIZE = "8192";

  @Override
  public Predicate<JsonNode> matchChangedNodes(JsonNode query) {
    return ApproximateQuantiles::appliesTo;
  }

  private static boolean appliesTo(JsonNode node) {
    String name = Ast.getFunctionName(node);
    return name.equals(DIGEST_FUNCTION) || name.equals(RESERVOIR_FUNCTION);
  }

  @Override
  public void rewriteCalls(ObjectNode query) {
    List<ObjectNode> nodes = Ast.listNodes(query);
    // An expression of PIVOT can have only one aggregate.
    nodes.stream()
        .filter(node -> Ast.hasType(node, "PIVOT"))
        .flatMap(pivot -> Ast.listNodes(pivot.path("aggregates")).stream())
        .filter(node -> Ast.getFunctionName(node).equals(DIGEST_FUNCTION))
        .forEach(call -> renameCall(call, "quantile_disc"));
    for (ObjectNode call : nodes.reversed()) {
      if (appliesTo(call)) {
        rewriteCall(call);
      }
    }
  }

  private static void rewriteCall(ObjectNode call) {
    List<JsonNode> arguments = listArguments(call);
    if (Ast.getFunctionName(call).equals(DIGEST_FUNCTION) && arguments.size() == 2) {
      ObjectNode maximum = createAggregate(call, "max", List.of(arguments.getFirst()));
      ObjectNode estimate = createAggregate(call, DIGEST_FUNCTION, arguments);
      Ast.replaceExpression(
          call,
          Ast.createCall(
              "lockstep_limit_quantiles", List.of(arguments.getLast(), estimate, maximum)));
    } else if (Ast.getFunctionName(call).equals(RESERVOIR_FUNCTION) && !arguments.isEmpty()) {
      List<JsonNode> operands = new ArrayList<>();
      operands.add(createSample(call, arguments));
      operands.add(Ast.createLiteral("STRING", RESERVOIR_FUNCTION));
      operands.addAll(arguments.subList(1, arguments.size()));
      Ast.replaceExpression(call, Ast.createCall("list_aggregate", operands));
    }
  }

  /** Returns a list that the reservoir holds whole, or reads in one pass. */
  private static ObjectNode createSample(ObjectNode call, List<JsonNode> arguments) {
    JsonNode value = arguments.getFirst();
    if (call.path("distinct").asBoolean()) {
      return createAggregate(call, "list", List.of(value));
    }
    JsonNode size =
        arguments.size() > 2 ? arguments.get(2) : Ast.createLiteral("INTEGER", DEFAULT_SAMPLE_SIZE);
    return createAggregate(
        call, "min_by", List.of(value, Ast.createCall("random", List.of()), size));
  }

  /** Returns the arguments in the order of their parameters, with a method call's receiver. */
  private static List<JsonNode> listArguments(JsonNode call) {
    List<JsonNode> arguments = new ArrayList<>();
    List<String> path = Ast.getTexts(call.at("/qualified_name/path"));
    if (path.size() > 1 && !path.get(path.size() - 2).equalsIgnoreCase("main")) {
      ObjectNode receiver = Ast.createBoolean(true);
      Ast.replaceWithColumn(receiver, path.getFirst());
      path.subList(1, path.size() - 1).forEach(receiver.withArray("column_names")::add);
      arguments.add(receiver);
    }
    // x is always first, and the names of the others are in alphabetical order.
    call.path("arguments")
        .valueStream()
        .sorted(comparing(argument -> getName(argument).equals("x") ? "" : getName(argument)))
        .map(argument -> Ast.copyNode((ObjectNode) argument.path("expression")).put("alias", ""))
        .forEach(arguments::add);
    return arguments;
  }

  private static String getName(JsonNode argument) {
    return Identifiers.normalize(Ast.getText(argument, "name"));
  }

  /** Returns a call with the DISTINCT, FILTER and OVER clauses of {@code original}. */
  private static ObjectNode createAggregate(
      ObjectNode original, String name, List<JsonNode> arguments) {
    ObjectNode aggregate = Ast.copyNode(original).remove(List.of("alias", "schema", "catalog"));
    aggregate.setAll(
        Ast.createCall(name, arguments).retain("function_name", "qualified_name", "arguments"));
    return aggregate.deepCopy();
  }

  private static void renameCall(ObjectNode call, String name) {
    Ast.replaceExpression(call, createAggregate(call, name, listArguments(call)));
  }
}
