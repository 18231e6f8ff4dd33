package io.revmirror.cli.data;

import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Read one row.")
final class GetCommand extends ReadCommand {
  @Parameters(paramLabel = "KEY")
  String key;

  @Override
  void readRows(View view, Consumer<Row<byte[]>> action) {
    view.getRow(Table.RAW, key).ifPresent(action);
  }
}
