package io.revmirror.cli.command;

import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;

/** Prints the version in the jar's manifest. */
@Command(name = "version", aliases = "--version", description = "Print the version.")
public final class VersionCommand extends Subcommand {
  @Override
  protected void run() {
    String version =
        Objects.requireNonNullElse(getClass().getPackage().getImplementationVersion(), "unknown");
    printResult(Map.of("version", version), "revmirror " + version);
  }
}
