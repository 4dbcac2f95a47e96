package dev.lockstep.staging;

import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.table.DataFile;
import java.util.Optional;

/**
 * A file that is ready to be referenced by a commit.
 *
 * @param keyHashes empty if the table has no primary key or the file has too many keys
 */
public record StagedFile(DataFile file, Optional<KeyHashes> keyHashes) {}
