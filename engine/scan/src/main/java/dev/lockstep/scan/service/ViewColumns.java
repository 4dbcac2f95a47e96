package dev.lockstep.scan.service;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import java.util.List;

/** The columns that a materialized view reads of its table, and those of its partial aggregates. */
public record ViewColumns(List<Column> sourceColumns, TableSchema groupSchema) {}
