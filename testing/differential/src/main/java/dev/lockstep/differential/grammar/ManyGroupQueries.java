package dev.lockstep.differential.grammar;

import dev.lockstep.differential.history.Query;

/** Generates windows and aggregations with more groups than a 16-bit index can number. */
record ManyGroupQueries(Choices choices) {
  Query generateQuery() {
    String aggregate =
        choices.pickOne(
            "sum(amount)",
            "avg(amount)",
            "max(amount)",
            "median(amount)",
            "count(DISTINCT amount)",
            "first(amount ORDER BY id DESC)",
            "list(id ORDER BY amount)",
            "string_agg(id, ',' ORDER BY id)");
    String window =
        choices.pickOne(
            "",
            " OVER (PARTITION BY k)",
            " OVER (PARTITION BY k ORDER BY id)",
            " OVER (PARTITION BY k ORDER BY id ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING)",
            " OVER (PARTITION BY k ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)");
    int keyCount = choices.drawInt(1_040_000, 1_270_000);
    // Sorting each partition is slow, so those queries keep one of DuckDB's 16 hash groups.
    boolean sortsPartitions =
        window.contains("UNBOUNDED") || (!window.isEmpty() && aggregate.contains("ORDER BY"));
    return Query.of(
        """
        SELECT count(*) AS row_count, sum(hash(k, result)) AS checksum \
        FROM (SELECT k, %s AS result \
        FROM (SELECT range AS id, range %% %d AS k, range::DOUBLE AS amount FROM range(%d)) \
        WHERE %s%s)"""
            .formatted(
                aggregate + window,
                keyCount,
                keyCount + choices.drawInt(0, 100_000),
                sortsPartitions ? "(hash(k) >> 44) & 15 = 0" : "true",
                window.isEmpty() ? " GROUP BY k" : ""));
  }
}
