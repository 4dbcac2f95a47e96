package dev.lockstep.peer;

import java.net.URL;
import org.jspecify.annotations.Nullable;

/** Creates the threads that write Parquet files. */
final class WriterThreads {
  /** Hides Hadoop's XML defaults, which Iceberg would parse again for every file. */
  private static final ClassLoader LOADER =
      new ClassLoader(WriterThreads.class.getClassLoader()) {
        @Override
        public @Nullable URL getResource(String name) {
          return name.endsWith("-default.xml") || name.endsWith("-site.xml")
              ? null
              : super.getResource(name);
        }
      };

  private WriterThreads() {}

  static Thread createThread(Runnable task) {
    Thread thread = Thread.ofPlatform().name("peer-writer").daemon().unstarted(task);
    thread.setContextClassLoader(LOADER);
    return thread;
  }
}
