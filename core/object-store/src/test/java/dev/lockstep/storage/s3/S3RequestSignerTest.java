package dev.lockstep.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.storage.RequestSigner;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only computes signatures, and sends no request. */
class S3RequestSignerTest {
  private static final String EXTRACT_HEADER = "x-amz-meta-snowball-auto-extract";
  private static final String COPY_HEADER = "x-amz-copy-source-if-match";

  private static Map<String, List<String>> signPut(String endpoint, String query) {
    S3Config config =
        S3Config.forEndpoints(
            "s3://bucket",
            List.of(URI.create(endpoint)),
            new S3Credentials("access-key", "secret-key"));
    return new S3RequestSigner(config, () -> Optional.of(Instant.parse("2001-02-03T04:05:06Z")))
        .signRequest(
            new RequestSigner.Request(
                "PUT", URI.create(endpoint + "/bucket/key" + query), "us-east-1", Map.of()));
  }

  @Test
  void signsWithTheTimeOfTheStore() {
    assertThat(signPut("https://store.example", "").get("X-Amz-Date"))
        .containsExactly("20010203T040506Z");
  }

  @Test
  void addsNoMetadataToAPart() {
    assertThat(signPut("https://store.example", "?partNumber=1&uploadId=a"))
        .containsKey(COPY_HEADER)
        .doesNotContainKey(EXTRACT_HEADER);
    assertThat(signPut("https://store.example", "")).containsKeys(COPY_HEADER, EXTRACT_HEADER);
  }

  @ParameterizedTest
  @CsvSource({
    "s3.us-east-1.amazonaws.com, false",
    "s3-fips.dualstack.us-east-1.amazonaws.com, false",
    "bucket.vpce-1a2b-3c4d.s3.us-east-1.vpce.amazonaws.com, false",
    "s3-minio-1.us-east-1.elb.amazonaws.com, true",
    "s3.us-east-1.amazonaws.com.example, true"
  })
  void guardsOnlyStoresOfOtherVendors(String host, boolean isGuarded) {
    assertThat(signPut("https://" + host, "").containsKey(COPY_HEADER)).isEqualTo(isGuarded);
  }
}
