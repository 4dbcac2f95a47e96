package dev.lockstep.query.rewrite.cast;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.sql.template.SlotAnalysis;
import dev.lockstep.query.sql.template.SlotLevel;
import dev.lockstep.query.sql.template.Template;
import dev.lockstep.query.sql.template.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A request's integers are BIGINTs, but {@code round(x, n)} and {@code date - n} take only an
 * INTEGER. A statement that finds no function for them gets INTEGERs instead.
 */
public final class IntegerParameters {
  private static final Pattern SMALL_BIGINT = Pattern.compile("CAST\\((-?\\d{1,9}) AS BIGINT\\)");
  private static final Pattern LITERAL = Pattern.compile("'[^']*'|\\b\\d+\\b");
  private static final long MAX_CACHED_CHARACTERS = 4 << 20;

  private final Cache<String, Boolean> failuresByShape =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((String shape, Boolean _) -> shape.length())
          .build();

  /** Returns {@code parameters} with an INTEGER for each small BIGINT that is not just compared. */
  public static List<String> narrowAll(Template template, List<String> parameters) {
    List<String> narrowed = new ArrayList<>(parameters);
    for (SlotAnalysis.Use use : template.slots().getUses()) {
      if (use.variable().source() == Variable.Source.PARAMETER
          && use.level() == SlotLevel.TYPED_VALUE) {
        Matcher bigint = SMALL_BIGINT.matcher(parameters.get(use.variable().index()));
        if (bigint.matches()) {
          narrowed.set(use.variable().index(), bigint.replaceFirst("CAST($1 AS INTEGER)"));
        }
      }
    }
    return narrowed;
  }

  /** Returns whether {@code sql} calls a function that has no overload for a BIGINT. */
  public boolean lacksOverload(Execution execution, String sql) {
    String shape = LITERAL.matcher(sql).replaceAll("?");
    Boolean fails = failuresByShape.getIfPresent(shape);
    if (fails == null) {
      try {
        var _ = execution.describeColumns(sql);
        fails = false;
      } catch (LockstepException e) {
        if (e.getCode() != ErrorCode.INVALID_SQL && e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
          throw e;
        }
        fails = e.getMessage().matches("(?s).*No function matches[^\n]*BIGINT.*");
      }
      failuresByShape.put(shape, fails);
    }
    return fails;
  }
}
