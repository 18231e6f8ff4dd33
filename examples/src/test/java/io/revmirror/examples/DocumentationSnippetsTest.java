package io.revmirror.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Mirror;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles the Java blocks of the documentation, and runs them in order on an embedded store. */
class DocumentationSnippetsTest {
  private static final Pattern JAVA_BLOCK = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);
  private static final Pattern ENDPOINTS_CALL = Pattern.compile("endpoints\\(\\s*\"[^\"]*\"");
  private static final Table<String> DEVICES = Table.ofStrings("devices/");

  /** The parameters and fields are the context that the blocks assume. */
  private static final String CLASS_TEMPLATE =
      """
      import io.revmirror.client.*;
      import io.revmirror.engine.model.*;
      import io.revmirror.server.embedded.*;
      import java.nio.file.*;
      import java.time.*;
      import java.util.*;

      public class Snippets {
        record Device(String owner, int year) {
          Device withOwner(String newOwner) { return new Device(newOwner, year); }
        }

        static final Table<Device> devices = Table.ofJson("devices/", Device.class);
        static final Index<Device> byOwner = devices.getIndex("devices_by_owner_and_year");
        static final Map<String, Device> rows = Map.of("van-1", new Device("acme", 2020));
        static Mirror mirror;

        public static void runBlocks(Mirror client, String endpoints, Path temporaryDirectory)
            throws Exception {
          mirror = client;
          BLOCKS
        }
      }
      """;

  @TempDir Path directory;
  @AutoClose private EmbeddedCluster store;
  @AutoClose private Mirror mirror;

  @BeforeEach
  void startStore() throws IOException {
    store = EmbeddedCluster.start(directory.resolve("store"), 1);
    mirror = Mirror.builder().endpoints(store.getEndpoints()).connect();
  }

  @Test
  void readmeTransfersADevice() throws Exception {
    mirror.createIndex(IndexSpec.of("devices_by_owner", "devices/", IndexField.ofJson("/owner")));
    mirror.waitForIndex("devices_by_owner", Duration.ofMinutes(1));
    mirror.put(DEVICES, "truck-17", "{\"owner\":\"acme\"}");

    runSnippets(Path.of("../README.md"));
    assertThat(mirror.read(view -> view.get(DEVICES, "truck-17")).value())
        .contains("{\"owner\":\"globex\"}");
  }

  @Test
  void javaApiPageWritesItsDevices() throws Exception {
    runSnippets(Path.of("../docs/java-api.md"));
    assertThat(
            mirror.read(view -> view.find(DEVICES.getIndex("devices_by_owner_and_year"))).value())
        .extracting(Row::key)
        .containsExactly("van-1", "truck-17", "truck-18");
  }

  private void runSnippets(Path document) throws Exception {
    String blocks =
        JAVA_BLOCK
            .matcher(Files.readString(document))
            .results()
            .map(block -> "{\n" + block.group(1) + "}\n")
            .collect(Collectors.joining());
    Path source = directory.resolve("Snippets.java");
    Files.writeString(
        source,
        CLASS_TEMPLATE.replace(
            "BLOCKS", ENDPOINTS_CALL.matcher(blocks).replaceAll("endpoints(endpoints")));
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exitCode = ToolProvider.getSystemJavaCompiler().run(null, null, errors, source.toString());
    assertThat(exitCode).as(errors.toString(UTF_8)).isZero();

    try (URLClassLoader loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      loader
          .loadClass("Snippets")
          .getMethod("runBlocks", Mirror.class, String.class, Path.class)
          .invoke(
              null,
              mirror,
              store.getEndpoints().getFirst().toString(),
              directory.resolve("snippet"));
    }
  }
}
