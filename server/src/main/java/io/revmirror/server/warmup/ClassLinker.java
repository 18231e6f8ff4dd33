package io.revmirror.server.warmup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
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
      // A class from the AOT cache of a moved installation has no code source location.
      URL resource = member.getResource("/" + member.getName().replace('.', '/') + CLASS_SUFFIX);
      List<String> names =
          requireNonNull(resource).openConnection() instanceof JarURLConnection connection
              ? listClassNames(connection)
              : List.of();
      for (String name : names) {
        // Reflection links a class without running its initializer, which could deadlock.
        var _ = Class.forName(name, false, member.getClassLoader()).getDeclaredConstructors();
      }
      return names.size();
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("cannot link the classes beside " + member, e);
    }
  }

  private static List<String> listClassNames(JarURLConnection connection) throws IOException {
    connection.setUseCaches(false); // A cached file is shared, and must not be closed.
    try (JarFile jar = connection.getJarFile()) {
      return jar.stream()
          .map(JarEntry::getName)
          .filter(name -> name.endsWith(CLASS_SUFFIX) && !name.contains("-"))
          .map(name -> name.substring(0, name.length() - CLASS_SUFFIX.length()).replace('/', '.'))
          .toList();
    }
  }
}
