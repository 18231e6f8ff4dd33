<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.revmirror</groupId>
    <artifactId>revmirror-packaging</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>revmirror-server</artifactId>
  <description>EmbeddedCluster, for the tests of applications.</description>

  <properties>
    <javadoc.sourcepath>${project.basedir}/../../server/src/main/java</javadoc.sourcepath>
  </properties>

  <dependencies>
    <!-- Contains the engine, the protocol and the relocated libraries. -->
    <dependency>
      <groupId>io.revmirror</groupId>
      <artifactId>revmirror-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.revmirror</groupId>
      <artifactId>revmirror-server-core</artifactId>
      <optional>true</optional>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.apache.maven.plugins</groupId>
        <artifactId>maven-shade-plugin</artifactId>
        <executions>
          <execution>
            <id>relocate</id>
            <configuration>
              <!-- Schemas need ICU's character properties, and none of its locale data. -->
              <filters combine.children="append">
                <filter>
                  <artifact>com.ibm.icu:icu4j</artifact>
                  <excludes>
                    <exclude>com/ibm/icu/impl/data/icudata/*/*</exclude>
                    <exclude>**/*.res</exclude>
                  </excludes>
                </filter>
              </filters>
              <!-- The schema validator uses the relocated jackson-core, so it needs its own databind. -->
              <relocations combine.children="append">
                <relocation>
                  <pattern>com.fasterxml.jackson.databind</pattern>
                  <shadedPattern>io.revmirror.shaded.com.fasterxml.jackson.databind</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>com.fasterxml.jackson.annotation</pattern>
                  <shadedPattern>io.revmirror.shaded.com.fasterxml.jackson.annotation</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>com.networknt</pattern>
                  <shadedPattern>io.revmirror.shaded.com.networknt</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>com.ethlo</pattern>
                  <shadedPattern>io.revmirror.shaded.com.ethlo</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>com.google.re2j</pattern>
                  <shadedPattern>io.revmirror.shaded.com.google.re2j</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>com.ibm.icu</pattern>
                  <shadedPattern>io.revmirror.shaded.com.ibm.icu</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>^jsv-messages</pattern>
                  <shadedPattern>revmirror-jsv-messages</shadedPattern>
                  <rawString>true</rawString>
                </relocation>
              </relocations>
            </configuration>
          </execution>
        </executions>
        <configuration>
          <artifactSet>
            <includes>
              <include>io.revmirror:revmirror-raft</include>
              <include>io.revmirror:revmirror-server-core</include>
              <include>com.ethlo.time:itu</include>
              <include>com.fasterxml.jackson.core:jackson-annotations</include>
              <include>com.fasterxml.jackson.core:jackson-databind</include>
              <include>com.google.re2j:re2j</include>
              <include>com.ibm.icu:icu4j</include>
              <include>com.networknt:json-schema-validator</include>
            </includes>
          </artifactSet>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
