package io.revmirror.bench.worker;

import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the worker processes on one machine. */
public final class WorkerOptions {
  @Option(
      names = "--tls-dir",
      paramLabel = "DIRECTORY",
      description = "Connect to the store with ca.pem, cert.pem and key.pem of DIRECTORY.")
  @Nullable Path tlsDirectory;

  @Option(
      names = "--worker-jvm-option",
      paramLabel = "OPTION",
      description = "An additional JVM option for the worker processes on this machine.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--host-name",
      paramLabel = "NAME",
      description =
          "The name by which `bench intervals` excludes this machine. Default: its address.")
  @Nullable String hostName;

  public @Nullable TlsConfig getTls() {
    return tlsDirectory == null ? null : TlsConfig.ofDirectory(tlsDirectory);
  }
}
