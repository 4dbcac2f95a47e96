# Upgrading DuckDB

## Problem

DuckDB 2.0.0 [split the groups](bugs/group-by-all-splits-groups.md) of `GROUP BY ALL ... HAVING`. Release 2.0.1 had the fix, but four things tied the project to one build:

| Tie | Effect with 2.0.1 | Now |
|---|---|---|
| `DisabledFunctions` had the addresses and first instructions of two functions | No process started | It finds them by name |
| `NativeQuery` called five private methods of the driver, and relied on the layout of a native result | None; the driver now reports the error itself | Deleted |
| A test and a fault needed a statement that crashes DuckDB | The statement works, so both failed | They send `SIGSEGV` |
| Three tests needed `levenshtein` to ignore an interrupt | It stops, so `NeighborIsolationTest` waited forever for its process to end | They use a quadratic `LIKE` |

An [earlier attempt](query-binding.md) gave up at the last two, which were faults of the tests.

## The two disabled functions

Their fixes are on DuckDB's main branch only, so [both](bugs/duckdb-aggregate-missed-rows-once.md) [defects](bugs/dictionary-beside-constant-expression.md) need a workaround in 2.0.1 too.

| Option | Why not |
|---|---|
| A setting | None of the settings of 2.0.1 is consulted on either path. |
| Rewrite statements | DuckDB groups for `DISTINCT ON`, `PIVOT` and subqueries, and expands macros, where no rewrite reaches. |
| Enable `expression_rewriter`, which folds the constants | It covers one defect, and [changes results](bugs/duckdb-optimizer.md). |
| Replace an entry of the import table, as `SpillTags` does | Both are local symbols, and are called directly. |
| Build DuckDB with the two commits | A native build for each architecture, to publish and maintain |
| **Find the functions in the library's symbol table** | Chosen |

None of the rejected options was built. The patch still replaces each function with `return false`, but the code holds only two names, and one instruction sequence for each architecture.
A process refuses to start unless exactly one symbol has the name, so a renamed function, an overload or a clone by the compiler cannot pass unnoticed. An inlined copy would;
`ClusteredAggregationTest` and `DictionaryExecutionTest` catch that. In the x86-64 library, disassembly shows a call at all five call sites of the source. The AArch64 library has both symbols, and was not run.

## What else 2.0.1 changed

| Change | Found by | Response |
|---|---|---|
| Zone rules of tzdata 2026f | `EngineZoneRulesTest`, `TimeZonesTest` | New resources. Havana now differs from the JDK, so DuckDB computes it. |
| `error()` no longer makes a subquery run for each outer row | 19 cases of `CorrelatedSubqueryTest` | The rewrite uses `random()` in a branch that is never taken. |
| `-2147483648` is a `BIGINT` | `ExpressionDifferentialTest` | `Literals` follows. |
| `BETWEEN` of an expression stays one call in the plan | `JsonComparisonTest` | `JsonComparisons` knows that call. |
| Functions of `TIMESTAMPTZ` are marked as depending on settings | `FunctionsTest` | Those settings are locked. |
| That literal is no `integer` on the PostgreSQL port either, and `list_contains([], NULL)` is false, which changed the operator `?` | The comparison with PostgreSQL, on new seeds | The translation follows PostgreSQL. |
| `round(2.675::DOUBLE, 2)` is 2.67, as the stored value is below the midpoint | **No test**; the log of commits | Java follows, and the test's values have such midpoints. |
| `quantile_disc` with a `DOUBLE` fraction ignores its rounding error | **No test**; the log of commits | Java follows. |

With the last two, the executors would have given different answers. So the [procedure](../docs/development.md#upgrading-duckdb) includes reading the log.
