<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.ratchet</groupId>
  <artifactId>ratchet-parent</artifactId>
  <version>0.6.0</version>
  <packaging>pom</packaging>

  <modules>
    <module>model</module>
    <module>platform</module>
    <module>replication</module>
    <module>schema</module>
    <module>directory</module>
    <module>security</module>
    <module>interop</module>
    <module>history</module>
    <module>reconcile</module>
    <module>ldap</module>
    <module>disk</module>
    <module>peer</module>
    <module>transfer</module>
    <module>server</module>
    <module>readonly</module>
    <module>client</module>
    <module>lab</module>
    <module>bench</module>
    <module>admin</module>
    <module>cli</module>
    <module>simulator</module>
    <module>fuzz</module>
    <module>system-tests</module>
  </modules>

  <properties>
    <test.compiler>-XX:TieredStopAtLevel=1</test.compiler>
    <!-- One test JVM for every eight cores, and at least one. Each runs one test at a time. -->
    <test.forks>0.125C</test.forks>
    <test.threads>false</test.threads>
    <test.mode>same_thread</test.mode>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <netty.version>4.2.21.Final</netty.version>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>io.netty</groupId>
        <artifactId>netty-bom</artifactId>
        <version>${netty.version}</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>com.github.ben-manes.caffeine</groupId>
        <artifactId>caffeine</artifactId>
        <version>3.3.1</version>
      </dependency>
      <dependency>
        <groupId>com.unboundid</groupId>
        <artifactId>unboundid-ldapsdk</artifactId>
        <version>7.0.6</version>
      </dependency>
      <dependency>
        <groupId>info.picocli</groupId>
        <artifactId>picocli</artifactId>
        <version>4.7.7</version>
      </dependency>
      <dependency>
        <groupId>com.tngtech.archunit</groupId>
        <artifactId>archunit</artifactId>
        <version>1.4.1</version>
      </dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency>
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
      <version>1.0.1</version>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>6.1.3</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.27.7</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.5.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <argLine>${test.compiler} --add-exports=java.base/jdk.internal.module=ALL-UNNAMED --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Djava.library.path=${maven.multiModuleProjectDirectory}/security/target/native/${os.arch}</argLine>
          <forkCount>${test.forks}</forkCount>
          <properties>
            <configurationParameters>
              junit.jupiter.execution.timeout.default = 10 m
              junit.jupiter.execution.timeout.threaddump.enabled = true
              junit.jupiter.execution.parallel.enabled = ${test.threads}
              junit.jupiter.execution.parallel.mode.default = ${test.mode}
            </configurationParameters>
          </properties>
          <!-- For a test that ignores the interrupt at its own limit. -->
          <forkedProcessTimeoutInSeconds>7200</forkedProcessTimeoutInSeconds>
          <failIfNoSpecifiedTests>false</failIfNoSpecifiedTests>
        </configuration>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <version>3.11.0</version>
        <configuration>
          <java>
            <googleJavaFormat>
              <version>2.0.0</version>
            </googleJavaFormat>
          </java>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- The launcher's build, kept apart from the tests' so that both can run at once. -->
    <profile>
      <id>dist</id>
      <build>
        <directory>target/dist</directory>
      </build>
    </profile>
    <!-- Error Prone on all code and NullAway on the source. The launcher builds without them. -->
    <profile>
      <id>lint</id>
      <build>
        <!-- Maven would skip classes that it has compiled without the linters. -->
        <directory>target/lint</directory>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <showWarnings>true</showWarnings>
              <compilerArgs>
                <arg>-Werror</arg>
                <arg>-XDcompilePolicy=simple</arg>
                <arg>-XDaddTypeAnnotationsToSymbol=true</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <arg>-Xplugin:ErrorProne -Xep:NullAway:ERROR -XepOpt:NullAway:AnnotatedPackages=dev.ratchet -Xep:ArrayRecordComponent:OFF -Xep:BadInstanceof:OFF</arg>
              </compilerArgs>
              <annotationProcessorPaths>
                <path>
                  <groupId>com.google.errorprone</groupId>
                  <artifactId>error_prone_core</artifactId>
                  <version>2.53.0</version>
                </path>
                <path>
                  <groupId>com.uber.nullaway</groupId>
                  <artifactId>nullaway</artifactId>
                  <version>0.14.4</version>
                </path>
              </annotationProcessorPaths>
            </configuration>
            <executions>
              <execution>
                <id>default-testCompile</id>
                <configuration>
                  <compilerArgs combine.self="override">
                    <arg>-Werror</arg>
                    <arg>-XDcompilePolicy=simple</arg>
                    <arg>-XDaddTypeAnnotationsToSymbol=true</arg>
                    <arg>--should-stop=ifError=FLOW</arg>
                    <arg>-Xplugin:ErrorProne -Xep:NullAway:OFF -XepOpt:NullAway:AnnotatedPackages=dev.ratchet -Xep:ArrayRecordComponent:OFF -Xep:BadInstanceof:OFF</arg>
                  </compilerArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
