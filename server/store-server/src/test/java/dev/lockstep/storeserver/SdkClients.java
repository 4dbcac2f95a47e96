package dev.lockstep.storeserver;

import java.net.URI;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** AWS SDK clients with default settings, as another application would use them. */
public final class SdkClients {
  private SdkClients() {}

  public static S3ClientBuilder createBuilder(URI endpoint) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(
                    TestCluster.CREDENTIALS.accessKeyId(),
                    TestCluster.CREDENTIALS.secretAccessKey())));
  }
}
