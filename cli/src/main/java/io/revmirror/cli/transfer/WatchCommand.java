package io.revmirror.cli.transfer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.Json;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.cli.command.UsageException;
import io.revmirror.cli.data.JsonRow;
import io.revmirror.cli.data.OriginFormat;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.client.internal.sync.StreamListener;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "watch", description = "Print each change to the keys that start with a prefix.")
final class WatchCommand extends Subcommand implements StreamListener {
  @Parameters(
      paramLabel = "PREFIX",
      arity = "0..1",
      description = "Default: all keys, or those of --keyspace.")
  String prefix = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop after the commit that has change N.")
  long maxChangeCount = Long.MAX_VALUE;

  @Option(
      names = "--after",
      paramLabel = "REVISION",
      description = "Start after this revision. Default: the current one.")
  long afterRevision;

  @Option(
      names = "--origin",
      description =
          "Start each line with the commit's time, identity and reason. --json always has them.")
  boolean showsOrigin;

  @Option(
      names = "--commits",
      description =
          "Print a line after each commit's last change. --json always marks that change.")
  boolean showsCommits;

  @Option(
      names = "--keyspace",
      paramLabel = "PREFIX",
      description =
          "Receive only this keyspace, as a certificate with key prefixes must. Repeat it for several.")
  List<String> keyspaces = new ArrayList<>();

  private long changeCount;

  @Override
  protected void run() {
    ShutdownDelay.markReadOnly();
    if (maxChangeCount < 1) {
      throw new UsageException("--limit must be positive: " + maxChangeCount);
    }
    if (afterRevision < 0) {
      throw new UsageException("--after must not be negative: " + afterRevision);
    }
    Scope scope = keyspaces.isEmpty() ? Scope.ALL : Scope.of(keyspaces.toArray(String[]::new));
    if (!prefix.isEmpty() && !scope.containsKey(Keys.fromString(prefix))) {
      throw new CommandException(
          ErrorCode.OUT_OF_SCOPE,
          "prefix '%s' is not inside one of the keyspaces %s".formatted(prefix, scope));
    }
    ClusterSelector selector =
        new ClusterSelector(getInvocation().getEndpoints(), getInvocation().getExpectedClusterId());
    try (Environment environment = SystemEnvironment.create(getInvocation().getTlsConfig());
        ChangeStream stream = new ChangeStream(environment, selector, scope)) {
      ShutdownDelay.joinUntilSignal(
          stream.follow(afterRevision, OptionalLong.empty(), this).getCompletion());
    }
  }

  @Override
  public void onStart(long revision) {
    getErrorOutput().println("watching after revision " + revision);
  }

  @Override
  public boolean onBatch(ChangeBatch batch) {
    byte[] keyPrefix = Keys.fromString(prefix);
    ChangeCursor cursor = batch.openCursor();
    while (changeCount < maxChangeCount && cursor.nextCommit()) {
      boolean hasChange = cursor.getRevision() > afterRevision && nextChange(cursor, keyPrefix);
      while (hasChange) {
        changeCount++;
        if (getInvocation().isJson()) {
          ObjectNode change = createJson(cursor);
          hasChange = nextChange(cursor, keyPrefix);
          getOutput().print((hasChange ? change : change.put("last_in_commit", true)) + "\n");
        } else {
          getOutput().print(formatText(cursor, formatChange(cursor)));
          hasChange = nextChange(cursor, keyPrefix);
          if (!hasChange && showsCommits) {
            getOutput().print(formatText(cursor, cursor.getRevision() + "\tcommit"));
          }
        }
      }
    }
    return !getOutput().checkError() && changeCount < maxChangeCount;
  }

  /** Moves to the commit's next change of a row under {@code keyPrefix}, if there is one. */
  private static boolean nextChange(ChangeCursor cursor, byte[] keyPrefix) {
    while (cursor.nextChange()) {
      if (cursor.isRowChange() && cursor.hasKeyPrefix(keyPrefix)) {
        return true;
      }
    }
    return false;
  }

  private String formatText(ChangeCursor cursor, String columns) {
    return (showsOrigin ? OriginFormat.formatColumns(cursor.getOrigin()) + "\t" : "")
        + columns
        + "\n";
  }

  private static String formatChange(ChangeCursor cursor) {
    String key = TerminalText.formatBytes(cursor.copyKey());
    return cursor.getType() == ChangeType.PUT_ROW
        ? cursor.getRevision()
            + "\tput\t"
            + key
            + "\t"
            + TerminalText.formatBytes(cursor.copyRow().value())
        : cursor.getRevision() + "\tdelete\t" + key;
  }

  private static ObjectNode createJson(ChangeCursor cursor) {
    boolean isPut = cursor.getType() == ChangeType.PUT_ROW;
    StoredRow stored =
        isPut ? cursor.copyRow() : new StoredRow(cursor.copyKey(), new byte[0], 0, 0, 0);
    ObjectNode row =
        Json.MAPPER.valueToTree(
            JsonRow.fromRow(
                new Row<>(
                    Table.RAW,
                    stored.key(),
                    stored.value(),
                    stored.createRevision(),
                    stored.modRevision(),
                    stored.version())));
    ObjectNode change =
        Json.MAPPER
            .createObjectNode()
            .put("revision", cursor.getRevision())
            .put("op", isPut ? "put" : "delete");
    change.setAll(isPut ? row : row.retain("key", "key_base64"));
    return OriginFormat.addMembers(change, cursor.getOrigin());
  }
}
