package dev.lockstep.distribution;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.graph.Graph;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.lockstep.commit.CommitService;
import dev.lockstep.common.MonotonicClock;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Enforces the module boundaries. A module is named by its package below {@code dev.lockstep}. */
final class ArchitectureTest {
  /** Each module, and the modules that it may use directly or through those. */
  private static final String LAYERS =
      """
      format: common
      storage: common
      catalog: common
      catalogserver: commit
      storeserver: common
      parquet: format
      staging: parquet storage
      input: staging
      client: input
      commit: format storage catalog
      scan: parquet storage
      executor: scan sql
      sql: format
      duckdb: scan sql
      query: duckdb executor
      transaction: commit query input
      maintenance: commit query input
      cluster: commit
      server: transaction maintenance cluster input
      postgres: server
      iceberg: server
      benchmark: cli
      chaos: client cli
      differential
      cli: server postgres iceberg catalogserver storeserver client
      """;

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.lockstep");

  @Test
  void dependenciesPointDownward() {
    Graph<String> layers = parseLayers();
    Set<String> modules =
        CLASSES.stream().map(ArchitectureTest::getModule).collect(Collectors.toSet());
    assertThat(Graphs.hasCycle(layers)).isFalse();
    assertThat(modules).isSubsetOf(layers.nodes());

    for (String module : modules) {
      String[] allowedPackages =
          Graphs.reachableNodes(layers, module).stream()
              .map(ArchitectureTest::toPackagePattern)
              .toArray(String[]::new);
      noClasses()
          .that()
          .resideInAPackage(toPackagePattern(module))
          .should()
          .dependOnClassesThat(
              resideInAPackage("dev.lockstep..").and(not(resideInAnyPackage(allowedPackages))))
          .check(CLASSES);
    }
  }

  @Test
  void sdksStayInTheirAdapters() {
    checkOnlyUsedIn("org.apache.zookeeper..", "catalog.zookeeper", "catalogserver");
    checkOnlyUsedIn("software.amazon.awssdk..", "storage.s3");
    checkOnlyUsedIn("org.duckdb..", "duckdb", "query", "benchmark", "differential");
    checkOnlyUsedIn("org.apache.iceberg..", "iceberg");
    checkOnlyUsedIn("picocli..", "cli", "benchmark", "chaos", "differential");
    checkOnlyUsedIn("ch.qos.logback..", "cli");
  }

  @Test
  void formatUsesNoClockAndNoNetwork() {
    noClasses()
        .that()
        .resideInAPackage(toPackagePattern("format"))
        .should()
        .dependOnClassesThat()
        .resideInAPackage("java.net..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Clock.class, InstantSource.class, MonotonicClock.class)
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .check(CLASSES);
  }

  /** The committer of {@code CommitService} would give a principal's token the shared keys. */
  @Test
  void endpointsUseTheCommitterOfTheirCaller() {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPackagePattern("server.api"),
            toPackagePattern("postgres"),
            toPackagePattern("iceberg"))
        .should()
        .callMethod(CommitService.class, "getCommitter")
        .check(CLASSES);
  }

  private static void checkOnlyUsedIn(String libraryPackage, String... adapterPackages) {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            Arrays.stream(adapterPackages)
                .map(ArchitectureTest::toPackagePattern)
                .toArray(String[]::new))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackage)
        .check(CLASSES);
  }

  private static Graph<String> parseLayers() {
    MutableGraph<String> layers = GraphBuilder.directed().build();
    for (String line : LAYERS.lines().toList()) {
      List<String> names = Splitter.onPattern(":? ").splitToList(line);
      layers.addNode(names.getFirst());
      names.stream().skip(1).forEach(dependency -> layers.putEdge(names.getFirst(), dependency));
    }
    return layers;
  }

  private static String getModule(JavaClass type) {
    return Splitter.on('.').splitToList(type.getPackageName()).get(2);
  }

  private static String toPackagePattern(String relativePackage) {
    return "dev.lockstep." + relativePackage + "..";
  }
}
