package io.revmirror.cli;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.revmirror.etcd.EtcdServer;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.server.StoreNode;
import java.io.IOException;
import java.util.function.Function;

/** Calls the etcd API of an embedded node. */
public final class EtcdCalls {
  private EtcdCalls() {}

  public static <T> T callNode(StoreNode node, Function<KVGrpc.KVBlockingStub, T> call)
      throws IOException {
    try (Environment environment = SystemEnvironment.create(null);
        EtcdServer server =
            EtcdServer.start(new Endpoint("127.0.0.1", 0), node.getService().join(), environment)) {
      ManagedChannel channel =
          Grpc.newChannelBuilderForAddress(
                  "127.0.0.1", server.getPort(), InsecureChannelCredentials.create())
              .build();
      try {
        return call.apply(KVGrpc.newBlockingStub(channel));
      } finally {
        channel.shutdownNow();
      }
    }
  }
}
