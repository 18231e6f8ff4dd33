package io.revmirror.bench.driver.revmirror;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.data.Keyspace;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.driver.TargetWriter;
import io.revmirror.client.StoreClient;
import io.revmirror.client.View;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link StoreClient} as a {@link TargetWriter}. */
public final class RevmirrorWriter extends RevmirrorClient<StoreClient> implements TargetWriter {
  private static final Duration INDEX_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration KEYSPACE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(2);

  private final List<Endpoint> endpoints;
  private final @Nullable TlsConfig tls;

  RevmirrorWriter(String endpoints, @Nullable TlsConfig tls) {
    super(StoreClient.builder().endpoints(endpoints).tls(tls).connect());
    this.endpoints = Endpoint.parseList(endpoints);
    this.tls = tls;
  }

  @Override
  public long readLeaderTerm() {
    try (AdminClient admin = AdminClient.create(endpoints, tls)) {
      return requireNonNull(DefaultNodeReport.getStatus(admin.waitForLeader(LEADER_TIMEOUT).join()))
          .topology()
          .term();
    }
  }

  @Override
  public long readStoreRevision() {
    return getClient().readFresh(View::getRevision).revision();
  }

  public void createKeyspaces(List<Keyspace> keyspaces) {
    keyspaces.forEach(keyspace -> getClient().createKeyspace(keyspace.prefix()));
    keyspaces.forEach(keyspace -> getClient().waitForKeyspace(keyspace.prefix(), KEYSPACE_TIMEOUT));
  }

  @Override
  public void createIndexes() {
    for (RecordType type : RecordType.values()) {
      IndexField field = new IndexField.Json("/" + type.getIndexedField(), FieldType.STRING);
      getClient().createIndex(IndexSpec.of(type.getIndexName(), type.getKeyPrefix(), field));
      getClient().waitForIndex(type.getIndexName(), INDEX_TIMEOUT);
    }
  }
}
