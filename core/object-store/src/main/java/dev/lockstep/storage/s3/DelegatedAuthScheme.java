package dev.lockstep.storage.s3;

import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.RequestSigner;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.scheme.AuthScheme;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;

/** Replaces the SDK's Signature Version 4 with a {@link RequestSigner}. */
final class DelegatedAuthScheme
    implements AuthScheme<AwsCredentialsIdentity>, HttpSigner<AwsCredentialsIdentity> {
  /** The SDK calls no signer for anonymous credentials, and searches the host if it has none. */
  static final AwsCredentialsProvider UNUSED_CREDENTIALS =
      StaticCredentialsProvider.create(AwsBasicCredentials.create("unused", "unused"));

  private final RequestSigner delegate;

  DelegatedAuthScheme(RequestSigner delegate) {
    this.delegate = delegate;
  }

  @Override
  public String schemeId() {
    return AwsV4AuthScheme.SCHEME_ID;
  }

  @Override
  public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
    return UNUSED_CREDENTIALS;
  }

  @Override
  public HttpSigner<AwsCredentialsIdentity> signer() {
    return this;
  }

  @Override
  public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
    SdkHttpRequest head = request.request();
    Map<String, List<String>> headers =
        fetchSignature(
            new RequestSigner.Request(
                head.method().name(),
                head.getUri(),
                request.requireProperty(AwsV4HttpSigner.REGION_NAME),
                head.headers()));
    return SignedRequest.builder()
        .request(head.copy(builder -> headers.forEach(builder::putHeader)))
        .payload(request.payload().orElse(null))
        .build();
  }

  private Map<String, List<String>> fetchSignature(RequestSigner.Request request) {
    try {
      return delegate.signRequest(request);
    } catch (LockstepException e) {
      throw e.getCode().isRetryable()
          ? SdkClientException.create("cannot get a signature: " + e.getMessage(), e)
          : e;
    }
  }

  @Override
  public CompletableFuture<AsyncSignedRequest> signAsync(
      AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
    throw new UnsupportedOperationException("only synchronous clients use this scheme");
  }
}
