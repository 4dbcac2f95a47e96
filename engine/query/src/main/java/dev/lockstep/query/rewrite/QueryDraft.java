package dev.lockstep.query.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.Fragment;
import dev.lockstep.query.sql.template.Slots;
import dev.lockstep.query.sql.template.Template;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A statement or one of its views, while its rewrites change it. */
public final class QueryDraft {
  /** Parsing a longer query, which holds data, would cost more than its rewrites gain. */
  private static final int MAX_REWRITTEN_LENGTH = 256 << 10;

  private final RewriteContext context;
  private final Template template;
  private final BiFunction<Fragment, Arguments, String> renderer;
  private Fragment body;
  private Arguments arguments;

  /** {@code renderer} returns a body as a whole statement, with its views expanded. */
  public QueryDraft(
      RewriteContext context,
      Template template,
      Fragment body,
      Arguments arguments,
      BiFunction<Fragment, Arguments, String> renderer) {
    this.context = context;
    this.template = template;
    this.body = body;
    this.arguments = arguments;
    this.renderer = renderer;
  }

  public RewriteContext getContext() {
    return context;
  }

  public Execution getExecution() {
    return context.getExecution();
  }

  public Template getTemplate() {
    return template;
  }

  public Fragment getBody() {
    return body;
  }

  public Arguments getArguments() {
    return arguments;
  }

  /** Has an effect only before the first {@link #rewriteTree}, which inlines the values. */
  public void setArguments(Arguments newArguments) {
    arguments = newArguments;
  }

  public String render() {
    return renderWith(arguments);
  }

  public String renderWith(Arguments otherArguments) {
    return renderer.apply(body, otherArguments);
  }

  /**
   * Has {@code rewriter} change the syntax tree, whose values are inline. Columns keep their names.
   */
  public void rewriteTree(Consumer<ObjectNode> rewriter) {
    rewriteTree((query, _) -> rewriter.accept(query));
  }

  /** {@code rewriter} also receives a renderer of the current state of the tree. */
  public void rewriteTree(BiConsumer<ObjectNode, Supplier<String>> rewriter) {
    Slots slots = new Slots();
    String sql = renderWithoutSources(slots);
    if (sql.length() > MAX_REWRITTEN_LENGTH) {
      return;
    }
    ObjectNode query = Ast.parse(getExecution(), sql);
    JsonNode original = query.deepCopy();
    Runnable nameRestorer = ColumnNames.recordNames(getExecution(), query);
    rewriter.accept(query, () -> renderer.apply(formatTree(query, slots), arguments));
    if (!query.equals(original)) {
      nameRestorer.run();
      body = formatTree(query, slots);
    }
  }

  private String renderWithoutSources(Slots slots) {
    return body.render(
        arguments, index -> slots.addIdentifier((_, relations) -> relations.apply(index)));
  }

  private Fragment formatTree(JsonNode query, Slots slots) {
    return slots.split(Ast.formatQuery(getExecution(), query));
  }
}
