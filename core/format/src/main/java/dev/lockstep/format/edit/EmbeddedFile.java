package dev.lockstep.format.edit;

import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.FileLocation;

/** A data file of {@code table} that is stored in a metadata pack. */
public record EmbeddedFile(
    TableName table, FileLocation location, Bounds bounds, ByteString content) {}
