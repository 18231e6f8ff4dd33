package io.revmirror.cli.data;

import io.revmirror.client.CommitResult;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "txn",
    description = "Commit the guards and writes of a JSON file atomically.",
    footer = {
      "",
      "{\"guards\": [{\"op\": \"mod_revision\", \"key\": \"a\", \"equals\": 7},",
      "            {\"op\": \"absent\", \"key\": \"b\"},",
      "            {\"op\": \"value\", \"key\": \"ops\", \"field\": \"/state\", \"equals\": \"open\"},",
      "            {\"op\": \"count_at_most\", \"index\": \"by_owner\", \"values\": [\"acme\"], \"count\": 500},",
      "            {\"op\": \"count_at_least\", \"index\": \"by_owner\", \"values\": [\"acme\"], \"count\": 1}],",
      " \"writes\": [{\"op\": \"put\", \"key\": \"b\", \"value\": {\"owner\": \"acme\"}},",
      "            {\"op\": \"delete\", \"key\": \"a\"},",
      "            {\"op\": \"increment\", \"key\": \"totals\", \"field\": \"/moves\", \"by\": 1},",
      "            {\"op\": \"patch\", \"key\": \"ops\", \"value\": {\"title\": \"Operations\", \"draft\": null}},",
      "            {\"op\": \"add_to_set\", \"key\": \"ops\", \"field\": \"/members\", \"value\": \"ann\"},",
      "            {\"op\": \"remove_from_set\", \"key\": \"ops\", \"field\": \"/members\", \"value\": \"bob\"}]}"
    })
final class TransactionCommand extends WriteCommand {
  @Parameters(paramLabel = "FILE", description = "The transaction, or - for standard input.")
  String file;

  @Override
  CommitResult<?> commitWrites() throws IOException {
    if (file.equals("-") && getInvocation().isInShell()) {
      throw new IllegalArgumentException(
          "standard input holds the shell's commands; pass a file to txn");
    }
    TransactionFile transactionFile =
        TransactionFile.readFrom(Path.of(file.equals("-") ? "/dev/stdin" : file));
    return commitTransaction(transactionFile::addTo);
  }

  @Override
  void printCommit(CommitResult<?> commit) {
    printDeletingCommit(commit, "saved, with no row deleted,");
  }
}
