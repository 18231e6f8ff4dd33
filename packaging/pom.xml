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

  <artifactId>revmirror-packaging</artifactId>
  <packaging>pom</packaging>
  <description>The jars for applications, with internal libraries relocated.</description>

  <modules>
    <module>client</module>
    <module>server</module>
    <module>tools</module>
  </modules>

  <properties>
    <!-- Otherwise a rebuild would shade its own previous output. -->
    <maven.jar.forceCreation>true</maven.jar.forceCreation>
    <shade.sources>false</shade.sources>
  </properties>

  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <groupId>org.apache.maven.plugins</groupId>
          <artifactId>maven-shade-plugin</artifactId>
          <version>3.6.2</version>
          <configuration>
            <!-- The included modules are optional dependencies, which applications do not inherit. -->
            <createDependencyReducedPom>false</createDependencyReducedPom>
          </configuration>
          <executions>
            <execution>
              <id>relocate</id>
              <goals>
                <goal>shade</goal>
              </goals>
              <configuration>
                <createSourcesJar>${shade.sources}</createSourcesJar>
                <filters>
                  <filter>
                    <artifact>*:*</artifact>
                    <excludes>
                      <exclude>**/module-info.class</exclude>
                      <exclude>META-INF/INDEX.LIST</exclude>
                      <exclude>META-INF/MANIFEST.MF</exclude>
                      <!-- These would configure the application's own copy of a library. -->
                      <exclude>META-INF/io.netty.versions.properties</exclude>
                      <exclude>META-INF/native-image/**</exclude>
                      <exclude>META-INF/services/com.*</exclude>
                      <exclude>META-INF/services/reactor.*</exclude>
                    </excludes>
                  </filter>
                  <filter>
                    <artifact>io.netty:*:jar:linux-aarch_64</artifact>
                    <includes>
                      <include>META-INF/native/*</include>
                    </includes>
                  </filter>
                </filters>
                <relocations>
                  <relocation>
                    <pattern>io.netty</pattern>
                    <shadedPattern>io.revmirror.shaded.io.netty</shadedPattern>
                  </relocation>
                  <!-- Netty derives the name of its native library from its package. -->
                  <relocation>
                    <pattern>META-INF/native/libnetty</pattern>
                    <shadedPattern>META-INF/native/libio_revmirror_shaded_netty</shadedPattern>
                  </relocation>
                  <relocation>
                    <pattern>com.fasterxml.jackson.core</pattern>
                    <shadedPattern>io.revmirror.shaded.com.fasterxml.jackson.core</shadedPattern>
                  </relocation>
                  <relocation>
                    <pattern>com.dynatrace.hash4j</pattern>
                    <shadedPattern>io.revmirror.shaded.com.dynatrace.hash4j</shadedPattern>
                  </relocation>
                  <!-- The plugin rewrites the classes of multi-release jars, but not their paths. -->
                  <relocation>
                    <pattern>^(META-INF/versions/\d+/)com/</pattern>
                    <shadedPattern>$1io/revmirror/shaded/com/</shadedPattern>
                    <rawString>true</rawString>
                  </relocation>
                </relocations>
                <transformers>
                  <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                    <manifestEntries>
                      <Multi-Release>true</Multi-Release>
                    </manifestEntries>
                  </transformer>
                </transformers>
              </configuration>
            </execution>
          </executions>
        </plugin>
        <plugin>
          <groupId>org.moditect</groupId>
          <artifactId>moditect-maven-plugin</artifactId>
          <version>1.3.0.Final</version>
          <executions>
            <execution>
              <phase>package</phase>
              <goals>
                <goal>add-module-info</goal>
              </goals>
              <configuration>
                <overwriteExistingFiles>true</overwriteExistingFiles>
                <module>
                  <moduleInfoFile>src/main/module/module-info.java</moduleInfoFile>
                </module>
              </configuration>
            </execution>
          </executions>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>

  <profiles>
    <profile>
      <id>release</id>
      <properties>
        <shade.sources>true</shade.sources>
      </properties>
      <build>
        <plugins>
          <plugin>
            <groupId>org.apache.maven.plugins</groupId>
            <artifactId>maven-javadoc-plugin</artifactId>
            <configuration>
              <sourcepath>${javadoc.sourcepath}</sourcepath>
              <excludePackageNames>*.internal:*.internal.*</excludePackageNames>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
