package dev.lockstep.storage;

/** The classes of requests that S3 bills separately. */
public enum RequestType {
  PUT,
  GET,
  HEAD,
  LIST,
  DELETE
}
