package dev.lockstep.commit;

import com.google.protobuf.ByteString;
import dev.lockstep.format.change.PendingVersion;

/**
 * The value that the commit of {@code version} has given a locked row, in its writer's encoding.
 */
public record PendingRow(PendingVersion version, ByteString row) {}
