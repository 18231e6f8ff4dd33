package io.revmirror.cli.data;

import java.util.List;

/** The commands of this package. */
public final class DataCommands {
  private DataCommands() {}

  public static List<Class<?>> getTypes() {
    return List.of(
        GetCommand.class,
        ScanCommand.class,
        PutCommand.class,
        PatchCommand.class,
        DeleteCommand.class,
        TransactionCommand.class,
        ResolveCommand.class,
        WaitPropagationCommand.class,
        IndexCommand.class,
        KeyspaceCommand.class,
        SchemaCommand.class);
  }
}
