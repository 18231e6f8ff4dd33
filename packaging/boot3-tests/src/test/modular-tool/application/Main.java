package application;

import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.ContinuousBackup;
import io.revmirror.client.history.Revert;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.protocol.Endpoint;
import java.nio.file.Path;
import java.util.List;

/** Backs up the store at {@code arguments[0]} into {@code arguments[1]}, and reverts a put. */
public final class Main {
  public static void main(String[] arguments) throws Exception {
    List<Endpoint> endpoints = List.of(Endpoint.parse(arguments[0]));
    Path directory = Path.of(arguments[1]);
    Table<String> roles = Table.ofStrings("roles/");
    try (StoreClient client = StoreClient.builder().endpoints(endpoints).connect();
        AdminClient admin = AdminClient.create(endpoints, null);
        ContinuousBackup backup =
            ContinuousBackup.start(endpoints, null, null, directory, BackupSchedule.DEFAULT)) {
      client.put(roles, "ann", "viewer");
      long revision = client.put(roles, "ann", "admin").revision();
      while (backup.getSavedRevision() < revision && !backup.getCompletion().isDone()) {
        Thread.sleep(10);
      }
      ChangeSelection selection =
          ChangeSelection.ALL.withFirstRevision(revision).withLastRevision(revision);
      try (Revert revert =
          Revert.prepare(BackupArchive.open(directory), selection, endpoints, null)) {
        revert.retainRows(revert.streamPendingRows().toList());
        revert.apply(TransactionOptions.DEFAULT, _ -> {});
      }
      IO.println(
          admin.getStatus().join().nodes().size()
              + " node, role "
              + client.readFresh(view -> view.get(roles, "ann")).value().orElseThrow());
    }
  }
}
