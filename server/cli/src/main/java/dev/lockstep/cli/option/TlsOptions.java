package dev.lockstep.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.common.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The TLS identity of a server process. */
public final class TlsOptions {
  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description = "The PEM certificate chain for the advertised host. Enables TLS.")
  private @Nullable Path certificate;

  @Option(
      names = "--tls-private-key",
      paramLabel = "FILE",
      description = "The unencrypted PKCS #8 PEM key of the certificate.")
  private @Nullable Path privateKey;

  @Option(
      names = "--tls-trusted-certificate",
      paramLabel = "FILE",
      description =
          "The PEM authority that signed the other processes' certificates (default: the"
              + " certificate itself).")
  private @Nullable Path trustedCertificate;

  /** Returns the files, or null if TLS is off. */
  public @Nullable TlsFiles getTlsFiles() {
    if (certificate == null && privateKey == null && trustedCertificate == null) {
      return null;
    }
    if (certificate == null || privateKey == null) {
      throw new IllegalArgumentException("TLS needs both --tls-certificate and --tls-private-key");
    }
    TlsFiles files =
        new TlsFiles(
            certificate, privateKey, Objects.requireNonNullElse(trustedCertificate, certificate));
    for (Path file : List.of(files.certificate(), files.privateKey(), files.trustedCertificate())) {
      checkArgument(Files.isReadable(file), "cannot read the TLS file %s", file);
    }
    return files;
  }
}
