# Validating a catalog query by its result

Debezium's JDBC sink reads its table's metadata in the transaction that writes. `pg_catalog` is filled from all readable
datasets, so any concurrent `CREATE TABLE` or `CREATE SCHEMA` refused the commit, and the sink's task stopped.

| Option | Verdict |
|---|---|
| Record no read for a catalog query, or none without own DDL | Not serializable: a client can decide a write by whether a table exists. |
| Derive the names from the query's filters | Drivers filter with `LIKE`, in which the `_` of an ordinary name is a wildcard. The read would still cover the dataset's list. |
| Repeat the query at commit | Chosen. It needs no analysis of SQL and no new stored form. |

The sequencer validates definitions by value. At commit the node compares them with the latest version. If they differ, it runs
the query there, on top of the changes that preceded it in the transaction. After an equal result, the commit carries the
definitions of that run. Without DDL the cost is one read of the latest version and the digests.

`DefinitionCheck` assumed that the definitions of a change set match its base, and reported no conflict otherwise. With
revalidated definitions, a `CREATE` and a `DROP` during validation could then have skipped the row check. It now reports the
conflict. `RecurringDefinitionTest` has that interleaving.

These keep the earlier behavior, `40001` after any DDL: a query that also reads a table, has a side effect, exceeds 1 MiB or was
not read to its end; one after which a setting changed; and those after a transaction's 64th. DDL between the last comparison and
the sequencer's check also conflicts. Closing that window needs a second submission of files that a refusal discards.

With a `CREATE TABLE` every 2 s on an overloaded machine, Debezium's task still failed with `40001`. That window was the cause.

## Scopes

| Option | Verdict |
|---|---|
| Revalidate when the sequencer refuses, and submit again | Needs an interval without DDL as long as the queries, so continuous DDL starves the sink. Each commit still makes the sequencer check every table's schema. |
| Cache results under the digests of all definitions | A hit costs a lookup for each table of the warehouse, and any DDL empties the cache. |
| Recognize pgjdbc's texts | They differ between 42.7.7 and 42.7.15. |
| Prove from the query which names it can depend on | Chosen, although rejected above: the objection was the lack of a definition for a pattern, and `RelationSearch` is one. |

`CatalogScope` accepts one block of inner and left joins in which every `pg_class` alias has a name condition, or is joined by OID to an alias that has, or to an always empty
relation. Anything else, including a matching view, a tenant, an unknown function or an OID in the result, takes the path above. The query still runs on the whole catalog, so a wrong proof
could make a result stale, but not the first answer wrong.

The search's digest covers names, columns and keys. It is both the commit's read and the cache key. It has no table or schema id, because two uncommitted transactions can assign the same ids to different columns.
Its pattern is a superset of `LIKE` that needs no backtracking, since the sequencer evaluates it.

Wrong guess: that a scoped query reads no other definition. The translator looks for `pg_class` in the search path, so an entry also lists the names that must stay absent.
