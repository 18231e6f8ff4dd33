package io.revmirror.cli.admin;

import java.util.List;

/** The commands of this package. */
public final class AdminCommands {
  private AdminCommands() {}

  /** Returns the commands that connect to a running cluster. */
  public static List<Class<?>> getTypes() {
    return List.of(
        InitCommand.class,
        StatusCommand.class,
        ReadyCommand.class,
        CompactCommand.class,
        VerifyCommand.class,
        BackupCommand.class,
        MemberCommand.class,
        IdentityCommand.class,
        TransferLeadershipCommand.class,
        SafeToStopCommand.class,
        RecoverCommand.class,
        VouchCommand.class);
  }
}
