package io.revmirror.cli.data;

import io.revmirror.client.Query;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.engine.model.IndexDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "query",
    description = "Read the rows whose leading index fields have the given values.")
final class IndexQueryCommand extends QueryCommand {
  @Parameters(index = "0", paramLabel = "NAME")
  String name;

  @Parameters(index = "1..*", paramLabel = "VALUE")
  List<String> values = new ArrayList<>();

  @Override
  Query<byte[]> selectRows(View view) {
    Object[] typedValues =
        IntStream.range(0, values.size())
            .mapToObj(index -> parseValue(view, index, values.get(index)))
            .toArray();
    return Table.RAW.getIndex(name).select(typedValues);
  }

  @Override
  Object parseBound(View view, String text) {
    return parseValue(view, values.size(), text);
  }

  /**
   * Leaves {@code text} as it is if the index or field is missing, which the query then reports.
   */
  private Object parseValue(View view, int fieldIndex, String text) {
    return view.findIndex(name)
        .map(IndexDefinition::spec)
        .filter(spec -> fieldIndex < spec.fields().size())
        .map(spec -> IndexFieldSyntax.parseValue(spec.fields().get(fieldIndex), text))
        .orElse(text);
  }
}
