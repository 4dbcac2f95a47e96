package dev.lockstep.cli.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Derives each process's config file and JVM options from the settings. No I/O. */
record ProcessConfigs(ClusterSettings settings, List<ProcessSpec> processes, long memoryMebibytes) {
  static final String STORE_ACCESS_KEY_ID = "lockstep";
  static final String STORE_LOCATION = "s3://lockstep/warehouse";

  /** Keep these equal to the options in bin/lockstep. */
  private static final List<String> COMMON_JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError");

  /** Keep these, too, equal to those in bin/lockstep; see journal/node-runtime.md. */
  private static final List<String> NODE_JVM_OPTIONS = List.of("-XX:MaxHeapFreeRatio=100");

  private static final List<String> ZGC_OPTIONS = List.of("-XX:+UseZGC", "-XX:-ZUncommit");
  private static final int MIN_ZGC_CORE_COUNT = 4;
  private static final long MIN_ZGC_HEAP_MEBIBYTES = 4096;
  private static final Pattern COLLECTOR_OR_SMALL_HEAP =
      Pattern.compile("Use[A-Za-z0-9]+GC|-Xmx([1-3][gG]|[1-3]?[0-9]{1,3}[mM])");
  private static final List<String> G1_OPTIONS =
      List.of(
          "-XX:+UseG1GC",
          "-XX:InitialRAMPercentage=25",
          "-XX:MaxGCPauseMillis=20",
          "-XX:MaxTenuringThreshold=1");

  static final String NODE_GLIBC_TUNABLES =
      "glibc.malloc.tcache_count=512:glibc.malloc.trim_threshold=268435456"
          + ":glibc.malloc.mmap_threshold=16777216:glibc.malloc.top_pad=16777216";

  /** Returns the config of a process that shares this machine with the others. */
  Map<String, String> createConfig(ProcessSpec process) {
    Map<String, String> config = createPortableConfig(process);
    if (process.role() == Role.NODE) {
      config.putIfAbsent(
          "query-memory",
          getMemoryShare(0.25, settings.options().nodeCount(), 256, 16_384) + "MiB");
    }
    return config;
  }

  /** Returns the part of the config that does not depend on this machine's memory. */
  Map<String, String> createPortableConfig(ProcessSpec process) {
    Map<String, String> config = new HashMap<>();
    config.put("data-directory", process.getDataDirectory().toString());
    config.put("listen-host", process.getHost());
    switch (process.role()) {
      case CATALOG -> {
        config.put("members", joinAddresses(Role.CATALOG, ProcessSpec::getMemberAddress));
        config.put("member-index", Integer.toString(process.index()));
        config.put("secret", settings.catalogSecret());
      }
      case STORE -> {
        config.put("members", joinAddresses(Role.STORE, ProcessSpec::getUrl));
        config.put("advertised-url", process.getUrl().toString());
        config.put("port", Integer.toString(process.port()));
        config.put("profile", settings.options().storeProfile());
        config.put("access-key-id", STORE_ACCESS_KEY_ID);
        config.put("secret-access-key", settings.storeSecret());
      }
      case NODE -> addNodeConfig(process, config);
    }
    return config;
  }

  /**
   * The heap limits add up to about half of the machine's memory. The rest is for DuckDB, the page
   * cache and a load generator.
   */
  List<String> createJvmOptions(ProcessSpec process) {
    ClusterOptions options = settings.options();
    long heapMebibytes =
        switch (process.role()) {
          case CATALOG -> getMemoryShare(0.06, options.catalogCount(), 256, 1024);
          case STORE -> getMemoryShare(0.10, options.storeCount(), 256, 4096);
          case NODE -> getMemoryShare(0.30, options.nodeCount(), 384, 8192);
        };
    List<String> jvmOptions = new ArrayList<>(COMMON_JVM_OPTIONS);
    jvmOptions.add("-Xmx" + heapMebibytes + "m");
    if (process.role() == Role.NODE) {
      jvmOptions.addAll(NODE_JVM_OPTIONS);
      String initialHeap = System.getenv("LOCKSTEP_CLUSTER_INITIAL_HEAP");
      if (initialHeap != null) {
        jvmOptions.add("-Xms" + initialHeap);
      }
      boolean usesZgc =
          Runtime.getRuntime().availableProcessors() >= MIN_ZGC_CORE_COUNT
              && heapMebibytes >= MIN_ZGC_HEAP_MEBIBYTES
              && options.jvmOptions().stream().noneMatch(COLLECTOR_OR_SMALL_HEAP.asPredicate());
      jvmOptions.addAll(usesZgc ? ZGC_OPTIONS : G1_OPTIONS);
      if ("Linux".equals(System.getProperty("os.name"))) {
        jvmOptions.add("-XX:+UseTransparentHugePages");
      }
    }
    jvmOptions.addAll(options.jvmOptions());
    return jvmOptions;
  }

  private void addNodeConfig(ProcessSpec node, Map<String, String> config) {
    ClusterOptions options = settings.options();
    config.put("name", node.getName());
    config.put("http-port", Integer.toString(node.port()));
    config.put("pg-port", Integer.toString(node.getPostgresPort()));
    config.put("rpc-port", Integer.toString(node.getRpcPort()));
    config.put("catalog", joinAddresses(Role.CATALOG, ProcessSpec::getMemberAddress));
    config.put("catalog-secret", settings.catalogSecret());
    config.put("cluster-secret", settings.clusterSecret());
    config.put("admin-token", settings.token());

    if (options.storeCount() > 0) {
      config.put("store", STORE_LOCATION);
      config.put("store-endpoints", joinAddresses(Role.STORE, ProcessSpec::getUrl));
      config.put("store-access-key-id", STORE_ACCESS_KEY_ID);
      config.put("store-secret-access-key", settings.storeSecret());
    }
    config.putAll(options.nodeOptions());
  }

  private long getMemoryShare(double fraction, int processCount, long min, long max) {
    return Math.clamp((long) (memoryMebibytes * fraction / processCount), min, max);
  }

  private String joinAddresses(Role role, Function<ProcessSpec, Object> getAddress) {
    return processes.stream()
        .filter(process -> process.role() == role)
        .map(process -> getAddress.apply(process).toString())
        .collect(Collectors.joining(","));
  }
}
