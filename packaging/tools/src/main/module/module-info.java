/** The operator tools of Revmirror. They need {@code io.revmirror.client} of the same version. */
module io.revmirror.tools {
  requires transitive io.revmirror.client;
  requires com.github.luben.zstd_jni;
  requires org.slf4j;
  requires static org.jspecify;

  exports io.revmirror.client.admin;
  exports io.revmirror.client.history;
  exports io.revmirror.client.history.model;

  provides io.revmirror.client.admin.AdminProvider with
      io.revmirror.client.internal.admin.DefaultAdminProvider;
  provides io.revmirror.client.internal.feed.BackupSourceProvider with
      io.revmirror.client.internal.history.DefaultBackupSourceProvider;
}
