package io.revmirror.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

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
}
