<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.springframework.boot</groupId>
    <artifactId>spring-boot-starter-parent</artifactId>
    <version>3.5.16</version>
    <relativePath/>
  </parent>

  <groupId>io.revmirror</groupId>
  <artifactId>revmirror-boot3-tests</artifactId>
  <version>0.7.0</version>
  <description>Tests the packaged jars beside older versions of Netty, Jackson, Micrometer and zstd-jni.</description>

  <properties>
    <java.version>25</java.version>
    <argLine>--enable-native-access=ALL-UNNAMED -XX:TieredStopAtLevel=1</argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.revmirror</groupId>
      <artifactId>revmirror-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.revmirror</groupId>
      <artifactId>revmirror-tools</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Serves HTTP with Netty 4.1 and its epoll transport. -->
    <dependency>
      <groupId>org.springframework.boot</groupId>
      <artifactId>spring-boot-starter-webflux</artifactId>
    </dependency>
    <dependency>
      <groupId>org.springframework.boot</groupId>
      <artifactId>spring-boot-starter-actuator</artifactId>
    </dependency>
    <!-- The oldest supported version, that of Kafka 3.5. -->
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
      <version>1.5.5-1</version>
    </dependency>
    <dependency>
      <groupId>io.revmirror</groupId>
      <artifactId>revmirror-server</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
