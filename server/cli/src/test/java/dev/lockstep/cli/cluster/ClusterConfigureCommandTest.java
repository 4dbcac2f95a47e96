package dev.lockstep.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterConfigureCommandTest {
  @TempDir private Path directory;

  @Test
  void addsNodeWithoutChangingOtherConfigs() throws IOException {
    String hosts =
        "\uFEFF# test\r\ncatalog c1\r\nSTORE s1 profile=s3\r\n\r\nnode n1 duties=query # first\r\n";
    assertThat(configure(hosts).exitCode()).isZero();
    List<String> firstNode = readConfig("n1.node");

    assertThat(configure("node n0\n" + hosts).exitCode()).isZero();

    assertThat(readConfig("n1.node"))
        .isEqualTo(firstNode)
        .contains("duties=query", "catalog=c1\\:2181", "store-endpoints=http\\://s1\\:7500");
    assertThat(readConfig("s1.store")).contains("profile=s3");
    assertThat(ClusterFile.read(directory).getNodeUrls())
        .extracting(Object::toString)
        .containsExactly("http://n0:7400", "http://n1:7400");
  }

  @Test
  void keepsOptionsThatAreNotGivenAgain() throws IOException {
    String hosts = "catalog c1\nstore s1\nnode n1\n";
    assertThat(
            configure(
                    hosts,
                    "--data-root=/mnt/disk",
                    "--node-option=cache-size=1GiB",
                    "--node-option=retention=2h")
                .exitCode())
        .isZero();

    assertThat(configure(hosts + "node n2", "--node-option=retention=3h").exitCode()).isZero();

    assertThat(readConfig("s1.store")).contains("data-directory=/mnt/disk/data/store-0");
    assertThat(readConfig("n2.node"))
        .contains("data-directory=/mnt/disk/node", "cache-size=1GiB", "retention=3h");
  }

  @Test
  void addressesNodeWithCertificateByHttps() throws IOException {
    assertThat(
            configure("catalog c1\nstore s1\nnode n1", "--node-option=tls-certificate=/node.pem")
                .exitCode())
        .isZero();

    assertThat(ClusterFile.read(directory).getNodeUrls())
        .extracting(Object::toString)
        .containsExactly("https://n1:7400");
  }

  @Test
  void addressesStoreWithCertificateByHttps() throws IOException {
    String store = "store %s tls-certificate=/store.pem\n";
    assertThat(
            configure("catalog c1\nnode n1\n" + store.formatted("s1") + store.formatted("s2"))
                .exitCode())
        .isZero();

    String urls = "https\\://s1\\:7500,https\\://s2\\:7500";
    assertThat(readConfig("s1.store"))
        .contains("advertised-url=https\\://s1\\:7500", "members=" + urls);
    assertThat(readConfig("n1.node")).contains("store-endpoints=" + urls);
    assertThat(ClusterFile.read(directory).processes())
        .extracting(process -> String.valueOf(process.url()))
        .contains("https://s1:7500", "https://s2:7500", "http://n1:7400");
  }

  @Test
  void addressesEachProcessAtThePortOnItsLine() throws IOException {
    assertThat(configure("catalog c1\nstore s1 port=9000\nnode n1 http-port=8000").exitCode())
        .isZero();

    assertThat(readConfig("s1.store")).contains("advertised-url=http\\://s1\\:9000");
    assertThat(readConfig("n1.node"))
        .contains("store-endpoints=http\\://s1\\:9000", "pg-port=8001");
    assertThat(ClusterFile.read(directory).getNodeUrls())
        .extracting(Object::toString)
        .containsExactly("http://n1:8000");
  }

  /** A node's setting would lengthen the period again after each {@code retention set}. */
  @Test
  void writesNoRetentionUnlessItIsGiven() throws IOException {
    assertThat(configure("catalog c1\nstore s1\nnode n1").exitCode()).isZero();

    assertThat(readConfig("n1.node")).noneMatch(line -> line.startsWith("retention"));
  }

  @Test
  void namesMalformedLine() {
    assertThatThrownBy(() -> HostList.parse(List.of("catalog c1", "node n1:7400")))
        .hasMessageContaining("line 2");
    assertThatThrownBy(() -> HostList.parse(List.of("node n1", "node n1")))
        .hasMessageContaining("repeats node n1");
  }

  private CommandResult configure(String hosts, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("hosts"), hosts);
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of("cluster", "configure", "--dir", directory, "--hosts", file),
                Stream.of(options))
            .toArray());
  }

  private List<String> readConfig(String name) throws IOException {
    return Files.readAllLines(directory.resolve(name + ".properties")).stream()
        .filter(line -> !line.startsWith("#"))
        .toList();
  }
}
