package io.revmirror.server.warmup;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Links the classes of a jar before they are used. The compiler assumes that an interface has no
 * implementations but the linked ones, so a class that first appears with a node's leadership would
 * discard the whole compiled write path. See journal/failover.md.
 */
final class ClassLinker {
  private static final String CLASS_SUFFIX = ".class";

  private ClassLinker() {}

  /** Returns how many classes the jar of {@code member} has, or 0 if it is not from a jar. */
  static int linkClasses(Class<?> member) {
    try {
      Path path = Path.of(member.getProtectionDomain().getCodeSource().getLocation().toURI());
      List<String> names = Files.isRegularFile(path) ? listClassNames(path) : List.of();
      for (String name : names) {
        // Reflection links a class without running its initializer, which could deadlock.
        var _ = Class.forName(name, false, member.getClassLoader()).getDeclaredConstructors();
      }
      return names.size();
    } catch (IOException | URISyntaxException | ClassNotFoundException e) {
      throw new IllegalStateException("cannot link the classes beside " + member, e);
    }
  }

  private static List<String> listClassNames(Path path) throws IOException {
    try (JarFile jar = new JarFile(path.toFile())) {
      return jar.stream()
          .map(JarEntry::getName)
          .filter(name -> name.endsWith(CLASS_SUFFIX) && !name.contains("-"))
          .map(name -> name.substring(0, name.length() - CLASS_SUFFIX.length()).replace('/', '.'))
          .toList();
    }
  }
}
