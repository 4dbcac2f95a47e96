package dev.lockstep.query;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;

/** One reference to a base table. Rows that fail {@code filter} cannot affect the result. */
public record TableScan(TableName name, Table table, Filter filter) {}
