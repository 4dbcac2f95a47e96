<?xml version="1.0" encoding="UTF-8"?>
<!-- One logfmt line per event on stderr. LOCKSTEP_LOG_LEVEL sets the level of Lockstep's loggers. -->
<configuration>
  <conversionRule conversionWord="quoted" class="dev.lockstep.cli.logging.QuotingConverter"/>
  <contextListener class="ch.qos.logback.classic.jul.LevelChangePropagator">
    <resetJUL>true</resetJUL>
  </contextListener>

  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>time=%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} level=%level logger=%logger{0} message=%quoted(%message){}%replace( request_id=%X{request_id}){'^ request_id=$', ''}%replace( exception=%quoted(%exception{12}){}){'^ exception=""$', ''}%nopex%n</pattern>
    </encoder>
  </appender>

  <logger name="dev.lockstep" level="${LOCKSTEP_LOG_LEVEL:-INFO}"/>
  <!-- These log a stack trace for each connection attempt; Lockstep logs one line instead. -->
  <logger name="org.apache.zookeeper.ClientCnxn" level="OFF"/>
  <logger name="org.apache.zookeeper.ClientCnxnSocket" level="ERROR"/>
  <logger name="org.apache.zookeeper.client.StaticHostProvider" level="OFF"/>
  <logger name="org.apache.zookeeper.server.NIOServerCnxn" level="ERROR"/>
  <logger name="org.apache.zookeeper.server.quorum.QuorumCnxManager" level="ERROR"/>
  <!-- These warn about the intended configuration. -->
  <logger name="org.apache.zookeeper.server.ServerCnxnFactory" level="ERROR"/>
  <logger name="org.apache.zookeeper.server.persistence.FileTxnSnapLog" level="ERROR"/>
  <logger name="org.apache.zookeeper.server.quorum.auth.SaslQuorumServerCallbackHandler" level="ERROR"/>

  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
