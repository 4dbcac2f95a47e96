package dev.lockstep.query;

import com.google.protobuf.ByteString;
import dev.lockstep.format.schema.TableName;

/** The table of a materialized view, and the encoded definition of its partial aggregates. */
public record DefinedRollup(TableName table, ByteString definition) {}
