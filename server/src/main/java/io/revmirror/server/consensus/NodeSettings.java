package io.revmirror.server.consensus;

import io.revmirror.protocol.Endpoint;
import io.revmirror.raft.RaftConfig;
import io.revmirror.server.commit.CommitConfig;
import io.revmirror.server.quota.QuotaSource;
import java.util.SortedMap;

/** The part of a node's configuration that its running components read. */
public interface NodeSettings {
  int nodeId();

  Endpoint listenEndpoint();

  SortedMap<Integer, Endpoint> members();

  CommitConfig commit();

  RaftConfig raft();

  int clientLoopCount();

  QuotaSource quotaSource();
}
