package dev.lockstep.server.auth;

/**
 * The token id of a verified JWT. It has all that a session, or the executor of a forwarded query,
 * needs to check that the JWT is still valid.
 */
record JwtId(String hash, long expiryEpochSecond, String keyId, String issuer) {
  private static final String PREFIX = "jwt:";

  static boolean isJwtId(String tokenId) {
    return tokenId.startsWith(PREFIX);
  }

  static JwtId parse(String tokenId) {
    String[] fields = tokenId.split(":", 5);
    return new JwtId(fields[1], Long.parseLong(fields[2]), fields[3], fields[4]);
  }

  String toTokenId() {
    return PREFIX + hash + ":" + expiryEpochSecond + ":" + keyId + ":" + issuer;
  }
}
