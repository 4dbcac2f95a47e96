package dev.lockstep.cli.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Derives each process's config file and JVM options from the settings. No I/O. */
record ProcessConfigs(
    ClusterSettings settings, List<ProcessSpec> processes, long memoryMebibytes, int coreCount) {
  static final String STORE_ACCESS_KEY_ID = "lockstep";
  static final String STORE_LOCATION = "s3://lockstep/warehouse";
  private static final int MIN_CORE_SHARE = 4;

  /** Returns the config of a process that shares this machine with the others. */
  Map<String, String> createConfig(ProcessSpec process) {
    Map<String, String> config = createPortableConfig(process);
    if (process.role() == Role.NODE) {
      config.putIfAbsent(
          "query-memory",
          getMemoryShare(0.25, settings.options().nodeCount(), 256, 16_384) + "MiB");
      config.putIfAbsent(
          "query-threads",
          Integer.toString(computeCoreShare(coreCount, settings.options().nodeCount())));
    }
    return config;
  }

  /** Returns the part of the config that does not depend on this machine's memory. */
  Map<String, String> createPortableConfig(ProcessSpec process) {
    Map<String, String> config = new HashMap<>();
    config.put("data-directory", process.getDataDirectory().toString());
    config.put("listen-host", process.getHost());
    settings.options().findZone(process.index()).ifPresent(zone -> config.put("zone", zone));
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
          case NODE -> getMemoryShare(0.375, options.nodeCount(), 384, 24_576);
        };
    List<String> jvmOptions = new ArrayList<>();
    jvmOptions.add("-Xmx" + heapMebibytes + "m");
    if (process.role() == Role.NODE) {
      jvmOptions.add(
          "-Djdk.virtualThreadScheduler.parallelism="
              + computeCoreShare(coreCount, options.nodeCount()));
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

  /**
   * Several nodes divide three quarters of the cores. With a carrier per core each, their requests
   * would queue in the kernel, which favors no short one. See journal/cold-start-capacity.md.
   */
  static int computeCoreShare(int coreCount, int nodeCount) {
    return nodeCount <= 1
        ? coreCount
        : Math.max(coreCount * 3 / 4 / nodeCount, Math.min(coreCount, MIN_CORE_SHARE));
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
