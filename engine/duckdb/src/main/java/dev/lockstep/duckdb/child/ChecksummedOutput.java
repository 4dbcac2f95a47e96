package dev.lockstep.duckdb.child;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.FutureTask;
import java.util.zip.CRC32C;

/**
 * A file that DuckDB writes through a named pipe, so that its checksum is computed before it
 * reaches the disk. DuckDB's Parquet writer computes none. See journal/local-file-integrity.md.
 */
final class ChecksummedOutput implements AutoCloseable {
  private static final MethodHandle MKFIFO = findMkfifo();
  private static final int OWNER_READ_WRITE = 0b110_000_000;

  /** The capacity of a pipe. */
  private static final int BUFFER_BYTES = 64 << 10;

  /** Keeps the reader from blocking in open(), and from seeing the end before DuckDB writes. */
  private final FileChannel idleWriter;

  private final FutureTask<Integer> copy;

  /** Creates the pipe {@code pipe}, and starts to copy what it receives to {@code file}. */
  ChecksummedOutput(Path pipe, Path file) throws IOException {
    createPipe(pipe);
    idleWriter = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE);
    try {
      InputStream input = Files.newInputStream(pipe);
      copy = new FutureTask<>(() -> copyContent(input, file));
    } catch (IOException e) {
      idleWriter.close();
      throw e;
    }
    // A read from a pipe blocks in native code, where it would hold a virtual thread's carrier.
    Thread.ofPlatform().name("parquet-output").daemon().start(copy);
  }

  /** Returns the CRC-32C of the complete file. DuckDB must have closed the pipe. */
  int finishFile() throws IOException {
    close();
    return Futures.await(copy);
  }

  @Override
  public void close() throws IOException {
    idleWriter.close();
  }

  private static int copyContent(InputStream input, Path file) throws IOException {
    try (input) {
      CRC32C checksum = new CRC32C();
      byte[] buffer = new byte[BUFFER_BYTES];
      try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
        for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
          checksum.update(buffer, 0, length);
          output.write(buffer, 0, length);
        }
      } catch (IOException e) {
        // DuckDB would block forever on a full pipe.
        input.transferTo(OutputStream.nullOutputStream());
        throw new LockstepException(
            ErrorCode.UNAVAILABLE,
            "the node cannot write %s; its disk is full or faulty".formatted(file),
            e);
      }
      return (int) checksum.getValue();
    }
  }

  private static void createPipe(Path pipe) {
    int result;
    try (Arena arena = Arena.ofConfined()) {
      result = (int) MKFIFO.invokeExact(arena.allocateFrom(pipe.toString()), OWNER_READ_WRITE);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call mkfifo", e);
    }
    if (result != 0) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the node cannot create the named pipe %s; its disk is full, or its file system has no named pipes"
              .formatted(pipe));
    }
  }

  @SuppressWarnings("restricted") // Java has no API that creates a named pipe.
  private static MethodHandle findMkfifo() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("mkfifo"),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_INT));
  }
}
