package dev.lockstep.common;

import java.nio.file.Path;

/**
 * The PEM files of a process's TLS identity.
 *
 * @param certificate the certificate chain, valid for the advertised host
 * @param privateKey the unencrypted PKCS #8 key
 * @param trustedCertificate the authority that signed the certificates of the other processes
 */
public record TlsFiles(Path certificate, Path privateKey, Path trustedCertificate) {}
