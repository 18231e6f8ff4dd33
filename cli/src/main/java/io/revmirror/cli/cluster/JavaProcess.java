package io.revmirror.cli.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command line of a child JVM with this JVM's runtime and class path. */
public final class JavaProcess {
  private JavaProcess() {}

  public static ProcessBuilder createBuilder(
      List<String> jvmOptions, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("-Dio.netty.jfr.enabled=false");
    command.add("-Dio.netty.leakDetection.level=disabled");
    command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    command.addAll(jvmOptions);
    command.add(mainClass);
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    // ProcessHandle reports only the first 4 KiB of a command line, which -cp could fill.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }
}
