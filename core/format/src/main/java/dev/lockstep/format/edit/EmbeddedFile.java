package dev.lockstep.format.edit;

import com.google.protobuf.ByteString;
import dev.lockstep.format.table.FileLocation;

/** A data file of {@code dataset} that is stored in a metadata pack. */
public record EmbeddedFile(String dataset, FileLocation location, ByteString content) {}
