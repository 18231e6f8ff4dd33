package io.revmirror.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.ObjectInputStream;
import org.junit.jupiter.api.Test;

/** Checks the module boundaries that docs/architecture.md describes. */
final class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.revmirror");

  @Test
  void modulesUseOnlyTheirDeclaredDependencies() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("engine")
        .definedBy("io.revmirror.engine..")
        .layer("raft")
        .definedBy("io.revmirror.raft..")
        .layer("protocol")
        .definedBy("io.revmirror.protocol..")
        .layer("server")
        .definedBy("io.revmirror.server..")
        .layer("client")
        .definedBy("io.revmirror.client..")
        .optionalLayer("etcd-api")
        .definedBy("io.revmirror.etcd..")
        .layer("cli")
        .definedBy("io.revmirror.cli..")
        .whereLayer("engine")
        .mayNotAccessAnyLayer()
        .whereLayer("raft")
        .mayNotAccessAnyLayer()
        .whereLayer("protocol")
        .mayOnlyAccessLayers("engine")
        .whereLayer("server")
        .mayOnlyAccessLayers("engine", "raft", "protocol")
        .whereLayer("client")
        .mayOnlyAccessLayers("engine", "protocol")
        .whereLayer("etcd-api")
        .mayOnlyAccessLayers("engine", "protocol", "server")
        .check(CLASSES);
  }

  @Test
  void consensusCoreHasNoThreadsOrIo() {
    noClasses()
        .that()
        .resideInAPackage("io.revmirror.raft..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.channels..", "java.nio.file..")
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(Thread.class)
        .check(CLASSES);
  }

  @Test
  void replicatedLogicReadsNoSystemClock() {
    noClasses()
        .that()
        .resideInAnyPackage("io.revmirror.raft..", "io.revmirror.server..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(CLASSES);
  }

  @Test
  void productNeverUsesJavaDeserialization() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.revmirror.systemtests..")
        .should()
        .dependOnClassesThat()
        .areAssignableTo(ObjectInputStream.class)
        .check(CLASSES);
  }

  @Test
  void onlyEtcdApiUsesGrpc() {
    noClasses()
        .that()
        .resideOutsideOfPackages("io.revmirror.etcd..", "io.revmirror.systemtests..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.grpc..")
        .check(CLASSES);
  }
}
