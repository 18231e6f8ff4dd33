package io.revmirror.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.event.Level;

class ClassLinkerTest {
  @Test
  void linksTheClassesOfAJarAndSkipsItsModuleDescriptor() {
    assertThat(ClassLinker.linkClasses(Logger.class)).isGreaterThan(20);
  }

  @Test
  void skipsADirectoryOfClasses() {
    assertThat(ClassLinker.linkClasses(ClassLinkerTest.class)).isZero();
  }

  @Test
  void linksTheJarOfAClassWithoutACodeSourceLocation() throws IOException {
    byte[] bytecode;
    try (InputStream input = Level.class.getResourceAsStream("Level.class")) {
      bytecode = input.readAllBytes();
    }
    Class<?> member =
        new ClassLoader(Level.class.getClassLoader()) {
          Class<?> defineCopy() {
            return defineClass(Level.class.getName(), bytecode, 0, bytecode.length);
          }
        }.defineCopy();

    assertThat(member.getProtectionDomain().getCodeSource().getLocation()).isNull();
    assertThat(ClassLinker.linkClasses(member)).isEqualTo(ClassLinker.linkClasses(Logger.class));
  }
}
