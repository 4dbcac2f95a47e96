package dev.lockstep.storage.s3;

import dev.lockstep.common.PemFiles;
import dev.lockstep.storage.RequestSigner;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SystemPropertyTlsKeyManagersProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Builds the SDK clients. Each has its own connection pool, so a frozen endpoint fills one. */
final class S3Clients {
  static final int MAX_CONNECTIONS_PER_ENDPOINT = 1024;
  static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);

  /** S3 closes idle connections after about 20 s; reusing one then would cost a retry. */
  static final Duration MAX_IDLE_TIME = Duration.ofSeconds(15);

  private S3Clients() {}

  static List<S3Client> createClients(
      S3Config config,
      ShardHints hints,
      MemberCountInterceptor interceptor,
      WritePositionInterceptor positionInterceptor) {
    if (config.endpoints().isEmpty()) {
      // Imported files can be in buckets of other regions.
      return List.of(
          createBuilder(config, interceptor, positionInterceptor)
              .crossRegionAccessEnabled(true)
              .build());
    }
    return config.endpoints().stream()
        .map(
            url -> {
              S3ClientBuilder builder = createBuilder(config, interceptor, positionInterceptor);
              CompletableFuture<S3Client> client = new CompletableFuture<>();
              client.complete(
                  builder
                      .overrideConfiguration(
                          builder.overrideConfiguration().toBuilder()
                              .addExecutionInterceptor(hints.createInterceptor(client::join))
                              .build())
                      .endpointOverride(url)
                      .forcePathStyle(true)
                      .build());
              return client.join();
            })
        .toList();
  }

  private static S3ClientBuilder createBuilder(
      S3Config config,
      MemberCountInterceptor interceptor,
      WritePositionInterceptor positionInterceptor) {
    // Uploads and, through the plug-in, deletes carry an MD5, and readers verify each reference, so
    // the SDK's other checksums would be redundant.
    // "Expect: 100-continue" would add a round trip to every PUT.
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(createHttpClientBuilder(config))
            .addPlugin(LegacyMd5Plugin.create())
            .region(Region.of(config.region()))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(
                service -> service.chunkedEncodingEnabled(false).expectContinueEnabled(false))
            .overrideConfiguration(
                override ->
                    override
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .addExecutionInterceptor(new SignedRequestInterceptor())
                        .addExecutionInterceptor(interceptor)
                        .addExecutionInterceptor(positionInterceptor));
    RequestSigner signer = config.signer();
    return signer == null
        ? builder.credentialsProvider(createCredentialsProvider(config))
        : builder
            .credentialsProvider(DelegatedAuthScheme.UNUSED_CREDENTIALS)
            .putAuthScheme(new DelegatedAuthScheme(signer));
  }

  static Apache5HttpClient.Builder createHttpClientBuilder(S3Config config) {
    Apache5HttpClient.Builder httpClient =
        Apache5HttpClient.builder()
            .maxConnections(MAX_CONNECTIONS_PER_ENDPOINT)
            .connectionTimeout(CONNECT_TIMEOUT)
            .socketTimeout(SOCKET_TIMEOUT)
            .connectionMaxIdleTime(MAX_IDLE_TIME)
            .expectContinueEnabled(false);
    if (config.trustedCertificate() != null) {
      TrustManager[] trustManagers = PemFiles.loadTrustManagers(config.trustedCertificate());
      httpClient.tlsTrustManagersProvider(() -> trustManagers);
    }
    return httpClient;
  }

  static AwsCredentialsProvider createCredentialsProvider(S3Config config) {
    S3Credentials credentials = config.credentials();
    return credentials == null
        ? DefaultCredentialsProvider.builder().build()
        : StaticCredentialsProvider.create(
            AwsBasicCredentials.create(credentials.accessKeyId(), credentials.secretAccessKey()));
  }

  /** Returns whether a system property or an environment variable gives the clients a proxy. */
  static boolean hasProxy() {
    return ProxyConfiguration.builder().build().host() != null;
  }

  /** Returns a factory that trusts the same certificates as the clients. */
  static SSLSocketFactory createTlsSocketFactory(S3Config config) {
    Path certificate = config.trustedCertificate();
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          SystemPropertyTlsKeyManagersProvider.create().keyManagers(),
          certificate == null ? null : PemFiles.loadTrustManagers(certificate),
          null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a TLS context", e);
    }
  }
}
