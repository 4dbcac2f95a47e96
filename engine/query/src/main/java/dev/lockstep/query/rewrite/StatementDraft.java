package dev.lockstep.query.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.cast.JsonComparisons;
import dev.lockstep.query.rewrite.cast.WideDecimals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A statement with its views expanded and its values inline, while its rewrites change it. */
public final class StatementDraft {
  /** A longer statement holds data, and is planned only if it has decimals or JSON. */
  private static final int MAX_PLANNED_LENGTH = 1 << 20;

  private static final Pattern DECIMAL_OR_JSON =
      Pattern.compile("(?i)dec|numeric|\\d\\.|\\.\\d|\\de-|json|->");

  /** Renders a statement. */
  @FunctionalInterface
  public interface Binder {
    /** Applies {@code preparation}, and then its rewrites, to the statement and each view. */
    String bindQueries(Consumer<QueryDraft> preparation);
  }

  private final RewriteContext context;
  private final Binder binder;
  private final boolean hasSlots;
  private String sql;
  private @Nullable JsonNode plans;

  public StatementDraft(RewriteContext context, Binder binder) {
    this(context, binder, /* hasSlots= */ false);
  }

  /** Returns a draft of {@code sql}, whose parameters are the slots of a plan. */
  static StatementDraft createWithSlots(RewriteContext context, String sql) {
    return new StatementDraft(context, _ -> sql, /* hasSlots= */ true);
  }

  private StatementDraft(RewriteContext context, Binder binder, boolean hasSlots) {
    this.hasSlots = hasSlots;
    this.context = context;
    this.binder = binder;
    this.sql = binder.bindQueries(_ -> {});
  }

  public RewriteContext getContext() {
    return context;
  }

  public Execution getExecution() {
    return context.getExecution();
  }

  public String getSql() {
    return sql;
  }

  /** If DuckDB cannot serialize the plan of {@code newSql}, later rewrites see the former one. */
  public void setSql(String newSql) {
    if (!newSql.equals(sql)) {
      sql = newSql;
      JsonNode newPlans = readPlans();
      plans = newPlans.isEmpty() ? plans : newPlans;
    }
  }

  /** Starts again from the templates. The values that {@code preparation} sets stay. */
  public void bindAgain(Consumer<QueryDraft> preparation) {
    sql = binder.bindQueries(preparation);
    plans = null;
  }

  /** Returns none if the statement is invalid, which its execution reports, or only described. */
  public JsonNode getPlans() {
    if (plans == null) {
      plans = readPlans();
    }
    return plans;
  }

  /** Returns the tokens of the statement and of the types of its tables. */
  public List<Token> listTokens() {
    return Lexer.tokenize(context.renderStubs(sql));
  }

  private JsonNode readPlans() {
    if (sql.length() > MAX_PLANNED_LENGTH
        && !DECIMAL_OR_JSON.matcher(context.renderStubs(sql)).find()) {
      return MissingNode.getInstance();
    }
    List<Token> tokens = listTokens();
    if (!hasSlots && SerializedPlans.hasParameter(tokens)) {
      return MissingNode.getInstance();
    }
    if (WideDecimals.hasDecimalSyntax(tokens) || JsonComparisons.hasJsonSyntax(tokens)) {
      return context.readPlans(sql);
    }
    try {
      return sql.length() > MAX_PLANNED_LENGTH ? MissingNode.getInstance() : context.readPlans(sql);
    } catch (LockstepException e) {
      // The remaining defects are rare, so a plan that is too large to inspect refuses nothing.
      context.getExecution().checkActive();
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      return MissingNode.getInstance();
    }
  }
}
