package io.revmirror.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.revmirror.cli.CommandRun;
import io.revmirror.cli.Main;
import io.revmirror.cli.command.Json;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportExportTest {
  private static EmbeddedCluster cluster;
  private static StoreClient client;
  @TempDir Path directory;

  @BeforeAll
  static void startStore(@TempDir Path storeDirectory) throws IOException {
    cluster = EmbeddedCluster.start(storeDirectory, 1);
    client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect();
    CommandRun.start(
            cluster.getEndpoints(),
            "index",
            "create",
            "by_owner",
            "--prefix",
            "indexed/",
            "--field",
            "/owner")
        .waitForOutput();
  }

  @AfterAll
  static void stopStore() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"jsonl", "csv", "tsv"})
  void exportAndImportPreserveEveryByte(String extension) {
    List<byte[]> samples = new ArrayList<>(List.of(new byte[] {0, -1, -2}));
    Stream.of(
            "", " padded ", "'quoted", "=1+1", "007", "a,\"b\"\r\nc", "\uFEFFé😀", "{\"n\": 1.10}")
        .map(Keys::fromString)
        .forEach(samples::add);
    for (byte[] sample : samples) {
      client.put(Keys.concat(Keys.fromString(extension), sample), sample);
    }
    client.put(Keys.fromString(extension + "large"), new byte[Limits.MAX_VALUE_BYTES]);
    Path file = directory.resolve("rows." + extension);

    CommandRun.start(cluster.getEndpoints(), "export", file, "--prefix", extension).waitForOutput();
    CommandRun.start(cluster.getEndpoints(), "import", file, "--prefix", "copy/").waitForOutput();

    assertThat(readRows("copy/" + extension))
        .hasSize(samples.size() + 1)
        .isEqualTo(readRows(extension));
    assertThat(CommandRun.start(cluster.getEndpoints(), "export", file).waitForError())
        .contains("file exists");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"=1+1", "+1", "-1", "@SUM(A1)", " =1", "007", "1e5", "TRUE", "Mar-1", "'"})
  void csvEscapesWhatASpreadsheetWouldInterpret(String text) {
    assertThat(CsvCell.encodeBytes(Keys.fromString(text)))
        .isEqualTo(new CsvCell("'" + text, "escaped"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,owner,year\n007,\"'a,b\",2020\n8,,\n",
        "id, owner, year\n007, \"'a,b\", 2020\n8, , \n",
        "\uFEFFid;owner;year\r\n007;'a,b;2020\r\n8;;",
        "sep=;\rFleet report;;\r;;\r\"id\"; owner ;year;;\r007;'a,b; 2020;;\r;;;;\r8;;;;\r\r",
        "id\towner\tyear\n\n007\t'a,b\t2020\n8\t\t\n"
      })
  void spreadsheetVariantsGiveTheSameRows(String content) throws IOException {
    String prefix = UUID.randomUUID() + "/";

    importText("rows.csv", content, "--key-field=id --type=year=integer --prefix=" + prefix)
        .waitForOutput();

    assertThat(readRows(prefix))
        .isEqualTo(
            Map.of(
                "007", "{\"id\":\"007\",\"owner\":\"'a,b\",\"year\":2020}", "8", "{\"id\":\"8\"}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {",", ";", "\t", "|", ", "})
  void quotedNamesAndCellsAreReadExactly(String delimiter) throws IOException {
    Random random = new Random(1);
    List<String> fragments = List.of("\n", "\r\n", "\r", "\"", ",", ";", "\t", "|", " ", "id");
    Supplier<String> randomText =
        () ->
            random
                .ints(4, 0, fragments.size())
                .mapToObj(fragments::get)
                .collect(Collectors.joining("", "<", ">"));
    for (int fileIndex = 0; fileIndex < 2000; fileIndex++) {
      String name = randomText.get();
      String cell = randomText.get();
      String content =
          Stream.of(List.of(randomText.get()), List.of(name, "id"), List.of(cell, "7"))
              .map(
                  row ->
                      row.stream()
                          .map(text -> '"' + text.replace("\"", "\"\"") + '"')
                          .collect(Collectors.joining(delimiter)))
              .collect(Collectors.joining(fragments.get(random.nextInt(3))));
      RowParser parser =
          new CsvRowParser(
              new BufferedReader(Reader.of(content)),
              new CsvOptions(KeyTemplate.ofField("id"), Map.of(), QuoteMode.ENCLOSING, null),
              _ -> {},
              _ -> {});
      assertThat(parser.nextRow()).as(content).isTrue();
      assertThat(Json.MAPPER.readValue(parser.parseRow().value(), Object.class))
          .as(content)
          .isEqualTo(Map.of(name, cell, "id", "7"));
      assertThat(parser.nextRow()).as(content).isFalse();
    }
  }

  @Test
  void quotesEncloseLineBreaksUnlessTheyAreLiteral() throws IOException {
    importText("a.csv", "\"Unit\nprice\",id\n\"1\n2\",a\n", "--key-field=id --prefix=quotes/")
        .waitForOutput();
    importText("b.tsv", "key\tvalue\nb\t\"\nc\t\"\n", "--quotes=literal --prefix=quotes/")
        .waitForOutput();
    assertThat(readRows("quotes/"))
        .isEqualTo(Map.of("a", "{\"Unit\\nprice\":\"1\\n2\",\"id\":\"a\"}", "b", "\"", "c", "\""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Sorted by,ID\r\nExported,2027-01-08\r\n,\r\nid,owner\r\n1,acme\r\n",
        "ID\r\nid;owner;year\r\n007;'a,b;2020\r\n8;;\r\n",
        "id;;\nFleet;;\nid;owner;year\n007;'a,b;2020\n8;;\n",
        "Fleet\n\nID\n\nnote|note|id\na|b|1\n",
        "id\n1\n2\n3\nid,owner\n4,acme\n",
        "ID\na\nb\n\nSorted by,ID\n",
        "Sorted by,id\nExported,today\nowner,year,id\nacme,2020,1\n",
        "Sorted by,id\nExported,today\nid;owner\n1;acme\n",
        "id,all\nExported,today\n\nid,owner\n1,acme\n",
        "Sorted by,ID\nowner,id\nacme,1\n",
        "ID,All,Exported\nID,note,note\n1,a,b\n",
        "id,all\nowner,id\nacme,1\n",
        "id,all\n\nowner,id\nacme,1\n",
        "Sorted by,id\nid,owner\n1,acme\n",
        "Sorted by,id\nid\u00a0,owner\n1,acme\n",
        "Sorted by,id\n,\nid,owner\n1,acme\n",
        "ID,all\nExported by acme,today\nid,owner\n1,acme\n"
      })
  void noRowIsSavedUnderATitle(String content) throws IOException {
    String prefix = UUID.randomUUID() + "/";
    assertThat(importText("a.csv", content, "--key-field=id --prefix=" + prefix).waitForError())
        .contains("either could be the header", "--header-line", "--from-line 1)");
    assertThat(
            importText("a.csv", content, "--key-field=id --from-line=3 --prefix=" + prefix)
                .waitForError())
        .contains("either could be the header");
    assertThat(readRows(prefix)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,kind\na,id\nb,name\n",
        "ID,Kind\na,id\nb,name",
        "id,kind\na,text\nid,number\n",
        "kind,id\nid,a\nid,b\n",
        "kind,id\nname,a\nid,b\n",
        "Kind,ID\nid,a\nname,b\n",
        "kind,id\nname,a\n\nid,b\n",
        "Kind,ID\r\r\nname,a\r\r\nid,b\r\r\n",
        "id,kind\na,text\nkind,ID\n",
        "ID,Kind\na,text\nid,number\n",
        "kind,id\nid,a1\nname,b1\n",
        "id,columns\na,x|id|y\nb,\"x\nid\"\n",
        "id,ID\na,b\nc,id\n",
        "id\na;b\nc\n"
      })
  void headerLineLetsADataCellEqualTheKeyColumnName(String content) throws IOException {
    String prefix = UUID.randomUUID() + "/";
    importText("a.csv", content, "--key-field=id --header-line=1 --prefix=" + prefix)
        .waitForOutput();
    assertThat(readRows(prefix)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ann,admin\nbob,owner\ncy,user\ndan,viewer\n",
        "user_id,role\nann,admin\nbob,user\ncy,viewer\n",
        "name;kind;team\nann;;a\nbob;user;b\ncy;service;c\n",
        "Staff\nname,kind,team\nbob,user,b\ncy,service,c\n"
      })
  void dataRowIsNotTakenForTheHeader(String content) throws IOException {
    String prefix = UUID.randomUUID() + "/";
    String options = "--key-field=user --prefix=" + prefix;
    assertThat(importText("a.csv", content, options).waitForError())
        .contains("it could be data", "--header-line 3");
    assertThat(readRows(prefix)).isEmpty();
    importText("a.csv", content, options + " --header-line=3").waitForOutput();
    assertThat(readRows(prefix)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Fleet\nid,owner\n1,acme\n",
        "Fleet,\n,today\nid,owner\n1,acme\n",
        "sep=;\nid\n1\n",
        "Exported,today,\nid,owner,year\n1,acme,2020\n",
        "Fleet\n\nid\n1\n"
      })
  void titleWithFewerCellsThanTheHeaderIsSkipped(String content) throws IOException {
    String prefix = UUID.randomUUID() + "/";
    importText("a.csv", content, "--key-field=id --prefix=" + prefix).waitForOutput();
    assertThat(readRows(prefix)).containsOnlyKeys("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "user_id,role\nbob,user\ncy,viewer\n",
        "user_id,role\n\nbob,user\ncy,viewer\n",
        "user_id,role,team\nbob,user,\ncy,viewer,\n",
        "Exported,today\nuser,role\ncy,viewer\n",
        "Report,Fleet\nExported,today\n,\nuser,role\ncy,viewer\n",
        "user_id\nuser\ncy\n"
      })
  void skippedLineThatCouldBeTheHeaderIsRefused(String content) throws IOException {
    String prefix = UUID.randomUUID() + "/";
    String options = "--key-field=user --prefix=" + prefix;
    long headerLine = content.lines().count() - 1;
    assertThat(importText("a.csv", content, options).waitForError())
        .contains("it could be data", "--header-line " + headerLine);
    assertThat(readRows(prefix)).isEmpty();
    importText("a.csv", content, options + " --header-line=" + headerLine).waitForOutput();
    assertThat(readRows(prefix)).hasSize(1);
  }

  @Test
  void headerOfASecondTableIsRefusedBeyondTheLookahead() throws IOException {
    StringBuilder content = new StringBuilder("id,role\n");
    for (int index = 0; index < 25; index++) {
      content.append(index).append(",viewer\n");
    }
    content.append("\nid,team\nann,admin\n");
    String prefix = UUID.randomUUID() + "/";
    String options = "--key-field=id --prefix=" + prefix;
    assertThat(importText("a.csv", content.toString(), options).waitForError())
        .contains("line 28", "second table");
    assertThat(readRows(prefix)).hasSize(25);
    importText("a.csv", content.toString(), options + " --header-line=1").waitForOutput();
    assertThat(readRows(prefix)).hasSize(27);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 30})
  void headerLineSkipsAnyTitle(int titleCount) throws IOException {
    String prefix = UUID.randomUUID() + "/";
    String content = "\"Sorted by,id\r\n".repeat(titleCount) + "id;owner\n1;acme\n2\n";
    String options = "--key-field=id --prefix=" + prefix + " --header-line=";

    assertThat(importText("a.csv", content, options + (titleCount + 2)).waitForError())
        .contains("is not a header with a column 'id'");
    assertThat(importText("a.csv", content, options + 99).waitForError()).contains("ends before");
    assertThat(importText("a.csv", content, options + (titleCount + 1)).waitForError())
        .contains("line " + (titleCount + 3) + ": the row ends");

    assertThat(readRows(prefix)).isEqualTo(Map.of("1", "{\"id\":\"1\",\"owner\":\"acme\"}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ID,Owner name", "id,owner", "id;owner", "Sorted,by,id"})
  void fromLineSkipsASecondHeader(String secondHeader) throws IOException {
    String prefix = UUID.randomUUID() + "/";
    String content = "id,owner\n\n" + secondHeader + "\n1,acme\n";

    importText("a.csv", content, "--key-field=id --header-line=1 --from-line=4 --prefix=" + prefix)
        .waitForOutput();

    assertThat(readRows(prefix)).isEqualTo(Map.of("1", "{\"id\":\"1\",\"owner\":\"acme\"}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"csv|id,role|%d,%s", "jsonl|''|{\"id\":\"%d\",\"role\":\"%s\"}"})
  void repeatedKeyIsRefusedAlsoAfterAResume(String extension, String header, String rowFormat)
      throws IOException {
    String prefix = UUID.randomUUID() + "/";
    String content =
        IntStream.rangeClosed(2, 20_001)
            .mapToObj(
                line ->
                    line == 20_000
                        ? rowFormat.formatted(7, "admin")
                        : rowFormat.formatted(line, "viewer"))
            .collect(Collectors.joining("\n", header + "\n", "\n"));
    String fileName = "rows." + extension;
    String options = "--key-field=id --prefix=" + prefix + " --from-line=";

    for (int firstLine : List.of(1, 8, 20_000)) {
      assertThat(importText(fileName, content, options + firstLine).waitForError())
          .contains("line 20000: key '7' is also that of line 7", "--from-line 20000)");
    }
    importText(fileName, content, options + 20_001).waitForOutput();
    assertThat(readRows(prefix)).hasSize(19_999);
    assertThat(readRows(prefix).get("7")).contains("viewer");

    importText(fileName, content, options + "1 --duplicate-keys=last").waitForOutput();
    assertThat(readRows(prefix).get("7")).contains("admin");
  }

  @ParameterizedTest
  @ValueSource(strings = {",", ";", "|", "\t"})
  void keyFieldThatIsTheWholeHeaderIsRefusedUnlessItIsQuoted(String delimiter) throws IOException {
    String name = "member" + delimiter + "group";
    String options = "--dry-run --key-field=" + name;

    assertThat(importText("a.csv", name + "\nann" + delimiter + "ops\n", options).waitForError())
        .contains("is the whole header", "--key-template '{member}/{group}'");
    assertThat(importText("a.csv", '"' + name + "\"\nann\n", options).waitForOutput())
        .contains("1 rows");
  }

  @Test
  void keyTemplateCombinesFields() throws IOException {
    String options = "--key-template={member}/in/{group}. --prefix=template/";
    importText("a.csv", "member,\nGroup,member\nops,ann\na/in/b,ann\n", options).waitForOutput();
    importText("a.jsonl", "{\"group\":7,\"member\":\"b/c\"}", options).waitForOutput();

    assertThat(readRows("template/"))
        .containsOnlyKeys("ann/in/ops.", "ann/in/a/in/b.", "b/c/in/7.")
        .containsEntry("ann/in/ops.", "{\"Group\":\"ops\",\"member\":\"ann\"}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a--b,c|overlaps the separator '--'",
        "a-,b|overlaps the separator '--'",
        "a,|the key is empty in field 'group'",
        "a ,b|starts or ends with a space",
        "a,1.2E+11|was rounded"
      })
  void keyTemplateRefusesAnAmbiguousPart(String row, String expectedMessage) throws IOException {
    String options = "--key-template={member}--{group} --duplicate-keys=last --dry-run";
    assertThat(importText("a.csv", "member,group\n" + row + "\n", options).waitForError())
        .contains("line 2: ", expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "boolean, t, true",
    "boolean, f, false",
    "boolean, TRUE, true",
    "timestamp, 2027-01-08 09:30:00.12+00, \"2027-01-08T09:30:00.120Z\"",
    "timestamp, 2027-01-08 01:30:00+05:30, \"2027-01-07T20:00:00Z\"",
    "timestamp, 1890-01-01 00:00:00-00:53:28, \"1890-01-01T00:53:28Z\"",
    "timestamp, 2027-01-08T09:30:00Z, \"2027-01-08T09:30:00Z\"",
    "timestamp, 2027-01-08 09:30:00, \"2027-01-08T09:30:00\"",
    "boolean, no, ",
    "timestamp, infinity, ",
    "timestamp, 2027-02-30 09:30:00+00, ",
    "timestamp, 0044-03-15 12:00:00+00 BC, ",
    "timestamp, 01/02/2027 09:30:00, "
  })
  void postgresCellIsConvertedOrRefused(String type, String cell, @Nullable String expectedJson)
      throws IOException {
    String prefix = UUID.randomUUID() + "/";
    CommandRun run =
        importText(
            "a.csv",
            "id,cell\n1," + cell + "\n",
            "--key-field=id --type=cell=" + type + " --prefix=" + prefix);

    if (expectedJson == null) {
      assertThat(run.waitForError()).contains("line 2: column 'cell' has '" + cell + "'");
    } else {
      run.waitForOutput();
      assertThat(readRows(prefix))
          .containsEntry("1", "{\"id\":\"1\",\"cell\":" + expectedJson + "}");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void invalidByteInTheFirstLinesIsReportedAtItsLine(String lineBreak) throws IOException {
    String content = "Fleet\nid,owner\n1,acme\n2,acme\né,acme\n".replace("\n", lineBreak);
    Path file = Files.writeString(directory.resolve("rows.csv"), content, ISO_8859_1);

    assertThat(
            CommandRun.start(cluster.getEndpoints(), "import", file, "--key-field=id")
                .waitForError())
        .contains("line 5: ", "--encoding", "0 rows saved", "--from-line 1)");
  }

  @Test
  void rowMayExceedTheTitleLookahead() throws IOException {
    String content = "id,kind,text,note\na,b," + "x".repeat(100_000) + ",y\nb,,,\n";
    importText("a.csv", content, "--key-field=id --prefix=lookahead/").waitForOutput();
    assertThat(readRows("lookahead/")).containsOnlyKeys("a", "b");
  }

  @Test
  void exportWhoseNodeStopsPrintsWholeLines() throws IOException {
    try (EmbeddedCluster source = EmbeddedCluster.start(directory, 1)) {
      Path file =
          Files.write(
              directory.resolve("rows.jsonl"),
              IntStream.range(0, 40_000)
                  .mapToObj(
                      index ->
                          "{\"key\":\"%d\",\"value\":\"%s\"}".formatted(index, "v".repeat(500)))
                  .toList());
      CommandRun.start(source.getEndpoints(), "import", file).waitForOutput();
      StringWriter output =
          new StringWriter() {
            @Override
            public void write(char[] buffer, int offset, int length) {
              source.stopNode(1);
              super.write(buffer, offset, length);
            }
          };

      int exitCode =
          Main.runCommand(
              new PrintWriter(output),
              new PrintWriter(new StringWriter()),
              "export",
              "--json",
              CommandRun.formatEndpointsOption(source.getEndpoints()));

      assertThat(exitCode).isEqualTo(1);
      List<String> lines = output.toString().lines().toList();
      assertThat(lines.getLast()).startsWith("{\"error\":");
      assertThat(Json.MAPPER.readTree(lines.get(lines.size() - 2)).get("value").asText())
          .hasSize(500);
    }
  }

  @Test
  void nameThatResemblesAnIndexedMemberIsRefused() throws IOException {
    client.createIndex(IndexSpec.of("outer", "names/", IndexField.ofJson("/owner")));
    client.createIndex(IndexSpec.of("inner", "names/1", IndexField.ofJson("/emails/address")));
    String options = "--key-field=id --prefix=names/";
    assertThat(importText("a.csv", "id,Owner\n1,acme\n", options).waitForError())
        .contains("line 2: 'Owner' would not be indexed", "'owner'");
    assertThat(importText("a.csv", "id,owner\u00a0\n2,acme\n", options).waitForError())
        .contains("would not be indexed");
    assertThat(
            importText("a.jsonl", "{\"id\":1,\"emails\":[{\"ADDRESS\":\"x\"}]}", options)
                .waitForError())
        .contains("'ADDRESS' would not be indexed");
    assertThat(readRows("names/")).isEmpty();

    importText("a.jsonl", "{\"id\":2,\"Emails\":1,\"a\":{\"Owner\":1}}", options).waitForOutput();
    importText("a.csv", "id,Owner\n3,acme\n", options + " --allow-similar-names").waitForOutput();
    assertThat(readRows("names/")).containsOnlyKeys("2", "3");
  }

  @Test
  void jsonIsStoredVerbatim() throws IOException {
    String object = "{\"n\": 1.10, \"nested\": {\"id\": 1}, \"id\": 12345678901234567890}";

    importText("a.jsonl", object + "\r\n", "--key-field=id --prefix=verbatim/").waitForOutput();
    importText("b.jsonl", "{\"value\": " + object + " , \"key\":\"k\"}", "--prefix=verbatim/")
        .waitForOutput();

    assertThat(readRows("verbatim/"))
        .isEqualTo(Map.of("12345678901234567890", object, "k", object));
  }

  static Stream<Arguments> getInvalidFiles() {
    return Stream.of(
        arguments(
            "csv", "key,value\na,\"1\n2\"\nb\n", "line 4: the row ends before column 'value'"),
        arguments("csv", "title\nkey,value\r\n\r\na,1,2\r\n", "line 4: column 3 has '2'"),
        arguments("csv", "key,value\na,1\nb,\"2\nc,3\n", "line 3: malformed CSV"),
        arguments("csv", "key,value\n1.23E+11,1\n", "line 2: key '1.23E+11' was rounded"),
        arguments("csv", "key,value\na ,1\n", "line 2: key 'a ' starts or ends with a space"),
        arguments("csv", "key,value\n,1\n", "line 2: the key is empty"),
        arguments("csv", "key,value,owner\n", "line 1: unknown column 'owner'"),
        arguments("csv", "id,owner\n", "--key-field"),
        arguments(
            "tsv", "key\tvalue\na\t\"\nb\t\"\n", "line 2: the quotes of column 2 enclose lines"),
        arguments(
            "csv", "key,value\r\"a,1\rb\",2\r", "line 2: the quotes of column 1 enclose lines"),
        arguments("csv", "key,value\na, \"1\nb,2\"\n", "line 2: column 2 has a space before"),
        arguments("csv", "key,value\na,1\nb,2,\n", "line 3: the row has 3 cells"),
        arguments("csv", "key,value\na,1\nb,2\na,1\n", "line 4: key 'a' is also that of line 2"),
        arguments(
            "jsonl",
            "{\"key\":\"a\",\"value\":1}\n{\"key_base64\":\"YQ==\",\"value\":2}",
            "line 2: key 'a' is also that of line 1"),
        arguments("csv", "key,value\na,1\nvalue,key\n", "line 3: the row repeats the header"),
        arguments("csv", "key,value\na,1,\nb,2,\nc,3\n", "line 2: the row has 3 cells"),
        arguments("csv", "key,value\na,1,\n", "line 2: the row has 3 cells"),
        arguments(
            "csv", "key,value\na,1,\nb,2,\n", "line 2: the row has 3 cells and the header has 2"),
        arguments(
            "csv", "key,value,\na,1,\nb,2\n", "line 2: the row has 3 cells and another row has 2"),
        arguments("csv", "key,value,\nDoe, J,\nb,2,\n", "line 2: 'Doe, J' could be one cell"),
        arguments("csv", "key, value ,\na,1\nkey, value \n", "line 3: the row repeats the header"),
        arguments(
            "csv",
            "\uFEFFkey,value\na,1\n\uFEFFkey,value\n",
            "line 3: the row starts with a byte order mark"),
        arguments(
            "csv",
            "key,value\na,1\n\uFEFF\"key\",\"value\"\n",
            "line 3: the row starts with a byte order mark"),
        arguments("csv", "key,value\na,1\nKEY,Value\n", "line 3: the row repeats the header"),
        arguments("csv", "key;value,key\n", "depending on the delimiter"),
        arguments("csv", "\n\"title\nkey,value\n", "line 2: malformed CSV"),
        arguments("csv", "\"a\nb\" c,key\n", "none of the first 20 lines"),
        arguments("csv", "\"title\nkey,x\"\nkey,value\na\n", "line 4: the row ends"),
        arguments("jsonl", "\n{\"key\":\"a\"}", "line 2: expected exactly one"),
        arguments(
            "jsonl", "{\"key\":\"a\",\"key\":\"b\",\"value\":1}", "line 1: malformed JSON Lines"),
        arguments("jsonl", "{\"key\":\"\\ud800\",\"value\":1}", "line 1: a string has an unpaired"),
        arguments("jsonl", "[{}]", "line 1: expected one JSON object"));
  }

  @ParameterizedTest
  @MethodSource("getInvalidFiles")
  void errorNamesTheLineAndTheCause(String extension, String content, String expectedMessage)
      throws IOException {
    assertThat(importText("rows." + extension, content, "--dry-run").waitForError())
        .contains(expectedMessage);
  }

  @Test
  void unclosedQuoteIsRefusedWithinBoundedMemory() throws IOException {
    assertThat(
            importText("rows.csv", "key,value\na,\"" + "b,1\n".repeat(3_000_000), "--dry-run")
                .waitForError())
        .contains("line 2: the row exceeds");
  }

  @Test
  void totalsRowIsRefused() throws IOException {
    assertThat(
            importText(
                    "rows.csv", "id,owner,weight\na,acme,1\nTotal,,1\n", "--key-field=id --dry-run")
                .waitForError())
        .contains("line 3", "totals row");
  }

  @Test
  void otherEncodingsMustBeNamed() throws IOException {
    Path file =
        Files.writeString(directory.resolve("rows.csv"), "key,value\nlatin,é\n", ISO_8859_1);

    assertThat(CommandRun.start(cluster.getEndpoints(), "import", file).waitForError())
        .contains("--encoding");
    CommandRun.start(cluster.getEndpoints(), "import", file, "--encoding=windows-1252")
        .waitForOutput();

    assertThat(client.read(view -> view.get(Table.ofStrings(""), "latin")).value()).contains("é");
  }

  @Test
  void utf8ByteOrderMarkOverridesTheEncoding() throws IOException {
    importText(
            "rows.csv",
            "\uFEFFresource,id\ncafé,1\n",
            "--key-field=id --prefix=marked/ --encoding=windows-1252")
        .waitForOutput();

    assertThat(client.readFresh(view -> view.get(Table.ofStrings("marked/"), "1")).value())
        .contains("{\"resource\":\"café\",\"id\":\"1\"}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "csv|id,owner|%d,%s",
        "csv|owner,id|%2$s,%1$d",
        "jsonl|''|{\"id\":%d,\"owner\":\"%s\"}"
      })
  void stopsAtTheRowWithAnInvalidByte(String extension, String header, String rowFormat)
      throws IOException {
    String content =
        IntStream.rangeClosed(2, 4000)
            .mapToObj(line -> rowFormat.formatted(line, line == 3000 ? "é" : "acme"))
            .collect(Collectors.joining("\n", header + "\n", "\n"));
    Path file = Files.writeString(directory.resolve("rows." + extension), content, ISO_8859_1);

    assertThat(
            CommandRun.start(
                    cluster.getEndpoints(),
                    "import",
                    file,
                    "--key-field=id",
                    "--prefix=invalid-byte/")
                .waitForError())
        .contains("line 3000: ", "--encoding", "2998 rows saved", "--from-line 3000");
  }

  @Test
  void signalAfterTheHeaderLookaheadIsNoMalformedRow() throws IOException {
    // Long rows of multibyte characters leave undecoded bytes buffered after the lookahead.
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            "Title\nid,owner\n" + ("1,é" + "x".repeat(1000) + "\n").repeat(500));
    StringWriter errorOutput =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            if (text.startsWith("skipping the lines above the header")) {
              Thread.currentThread().interrupt(); // As the signal handler does.
            }
            super.write(text, offset, length);
          }
        };

    int exitCode =
        Main.runCommand(
            new PrintWriter(Writer.nullWriter()),
            new PrintWriter(errorOutput),
            "import",
            file.toString(),
            "--key-field=id",
            "--duplicate-keys=last",
            "--dry-run");
    boolean _ = Thread.interrupted();

    assertThat(exitCode).isOne();
    assertThat(errorOutput.toString()).contains("CLOSED: ", "the import was interrupted");
  }

  @Test
  void resumesFromTheLineThatTheStoreRejected() throws IOException {
    StringBuilder content = new StringBuilder();
    for (int line = 1; line <= 10_000; line++) {
      content.append(
          "{\"id\":%d,\"owner\":%s}\n".formatted(line, line == 4321 ? "false" : "\"acme\""));
    }
    String options = "--key-field=id --prefix=indexed/";

    assertThat(importText("rows.jsonl", content.toString(), options).waitForError())
        .contains("INVALID_VALUE", "line 4321: ", "4320 rows saved", "--from-line 4321");
    String output =
        importText(
                "rows.jsonl",
                content.toString().replace("false", "null"),
                options + " --from-line=4321")
            .waitForOutput();

    assertThat(output).contains("imported 5680 rows");
    assertThat(readRows("indexed/")).hasSize(10_000);
  }

  @Test
  void refusedNameIsReportedThoughTheParserHasReachedALaterError() throws IOException {
    client.createIndex(IndexSpec.of("ahead", "ahead/", IndexField.ofJson("/owner")));
    String content = "{\"id\":1}\n\n{\"id\":2,\"Owner\":1}\n{\"id\":3}\n{malformed\n";

    assertThat(importText("a.jsonl", content, "--key-field=id --prefix=ahead/").waitForError())
        .contains("line 3: 'Owner'", "1 rows saved", "--from-line 3");
    assertThat(readRows("ahead/")).containsOnlyKeys("1");
  }

  @Test
  void resumesAfterAMalformedRow() throws IOException {
    String options = "--key-field=id --prefix=resumed/ --from-line=3";
    importText("rows.jsonl", "{\"id\":1}\n{malformed\n{\"id\":2}\n", options).waitForOutput();
    importText("rows.csv", "id,owner\n3\n4,acme\n", options).waitForOutput();

    assertThat(readRows("resumed/")).containsOnlyKeys("2", "4");
  }

  @Test
  void raggedFirstRowIsNotSaved() throws IOException {
    String content = "id,owner,region\n1,Acme, Inc,\n2,Foo, Ltd,\n3,globex,eu\n";
    String options = "--key-field=id --prefix=ragged/ --from-line=";

    assertThat(importText("rows.csv", content, options + 1).waitForError())
        .contains("line 2: the row has 4 cells");
    assertThat(importText("rows.csv", content, options + 3).waitForError())
        .contains("line 3: the row has 4 cells");
    importText("rows.csv", content, options + 4).waitForOutput();
    importText("rows.csv", "id,owner,\n4,a,\n5,b,\n", options + 1).waitForOutput();

    assertThat(readRows("ragged/")).containsOnlyKeys("3", "4", "5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,1,000,\n", "1,12,500,\n2,3,050,\n", "1,$1,250.50,\n2,-$2,000.00,\n"})
  void numberThatIsSplitInEveryRowIsRefused(String rows) throws IOException {
    assertThat(
            importText("rows.csv", "id,price,note,\n" + rows, "--key-field=id --prefix=split/")
                .waitForError())
        .contains("line 2: ", "could be one cell", "0 rows saved");
    assertThat(readRows("split/")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,age,height,,\n1,34,180,,\n2,51,165,,\n",
        "id,code,\n1,007,\n2,008,\n",
        "rank,id,\n1,001,\n2,002,\n",
        "id,floor,room,\n1,1,012,\n2,2,14,\n",
        "id,floor,room,\n1,1,012\n2,2,014\n",
        "id,floor,room\n1,1,012\n2,2,014\n",
        "id;floor;room;\n1;1;012;\n2;2;014;\n"
      })
  void adjacentNumericColumnsAreImported(String content) throws IOException {
    String options = "--key-field=id --prefix=" + UUID.randomUUID() + "/";
    assertThat(importText("rows.csv", content, options).waitForOutput())
        .contains("imported 2 rows");
  }

  /** The file is also the export of a sheet that has the second part as its note. */
  @ParameterizedTest
  @ValueSource(strings = {"red,green", "1,250"})
  void shiftedRowWithTheWidthOfItsHeaderIsRefused(String cell) throws IOException {
    String prefix = UUID.randomUUID() + "/";
    importText("rows.csv", "id,value,note,\n1," + cell + ",\n", "--key-field=id --prefix=" + prefix)
        .waitForOutput();

    Map<String, String> rows = readRows(prefix);
    ExpectedFailure.assertFails("note", () -> assertThat(rows).isEmpty());
  }

  @Test
  void resumeLineIsThatOfTheMalformedRow() throws IOException {
    assertThat(
            importText(
                    "rows.csv", "id,note\n1,\"a\nb\"\n\n2\n", "--key-field=id --prefix=multiline/")
                .waitForError())
        .contains("line 5: ", "1 rows saved", "--from-line 5");
    assertThat(
            importText("rows.csv", "id,note\n1,a\n\n,b\n", "--key-field=id --prefix=multiline/")
                .waitForError())
        .contains("line 4: the key is empty", "--from-line 4");
  }

  @Test
  void pipeThatEndsWithinARowDoesNotSaveIt() throws Exception {
    Path pipe = directory.resolve("pipe.csv");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    CommandRun run =
        CommandRun.start(
            cluster.getEndpoints(), "import", pipe, "--key-field=id", "--prefix=piped/");
    Files.writeString(pipe, "id,role\n1,viewer\n2,admin");

    assertThat(run.waitForError()).contains("line 3: ", "may be truncated", "--from-line 3");
    assertThat(readRows("piped/")).containsOnlyKeys("1");
  }

  @Test
  void refusedNameEndsTheImportOfAnIdlePipe() throws Exception {
    client.createIndex(IndexSpec.of("idle_by_role", "idle/", IndexField.ofJson("/role")));
    Path pipe = directory.resolve("idle.jsonl");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    CommandRun run =
        CommandRun.start(
            cluster.getEndpoints(), "import", pipe, "--key-field=id", "--prefix=idle/");

    try (Writer producer = Files.newBufferedWriter(pipe)) {
      producer.write("{'id':'1','role':'viewer'}\n{'id':'2','Role':'admin'}\n".replace('\'', '"'));
      producer.flush();

      assertThat(run.waitForError())
          .contains("line 2: 'Role' would not be indexed", "--from-line 2");
    }
    assertThat(readRows("idle/")).containsOnlyKeys("1");
  }

  @Test
  void signalAfterTheEndOfAPipeInterruptsTheImport() {
    Reader closedPipe =
        new StringReader("") {
          @Override
          public int read(char[] target, int offset, int length) {
            Thread.currentThread().interrupt(); // As the signal handler does.
            return -1;
          }
        };
    assertThatThrownBy(() -> new PipeEndCheck(closedPipe, false).read())
        .isInstanceOf(ClosedByInterruptException.class);
    assertThat(Thread.interrupted()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"rows.tsv, '\t'", "rows.TSV, '\t'", "rows.csv, ','", "rows.tsv --format=csv, ','"})
  void exportDelimiterFollowsTheFileName(String words, String delimiter) {
    client.put(Table.ofStrings("delimiter/"), "a", "b,c");

    CommandRun.startWithJson(
            cluster.getEndpoints(), "export --prefix=delimiter/ " + directory + "/" + words)
        .waitForOutput();

    assertThat(directory.resolve(words.split(" ", 2)[0]))
        .content()
        .endsWith("\"delimiter/a\"|\"b,c\"|\"\"|\"\"\n".replace("|", delimiter));
  }

  @Test
  void exportFailsIfStandardOutputCannotBeWritten() throws IOException {
    client.put(Table.ofStrings("unwritable/"), "a", "1");
    StringWriter errorOutput = new StringWriter();
    PrintWriter output = new PrintWriter(Writer.nullWriter());
    output.close();

    int exitCode =
        Main.runCommand(
            output,
            new PrintWriter(errorOutput),
            "export",
            "--prefix=unwritable/",
            "--endpoints=" + cluster.getEndpoints().getFirst());

    assertThat(exitCode).isOne();
    assertThat(errorOutput.toString()).contains("STORAGE_FAILURE").doesNotContain("exported");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "import x --from-line=0",
        "import x --type=a=json",
        "import x.csv --header-line=0",
        "import x.jsonl --header-line=1",
        "import x --key-field=a --key-template={a}",
        "import x --key-template=a",
        "import x --key-template={a}{b}",
        "import x --key-template={a}/{b",
        "import x --key-template={a}/{}",
        "watch --limit=0",
        "put k",
        "delete",
        "backup",
        "revert",
        "export --revision=1",
        "index create i --prefix=a --field=owner"
      })
  void invalidCommandLineExitsWithTwo(String words) {
    assertThat(
            CommandRun.startWithJson(cluster.getEndpoints(), words)
                .waitForJson(2)
                .get("error")
                .asText())
        .isEqualTo("INVALID_REQUEST");
  }

  private CommandRun importText(String fileName, String content, String options)
      throws IOException {
    Path file = Files.writeString(directory.resolve(fileName), content);
    return CommandRun.start(
        cluster.getEndpoints(),
        Stream.concat(Stream.of("import", file), Stream.of(options.split(" "))).toArray());
  }

  /** Returns keys without {@code prefix}, and values, with one character for each byte. */
  private static Map<String, String> readRows(String prefix) {
    Map<String, String> rows = new TreeMap<>();
    for (Row<byte[]> row : client.read(view -> view.find(Table.RAW.selectPrefix(prefix))).value()) {
      rows.put(
          new String(row.rawKey(), ISO_8859_1).substring(prefix.length()),
          new String(row.value(), ISO_8859_1));
    }
    return rows;
  }
}
