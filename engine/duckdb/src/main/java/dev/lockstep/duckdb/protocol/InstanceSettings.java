package dev.lockstep.duckdb.protocol;

import java.nio.file.Path;

/**
 * One in-memory DuckDB instance of a process.
 *
 * @param directory the only directory that SQL can read and write
 */
public record InstanceSettings(
    long databaseId, Path directory, int threadCount, long memoryLimitBytes) {
  private static final int SPILL_BYTES_PER_MEMORY_BYTE = 16;

  public long getSpillLimitBytes() {
    return memoryLimitBytes * SPILL_BYTES_PER_MEMORY_BYTE;
  }

  public Path getSpillDirectory(long processId) {
    return directory.resolve("spill-" + processId + "-" + databaseId + "-" + threadCount);
  }

  public Message toMessage() {
    return new Message(MessageType.OPEN)
        .writeLong(databaseId)
        .writeString(directory.toString())
        .writeInt(threadCount)
        .writeLong(memoryLimitBytes);
  }

  public static InstanceSettings fromMessage(Message message) {
    return new InstanceSettings(
        message.readLong(), Path.of(message.readString()), message.readInt(), message.readLong());
  }
}
