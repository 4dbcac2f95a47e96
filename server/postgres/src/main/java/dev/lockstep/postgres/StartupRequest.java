package dev.lockstep.postgres;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A valid StartupMessage.
 *
 * @param settings the session's defaults, including those inside the parameter {@code options}
 * @param protocolOptions the requested protocol extensions, none of which is supported
 * @param hasJwt whether the user name announces a JWT as the password
 */
record StartupRequest(
    int minorVersion, Map<String, String> settings, List<String> protocolOptions, boolean hasJwt) {
  private static final int MAJOR_VERSION = 3;
  private static final String LOGIN_NAME = "lockstep";
  private static final String JWT_LOGIN_NAME = "jwt";
  private static final Splitter OPTION_SPLITTER =
      Splitter.onPattern("(?<!\\\\)\\s+").omitEmptyStrings();

  static StartupRequest parse(int protocolVersion, Message packet) {
    int majorVersion = protocolVersion >>> Short.SIZE;
    if (majorVersion != MAJOR_VERSION) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "protocol version %d is not supported; use version 3", majorVersion);
    }
    Map<String, String> settings = new LinkedHashMap<>();
    List<String> protocolOptions = new ArrayList<>();
    for (String name = packet.readString(); !name.isEmpty(); name = packet.readString()) {
      String value = packet.readString();
      if (name.startsWith("_pq_.")) {
        protocolOptions.add(name);
      } else if (name.equals("options")) {
        parseOptions(value, settings);
      } else {
        settings.put(name, value);
      }
    }
    packet.expectEnd();
    String user = settings.remove("user");
    boolean hasJwt = JWT_LOGIN_NAME.equals(user);
    if (!hasJwt && !LOGIN_NAME.equals(user)) {
      throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.createError(
          "connect as user \"%s\", with a token as the password, or as \"%s\" with a JWT",
          LOGIN_NAME, JWT_LOGIN_NAME);
    }
    String database = Strings.nullToEmpty(settings.remove("database"));
    if (!database.isEmpty() && !database.equals(LOGIN_NAME)) {
      throw SqlState.INVALID_CATALOG_NAME.createError(
          "database \"%s\" does not exist; connect to \"%s\", whose schemas are the datasets",
          database, LOGIN_NAME);
    }
    return new StartupRequest(protocolVersion & 0xffff, settings, protocolOptions, hasJwt);
  }

  /** Parses {@code -c name=value} and {@code --name=value}. A backslash escapes a space. */
  private static void parseOptions(String options, Map<String, String> settings) {
    for (String word : OPTION_SPLITTER.split(options)) {
      String assignment = word.replaceFirst("^-[-c]", "").replaceAll("\\\\(.)", "$1");
      int separator = assignment.indexOf('=');
      if (separator > 0) {
        settings.put(
            assignment.substring(0, separator).replace('-', '_'),
            assignment.substring(separator + 1));
      } else if (!word.equals("-c")) {
        throw SqlState.SYNTAX_ERROR.createError("options has \"%s\"; expected -c name=value", word);
      }
    }
  }

  /** Tells a client that asked for more than protocol 3.0 to continue with that. */
  void negotiateVersion(MessageWriter writer) {
    if (minorVersion > 0 || !protocolOptions.isEmpty()) {
      writer.startMessage('v').putInt(MAJOR_VERSION << Short.SIZE).putInt(protocolOptions.size());
      protocolOptions.forEach(writer::putString);
      writer.finishMessage();
    }
  }
}
