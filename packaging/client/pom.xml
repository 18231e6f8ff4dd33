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

  <artifactId>revmirror-client</artifactId>
  <description>Mirror and StoreClient.</description>

  <properties>
    <javadoc.sourcepath>${project.basedir}/../../client/src/main/java</javadoc.sourcepath>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.revmirror</groupId>
      <artifactId>revmirror-client-core</artifactId>
      <optional>true</optional>
    </dependency>
    <!-- Not relocated, because it binds the application's classes and reads their annotations. -->
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <!-- Not relocated, because its native symbols contain the class names. -->
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-core</artifactId>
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
              <artifactSet>
                <includes>
                  <include>io.revmirror</include>
                  <include>io.netty</include>
                  <include>com.fasterxml.jackson.core:jackson-core</include>
                  <include>com.dynatrace.hash4j</include>
                </includes>
              </artifactSet>
              <filters combine.children="append">
                <filter>
                  <artifact>io.revmirror:revmirror-client-core</artifact>
                  <excludes>
                    <exclude>**/codec/jackson2/*.class</exclude>
                  </excludes>
                </filter>
              </filters>
            </configuration>
          </execution>
          <!-- These classes call the application's mapper, so they keep its jackson-core. -->
          <execution>
            <id>add-jackson2-binding</id>
            <goals>
              <goal>shade</goal>
            </goals>
            <configuration>
              <artifactSet>
                <includes>
                  <include>io.revmirror:revmirror-client-core</include>
                </includes>
              </artifactSet>
              <filters>
                <filter>
                  <artifact>io.revmirror:revmirror-client-core</artifact>
                  <includes>
                    <include>io/revmirror/client/internal/codec/jackson2/*.class</include>
                  </includes>
                </filter>
              </filters>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>org.moditect</groupId>
        <artifactId>moditect-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
