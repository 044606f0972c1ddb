<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.ratchet</groupId>
    <artifactId>ratchet-parent</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>ratchet-transfer</artifactId>

  <dependencies>
    <dependency>
      <groupId>dev.ratchet</groupId>
      <artifactId>ratchet-directory</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ratchet</groupId>
      <artifactId>ratchet-disk</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ratchet</groupId>
      <artifactId>ratchet-peer</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
