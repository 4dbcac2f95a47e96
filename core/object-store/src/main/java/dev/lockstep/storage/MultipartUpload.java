package dev.lockstep.storage;

/** An unfinished upload. Its parts occupy storage but do not appear in object listings. */
public record MultipartUpload(String key, String uploadId) {}
