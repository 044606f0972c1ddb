<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.ratchet</groupId>
    <artifactId>ratchet-parent</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>ratchet-reference</artifactId>

  <properties>
    <test.threads>true</test.threads>
    <test.forks>1</test.forks>
    <!-- This JVM lives long enough for the optimising compiler to pay.
         Its many servers size their pools by the cores, and thousands of threads make it crawl.
         So it sees few cores. With the default pool, JUnit would start further seeds while some wait. -->
    <test.compiler>-XX:+UseParallelGC -XX:ActiveProcessorCount=8 -Djunit.jupiter.execution.parallel.config.executor-service=worker_thread_pool</test.compiler>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.ratchet</groupId>
      <artifactId>ratchet-admin</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.ratchet</groupId>
      <artifactId>ratchet-archive</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.ratchet</groupId>
      <artifactId>ratchet-reconcile</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.ratchet</groupId>
      <artifactId>ratchet-simulator</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-testCompile</id>
            <configuration>
              <!-- A test jar of these fixtures would break builds that skip tests. -->
              <compileSourceRoots>
                <compileSourceRoot>${project.build.testSourceDirectory}</compileSourceRoot>
                <compileSourceRoot>${project.basedir}/../../directory/src/test/java/dev/ratchet/directory/fixture</compileSourceRoot>
                <compileSourceRoot>${project.basedir}/../../write/src/test/java/dev/ratchet/write/fixture</compileSourceRoot>
              </compileSourceRoots>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
