<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.ratchet</groupId>
    <artifactId>ratchet-parent</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>ratchet-simulator</artifactId>

  <properties>
    <!-- These tests run long enough to repay the optimising compiler. -->
    <test.compiler>-XX:+UseParallelGC</test.compiler>
    <!-- They share nothing, so one JVM runs them on all cores. -->
    <test.forks>1</test.forks>
    <test.threads>true</test.threads>
    <test.mode>concurrent</test.mode>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.ratchet</groupId>
      <artifactId>ratchet-disk</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>simulator</finalName>
  </build>
</project>
