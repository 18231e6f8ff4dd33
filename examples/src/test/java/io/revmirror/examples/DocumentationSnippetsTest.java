package io.revmirror.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.RejectedException;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.embedded.EmbeddedCluster;
import io.revmirror.server.quota.Quotas;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary.Failure;

/** Compiles the Java blocks of the documentation, and runs them in order on an embedded store. */
class DocumentationSnippetsTest {
  private static final Pattern JAVA_BLOCK = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);
  private static final Pattern SOURCE_FILE =
      Pattern.compile(
          "\\A(?:package (?<package>[\\w.]+);\\s+)?import .*?\\n(?:public )?(?:class|record) (?<class>\\w+)",
          Pattern.DOTALL);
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
  private volatile Quotas quotas = Quotas.UNLIMITED;

  @BeforeEach
  void startStore() throws IOException {
    store =
        EmbeddedCluster.start(
            directory.resolve("store"), 1, null, config -> config.withQuotaSource(_ -> quotas));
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
  void partialMirrorsPageCopiesAPermissionToAnotherTable() throws Exception {
    mirror.createKeyspace("permissions/");
    mirror.put(Table.ofStrings("permissions/"), "ann/truck-17", "{}");

    runSnippets(Path.of("../docs/partial-mirrors.md"));
    assertThat(mirror.read(view -> view.get(Table.ofStrings("unlocks/"), "truck-17")).value())
        .contains("ann");
  }

  @Test
  void changeFeedPageReceivesItsCommit() throws Exception {
    runSnippets(Path.of("../docs/change-feed.md"));
    assertThat(mirror.read(view -> view.get(DEVICES, "truck-17")).value().orElseThrow())
        .contains("globex");
  }

  @Test
  void javaApiPageWritesItsDevices() throws Exception {
    runSnippets(Path.of("../docs/java-api.md"));
    assertThat(
            mirror.read(view -> view.find(DEVICES.getIndex("devices_by_owner_and_year"))).value())
        .extracting(Row::key)
        .containsExactly("van-1", "truck-17", "truck-18");
  }

  @Test
  void revocationPageRevokesOnAnotherMirror() throws Exception {
    try (URLClassLoader loader = compileBlocks(Path.of("../docs/revocation.md"));
        Mirror other =
            Mirror.builder()
                .endpoints(store.getEndpoints())
                .revisionFloor(new RevisionFloor())
                .connect()) {
      Class<?> accessControl = loader.loadClass("AccessControl");
      Method grantAccess =
          accessControl.getMethod("grantAccess", Client.class, String.class, String.class);
      Method hasAccess =
          accessControl.getMethod("hasAccess", Client.class, String.class, String.class);
      Method revokeUser =
          accessControl.getMethod("revokeUser", Client.class, String.class, String.class);
      grantAccess.invoke(null, other, "ann", "billing");
      grantAccess.invoke(null, other, "anna", "billing");

      assertThat(revokeUser.invoke(null, mirror, "ann", "OPS-7")).isEqualTo(1L);
      assertThat(hasAccess.invoke(null, other, "ann", "billing")).isEqualTo(false);
      assertThat(hasAccess.invoke(null, other, "anna", "billing")).isEqualTo(true);
      assertThatThrownBy(() -> grantAccess.invoke(null, other, "ann", "billing"))
          .hasCauseInstanceOf(RejectedException.class);
      other.put(Table.ofStrings("grants/"), "ann/billing", "{}");
      assertThat(hasAccess.invoke(null, other, "ann", "billing")).isEqualTo(false);
    }
  }

  @Test
  void permissionsPageFollowsGroupsAndDenials() throws Exception {
    try (URLClassLoader loader = compileBlocks(Path.of("../docs/permissions.md"))) {
      runStatements(loader);
      Class<?> type = loader.loadClass("Permissions");
      Object permissions = type.getConstructor(Client.class).newInstance(mirror);
      Method hasAccess = type.getMethod("hasAccess", String.class, String.class);
      Method addMember = type.getMethod("addMember", String.class, String.class);
      Method share = type.getMethod("shareResource", String.class, String.class, String.class);
      assertThat(hasAccess.invoke(permissions, "user:ann", "wiki")).isEqualTo(false);
      assertThat(hasAccess.invoke(permissions, "user:bob", "payroll")).isEqualTo(false);

      addMember.invoke(permissions, "group:ops", "group:staff");
      addMember.invoke(permissions, "group:staff", "group:ops");
      assertThat(hasAccess.invoke(permissions, "user:ann", "payroll")).isEqualTo(false);
      assertThat(hasAccess.invoke(permissions, "user:an", "wiki")).isEqualTo(false);
      assertThat(share.invoke(permissions, "user:ann", "user:bob", "wiki")).isEqualTo(true);

      mirror.put(Table.ofStrings("blocked/"), "user:ann", "{}");
      assertThat(hasAccess.invoke(permissions, "user:ann", "wiki")).isEqualTo(false);
      assertThat(hasAccess.invoke(permissions, "user:bob", "wiki")).isEqualTo(true);
    }
  }

  @Test
  void tutorialPassesItsOwnTests() throws Exception {
    try (URLClassLoader loader = compileBlocks(Path.of("../docs/tutorial.md"))) {
      SummaryGeneratingListener listener = new SummaryGeneratingListener();
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request()
                  .selectors(selectClass(loader.loadClass("com.example.PermissionServiceTest")))
                  .build(),
              listener);
      assertThat(listener.getSummary().getFailures()).map(Failure::getException).isEmpty();
      assertThat(listener.getSummary().getTestsSucceededCount()).isEqualTo(5);
      runStatements(loader);
    }
  }

  @Test
  void tutorialRevokesAUserAtAQuota() throws Exception {
    try (URLClassLoader loader = compileBlocks(Path.of("../docs/tutorial.md"))) {
      Class<?> type = loader.loadClass("com.example.PermissionService");
      Object service = type.getConstructor(Mirror.class).newInstance(mirror);
      mirror.put(
          Table.ofStrings("grants/"),
          "ann/billing",
          "{\"user\":\"ann\",\"resource\":\"billing\",\"role\":\"admin\","
              + "\"expiresAt\":\"9000-01-01T00:00:00Z\"}");
      for (int index = 0; index < 20; index++) {
        mirror.put(Table.ofStrings("padding/"), "row" + index, "x".repeat(250_000));
      }
      quotas = new Quotas(4 << 20, Quotas.UNLIMITED_BYTES, Quotas.UNLIMITED_BYTES);
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> mirror.put(DEVICES, UUID.randomUUID().toString(), "{}"))
                      .isInstanceOfSatisfying(
                          RejectedException.class,
                          e -> assertThat(e.getCode()).isEqualTo(ErrorCode.QUOTA_EXCEEDED)));

      assertThat(
              type.getMethod("revokeUser", String.class, String.class)
                  .invoke(service, "ann", "OPS-7"))
          .isEqualTo(1L);
    }
  }

  private void runSnippets(Path document) throws Exception {
    try (URLClassLoader loader = compileBlocks(document)) {
      runStatements(loader);
    }
  }

  /** A block with imports is a source file. The others are statements in its package. */
  private URLClassLoader compileBlocks(Path document) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("-d", directory.toString()));
    StringBuilder imports = new StringBuilder();
    StringBuilder statements = new StringBuilder();
    for (MatchResult match : JAVA_BLOCK.matcher(Files.readString(document)).results().toList()) {
      String block = match.group(1);
      Matcher sourceFile = SOURCE_FILE.matcher(block);
      if (sourceFile.find()) {
        arguments.add(writeSource(sourceFile.group("class"), block));
        if (sourceFile.group("package") != null) {
          imports.append("import " + sourceFile.group("package") + ".*;\n");
        }
      } else {
        statements.append(
            "{\n" + ENDPOINTS_CALL.matcher(block).replaceAll("endpoints(endpoints") + "}\n");
      }
    }
    arguments.add(writeSource("Snippets", imports + CLASS_TEMPLATE.replace("BLOCKS", statements)));
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new));
    assertThat(exitCode).as(errors.toString(UTF_8)).isZero();
    return new URLClassLoader(new URL[] {directory.toUri().toURL()});
  }

  private String writeSource(String className, String source) throws IOException {
    return Files.writeString(directory.resolve(className + ".java"), source).toString();
  }

  private void runStatements(ClassLoader loader) throws ReflectiveOperationException {
    loader
        .loadClass("Snippets")
        .getMethod("runBlocks", Mirror.class, String.class, Path.class)
        .invoke(
            null, mirror, store.getEndpoints().getFirst().toString(), directory.resolve("snippet"));
  }
}
