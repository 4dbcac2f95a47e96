<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.lockstep</groupId>
    <artifactId>lockstep-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>lockstep-protocol</artifactId>
  <description>What nodes share with Java 17 clients: error codes, the protocol version, backoff and TLS.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
