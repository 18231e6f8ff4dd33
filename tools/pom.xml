<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.revmirror</groupId>
    <artifactId>revmirror-parent</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>revmirror-tools-core</artifactId>
  <description>AdminClient, continuous backups and Revert. Applications use the packaged revmirror-tools.</description>

  <dependencies>
    <dependency>
      <groupId>io.revmirror</groupId>
      <artifactId>revmirror-client-core</artifactId>
    </dependency>
  </dependencies>
</project>
