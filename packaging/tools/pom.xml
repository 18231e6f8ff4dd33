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

  <artifactId>revmirror-tools</artifactId>
  <description>AdminClient, continuous backups and Revert, for the programs of operators.</description>

  <properties>
    <javadoc.sourcepath>${project.basedir}/../../tools/src/main/java</javadoc.sourcepath>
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
      <artifactId>revmirror-tools-core</artifactId>
      <optional>true</optional>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.apache.maven.plugins</groupId>
        <artifactId>maven-shade-plugin</artifactId>
        <configuration>
          <artifactSet>
            <includes>
              <include>io.revmirror:revmirror-tools-core</include>
            </includes>
          </artifactSet>
        </configuration>
      </plugin>
      <plugin>
        <groupId>org.moditect</groupId>
        <artifactId>moditect-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
