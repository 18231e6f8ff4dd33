package io.revmirror.server.service;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.FoundingProposal;
import io.revmirror.protocol.cluster.Hello;
import java.util.function.Consumer;

/** Receives the authorized first messages of a node that has no cluster id. Thread-safe. */
public interface FormationHandler {
  void handleInit(Consumer<Message> receiver);

  void handleProposal(FoundingProposal proposal, Consumer<Message> receiver);

  /** Reports the refused handshake of a node that belongs to a cluster. */
  void recordPeerHello(Hello hello);
}
