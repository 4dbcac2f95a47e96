# asyncpg without its statement cache cannot bind a parameter

- Status: fixed
- Rank: 3
- Found by: an independent tester (a model), testing PostgreSQL drivers

**Symptom.** With `statement_cache_size=0`, which PgBouncer needs, each statement with a parameter got `0A000 parameter $1 has type OID 0`.

**Cause.** asyncpg describes the statement, parses it again, and binds binary values. Lockstep inferred types only for Describe; PostgreSQL infers them at Parse.

**Fix.** Bind infers the types if a binary value has none. The look-ahead of an `INSERT` batch does not, so that an error keeps its order.

**Cost.** One more description for each such statement.

**Test.** `test_binds_parameters_without_statement_cache`.
