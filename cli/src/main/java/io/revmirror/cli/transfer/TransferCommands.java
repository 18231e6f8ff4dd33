package io.revmirror.cli.transfer;

import java.util.List;

/** The commands of this package. */
public final class TransferCommands {
  private TransferCommands() {}

  public static List<Class<?>> getTypes() {
    return List.of(ImportCommand.class, ExportCommand.class, WatchCommand.class);
  }
}
