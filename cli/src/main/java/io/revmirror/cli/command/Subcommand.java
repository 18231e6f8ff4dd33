package io.revmirror.cli.command;

import io.revmirror.client.Client;
import io.revmirror.protocol.ErrorCode;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The base of every command. A command prints its result, or throws for {@link CommandRunner}. */
public abstract class Subcommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  protected abstract void run() throws Exception;

  @Override
  public final Integer call() throws Exception {
    ShutdownDelay.setJsonOutput(getInvocation().isJson());
    run();
    return ExitCode.OK;
  }

  protected final Invocation getInvocation() {
    return (Invocation) spec.root().userObject();
  }

  protected final Client getClient() {
    return getInvocation().getClient();
  }

  /** Returns standard output, which is for results only. */
  protected final PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }

  /** Flushes standard output, and fails if any write to it has failed. */
  protected final void requireWritableOutput() {
    if (getOutput().checkError()) {
      throw new CommandException(ErrorCode.STORAGE_FAILURE, "cannot write to standard output");
    }
  }

  /** Returns standard error, which is for progress and diagnostics. */
  protected final PrintWriter getErrorOutput() {
    return spec.commandLine().getErr();
  }

  /**
   * Prints {@code result} with snake_case names under {@code --json}, and otherwise {@code text}.
   */
  protected final void printResult(Object result, String text) {
    getOutput().println(getInvocation().isJson() ? Json.toLine(result) : text);
  }
}
