package io.revmirror.packaging;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.Zstd;
import io.revmirror.client.Mirror;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;

/** Checks the contents and the module descriptor of the packaged jars. */
class ClientJarTest {
  private static final Pattern UNRELOCATED_REFERENCE =
      Pattern.compile("(?<!shaded/)(io/netty|com/dynatrace|com/fasterxml/jackson/core)/");

  @ParameterizedTest
  @ValueSource(classes = {Mirror.class, AdminClient.class, EmbeddedCluster.class})
  void classesReferOnlyToRelocatedLibraries(Class<?> type) throws IOException {
    try (ZipFile jar = new ZipFile(findJarFile(type))) {
      for (ZipEntry entry : Collections.list(jar.entries())) {
        if (entry.getName().endsWith(".class") && !entry.getName().contains("/jackson2/")) {
          String content = new String(jar.getInputStream(entry).readAllBytes(), ISO_8859_1);
          assertThat(entry.getName())
              .matches("(META-INF/versions/\\d+/)?io/revmirror/.*|module-info.class");
          assertThat(UNRELOCATED_REFERENCE.matcher(content).find()).as(entry.getName()).isFalse();
        }
      }
    }
  }

  @Test
  void clientJarHasNoOperatorTools() throws IOException {
    try (ZipFile jar = new ZipFile(findJarFile(Mirror.class))) {
      assertThat(jar.stream().map(ZipEntry::getName))
          .noneMatch(name -> name.matches(".*client[/.](internal/)?(admin|history|revert)[/.].*"));
    }
  }

  @Test
  void clientRunsOnTheModulePath(@TempDir Path directory) throws Exception {
    assertThat(runModularApplication("modular-application", List.of(Mirror.class), directory))
        .endsWith("Device[owner=acme]\n");
  }

  @Test
  void toolsRunOnTheModulePath(@TempDir Path directory) throws Exception {
    assertThat(
            runModularApplication(
                "modular-tool", List.of(Mirror.class, AdminClient.class), directory))
        .endsWith("1 node, role viewer\n");
  }

  /** Returns the output of the application in {@code src/test/NAME}. */
  private static String runModularApplication(String name, List<Class<?>> jarTypes, Path directory)
      throws Exception {
    String modulePath =
        Stream.concat(
                jarTypes.stream(),
                Stream.of(
                    ObjectMapper.class,
                    JsonParser.class,
                    JsonProperty.class,
                    Zstd.class,
                    Logger.class))
            .map(type -> findJarFile(type).getPath())
            .collect(Collectors.joining(File.pathSeparator));
    String classes = directory.resolve("classes").toString();
    String sources = "src/test/" + name + "/";
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "--module-path=" + modulePath,
                    "-d",
                    classes,
                    sources + "module-info.java",
                    sources + "application/Main.java"))
        .isZero();

    try (EmbeddedCluster store = EmbeddedCluster.start(directory, 1)) {
      Process process =
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "-XX:TieredStopAtLevel=1",
                  "--module-path=" + modulePath + File.pathSeparator + classes,
                  "--enable-native-access=io.revmirror.client,com.github.luben.zstd_jni",
                  "--module=application/application.Main",
                  store.getEndpoints().getFirst().toString(),
                  directory.resolve("backup").toString())
              .redirectErrorStream(true)
              .start();

      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
      return output;
    }
  }

  private static File findJarFile(Class<?> type) {
    return new File(
        URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }
}
