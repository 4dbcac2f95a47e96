/** The benchmark's peer: Apache Iceberg tables in a Nessie catalog, queried with DuckDB. */
@NullMarked
package dev.lockstep.peer;

import org.jspecify.annotations.NullMarked;
