/** The API of Revmirror. Packages that are not exported change without notice. */
module io.revmirror.client {
  requires com.fasterxml.jackson.databind;
  requires com.github.luben.zstd_jni;
  requires java.logging;
  requires java.naming;
  requires jdk.management;
  requires jdk.net;
  requires jdk.unsupported;
  requires org.slf4j;
  requires static jdk.jfr;
  requires static micrometer.core;
  requires static org.jspecify;
  requires static tools.jackson.databind;

  exports io.revmirror.client;
  exports io.revmirror.client.metrics;
  exports io.revmirror.engine.model;
  exports io.revmirror.engine.snapshot;
  exports io.revmirror.protocol;
  exports io.revmirror.protocol.admin;
  exports io.revmirror.protocol.cluster;
  exports io.revmirror.protocol.security;
  exports io.revmirror.protocol.trace;

  exports io.revmirror.client.internal to
      io.revmirror.tools;
  exports io.revmirror.client.internal.cluster to
      io.revmirror.tools;
  exports io.revmirror.client.internal.feed to
      io.revmirror.tools;
  exports io.revmirror.client.internal.support to
      io.revmirror.tools;
  exports io.revmirror.client.internal.sync to
      io.revmirror.tools;
  exports io.revmirror.client.internal.transaction to
      io.revmirror.tools;
  exports io.revmirror.engine to
      io.revmirror.tools;
  exports io.revmirror.engine.batch to
      io.revmirror.tools;
  exports io.revmirror.engine.codec to
      io.revmirror.tools;
  exports io.revmirror.engine.disk to
      io.revmirror.tools;
  exports io.revmirror.engine.extract to
      io.revmirror.tools;
  exports io.revmirror.engine.lease to
      io.revmirror.tools;
  exports io.revmirror.engine.row to
      io.revmirror.tools;
  exports io.revmirror.engine.store to
      io.revmirror.tools;
  exports io.revmirror.protocol.commit to
      io.revmirror.tools;
  exports io.revmirror.protocol.read to
      io.revmirror.tools;
  exports io.revmirror.protocol.rpc to
      io.revmirror.tools;
  exports io.revmirror.protocol.runtime to
      io.revmirror.tools;
  exports io.revmirror.protocol.snapshot to
      io.revmirror.tools;
  exports io.revmirror.protocol.stream to
      io.revmirror.tools;
  exports io.revmirror.protocol.transfer to
      io.revmirror.tools;

  uses io.revmirror.client.ClientProvider;

  provides io.revmirror.client.ClientProvider with
      io.revmirror.client.internal.api.DefaultClientProvider;
}
