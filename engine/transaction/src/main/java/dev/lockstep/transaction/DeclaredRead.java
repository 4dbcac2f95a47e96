package dev.lockstep.transaction;

import dev.lockstep.format.schema.TableName;
import org.jspecify.annotations.Nullable;

/** Rows that the writer read at its base version. A null {@code where} covers the whole table. */
public record DeclaredRead(TableName table, @Nullable String where) {}
