package io.revmirror.cli.data;

import io.revmirror.client.Query;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "scan", description = "Read the rows whose keys start with a prefix.")
final class ScanCommand extends QueryCommand {
  @Parameters(paramLabel = "PREFIX")
  String prefix;

  @Override
  Query<byte[]> selectRows(View view) {
    return Table.RAW.selectPrefix(prefix);
  }

  @Override
  Object parseBound(View view, String text) {
    return text;
  }
}
