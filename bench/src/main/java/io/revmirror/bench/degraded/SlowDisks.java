package io.revmirror.bench.degraded;

import com.sun.tools.attach.VirtualMachine;
import io.revmirror.bench.system.TemporaryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** Slows the syncs of child JVMs through a {@link SyncDelayAgent}, which needs no privileges. */
final class SlowDisks implements AutoCloseable {
  private final TemporaryDirectory directory;
  private final Path agentJar;

  /** The jar has only a manifest, which refers to the classes of the benchmarks. */
  SlowDisks() throws IOException {
    directory = new TemporaryDirectory();
    agentJar = directory.getPath().resolve("agent.jar");
    Manifest manifest = new Manifest();
    Map.of(
            "Manifest-Version",
            "1.0",
            "Agent-Class",
            SyncDelayAgent.class.getName(),
            "Class-Path",
            SyncDelayAgent.class.getProtectionDomain().getCodeSource().getLocation().toString(),
            "Can-Retransform-Classes",
            "true")
        .forEach(manifest.getMainAttributes()::putValue);
    new JarOutputStream(Files.newOutputStream(agentJar), manifest).close();
  }

  /** Call this before the warm-up, because it discards compiled code of {@code process}. */
  void loadAgent(ProcessHandle process) throws Exception {
    VirtualMachine machine = VirtualMachine.attach(Long.toString(process.pid()));
    try {
      machine.loadAgent(agentJar.toString(), getDelayFile(process).toString());
    } finally {
      machine.detach();
    }
  }

  void setSyncDelay(ProcessHandle process, int delayMillis) throws IOException {
    Files.write(getDelayFile(process), new byte[delayMillis]);
  }

  private Path getDelayFile(ProcessHandle process) {
    return directory.getPath().resolve("delay-" + process.pid());
  }

  @Override
  public void close() {
    directory.close();
  }
}
