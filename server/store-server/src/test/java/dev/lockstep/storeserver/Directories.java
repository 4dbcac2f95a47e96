package dev.lockstep.storeserver;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Saves, restores and wipes the data directories of stopped members. */
public final class Directories {
  private Directories() {}

  public static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  public static void replaceWithCopy(Path target, Path source) throws IOException {
    deleteDirectory(target);
    for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }
}
