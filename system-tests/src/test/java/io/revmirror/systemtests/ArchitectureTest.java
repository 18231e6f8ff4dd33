package io.revmirror.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.JavaType;
import com.tngtech.archunit.core.domain.properties.HasModifiers;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the module boundaries that docs/architecture.md describes. */
final class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.revmirror");

  /** The tools are in a module of their own, but under the client's package. */
  private static final DescribedPredicate<JavaClass> IS_TOOL =
      resideInAnyPackage(
          "io.revmirror.client.admin..",
          "io.revmirror.client.history..",
          "io.revmirror.client.internal.admin..",
          "io.revmirror.client.internal.history..",
          "io.revmirror.client.internal.revert..");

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
        .definedBy(resideInAPackage("io.revmirror.client..").and(not(IS_TOOL)))
        .layer("tools")
        .definedBy(IS_TOOL)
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
        .whereLayer("tools")
        .mayOnlyAccessLayers("engine", "protocol", "client")
        .whereLayer("etcd-api")
        .mayOnlyAccessLayers("engine", "protocol", "server")
        .check(CLASSES);
  }

  @Test
  void packagesAreAcyclic() {
    slices().matching("io.revmirror.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void clientApiMentionsOnlyExportedTypes() throws IOException {
    String descriptor = readDescriptor("client") + readDescriptor("tools");
    Predicate<JavaClass> isExported =
        type -> descriptor.contains("exports " + type.getPackageName() + ";");
    List<JavaClass> apiClasses =
        CLASSES
            .that(
                resideInAPackage("io.revmirror.client..")
                    .and(resideOutsideOfPackage("..internal..")))
            .stream()
            .filter(ArchitectureTest::isVisible)
            .toList();

    assertThat(apiClasses).isNotEmpty();
    for (JavaClass apiClass : apiClasses) {
      assertThat(
              streamSignatureTypes(apiClass)
                  .flatMap(type -> type.getAllInvolvedRawTypes().stream())
                  .filter(
                      type ->
                          type.getName().matches("io[.](revmirror|netty).*")
                              && !isExported.test(type)))
          .as("unexported types in %s", apiClass.getName())
          .isEmpty();
    }
  }

  @Test
  void clientModuleExportsEachPackageThatTheToolsUse() throws IOException {
    String descriptor = readDescriptor("client");

    assertThat(
            CLASSES.that(IS_TOOL).stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .map(dependency -> dependency.getTargetClass().getBaseComponentType())
                .filter(not(IS_TOOL))
                .map(JavaClass::getPackageName)
                .filter(
                    name -> name.matches("(io[.](revmirror|netty)|com[.](fasterxml|dynatrace)).*"))
                .distinct())
        .isNotEmpty()
        .allMatch(
            name ->
                descriptor.contains("exports " + name + ";")
                    || descriptor.contains("exports " + name + " to"),
            "is exported in packaging/client/src/main/module/module-info.java");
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

  private static String readDescriptor(String jarName) throws IOException {
    return Files.readString(Path.of("../packaging", jarName, "src/main/module/module-info.java"));
  }

  private static Stream<JavaType> streamSignatureTypes(JavaClass type) {
    List<JavaType> types = new ArrayList<>(type.getAllClassesSelfIsAssignableTo());
    type.getFields().stream()
        .filter(ArchitectureTest::isVisible)
        .forEach(field -> types.add(field.getType()));
    for (JavaCodeUnit unit : type.getCodeUnits()) {
      if (isVisible(unit)) {
        types.add(unit.getReturnType());
        types.addAll(unit.getParameterTypes());
      }
    }
    return types.stream();
  }

  private static boolean isVisible(HasModifiers element) {
    return element.getModifiers().contains(JavaModifier.PUBLIC)
        || element.getModifiers().contains(JavaModifier.PROTECTED);
  }
}
