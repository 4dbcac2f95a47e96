package dev.lockstep.query;

import com.google.protobuf.ByteString;
import dev.lockstep.format.schema.TableName;
import java.util.Map;

/**
 * The table of a materialized view, and the encoded definition of its partial aggregates.
 *
 * @param archiveDefinition empty unless an archive was requested
 * @param keyIdsByName the archive's column for each key of the view, by its normalized name
 */
public record DefinedRollup(
    TableName table,
    ByteString definition,
    ByteString archiveDefinition,
    Map<String, Integer> keyIdsByName) {}
