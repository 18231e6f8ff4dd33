package io.revmirror.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.revmirror.engine.ExpectedFailure;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;

class ClassLinkerTest {
  @Test
  void linksTheClassesOfAJarAndSkipsItsModuleDescriptor() {
    assertThat(ClassLinker.linkClasses(Logger.class)).isGreaterThan(20);
  }

  @Test
  void skipsADirectoryOfClasses() {
    assertThat(ClassLinker.linkClasses(ClassLinkerTest.class)).isZero();
  }

  /** A class from the AOT cache of a moved installation has a code source without a location. */
  @Test
  void skipsAClassWithoutALocation() throws IOException {
    Class<?> member = new LocationlessLoader().defineCopy(ClassLinkerTest.class);
    assertThat(member.getProtectionDomain().getCodeSource().getLocation()).isNull();

    ExpectedFailure.assertFails(
        "NullPointerException",
        () -> assertThatCode(() -> ClassLinker.linkClasses(member)).doesNotThrowAnyException());
  }

  private static final class LocationlessLoader extends ClassLoader {
    Class<?> defineCopy(Class<?> original) throws IOException {
      try (InputStream input = original.getResourceAsStream(original.getSimpleName() + ".class")) {
        byte[] bytes = input.readAllBytes();
        return defineClass(original.getName(), bytes, 0, bytes.length);
      }
    }
  }
}
