package io.revmirror.protocol.wire;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.CommonMessages;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.MessageType;
import io.revmirror.protocol.admin.AdminMessages;
import io.revmirror.protocol.cluster.ClusterMessages;
import io.revmirror.protocol.commit.CommitMessages;
import io.revmirror.protocol.propagation.PropagationMessages;
import io.revmirror.protocol.read.ReadMessages;
import io.revmirror.protocol.snapshot.SnapshotMessages;
import io.revmirror.protocol.stream.StreamMessages;
import io.revmirror.protocol.trace.TraceMessages;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The union of the message tables, indexed by type id and by class. */
final class MessageRegistry {
  static final List<MessageType<?>> TYPES =
      Stream.of(
              CommonMessages.TYPES,
              ClusterMessages.TYPES,
              CommitMessages.TYPES,
              ReadMessages.TYPES,
              StreamMessages.TYPES,
              SnapshotMessages.TYPES,
              AdminMessages.TYPES,
              TraceMessages.TYPES,
              PropagationMessages.TYPES)
          .flatMap(List::stream)
          .toList();

  private static final Map<Integer, MessageType<?>> TYPES_BY_ID = indexTypes(MessageType::id);
  private static final Map<Class<?>, MessageType<?>> TYPES_BY_CLASS =
      indexTypes(MessageType::messageClass);

  private MessageRegistry() {}

  static int getTypeId(Message message) {
    MessageType<?> type = TYPES_BY_CLASS.get(message.getClass());
    if (type == null) {
      throw new IllegalArgumentException(message.getClass().getName() + " is in no message table");
    }
    return type.id();
  }

  static MessageType<?> getType(int typeId) {
    MessageType<?> type = TYPES_BY_ID.get(typeId);
    if (type == null) {
      throw new MalformedDataException("unknown message type id " + typeId);
    }
    return type;
  }

  /** Throws if two types have the same key. */
  private static <K> Map<K, MessageType<?>> indexTypes(Function<MessageType<?>, K> keyExtractor) {
    return TYPES.stream().collect(Collectors.toMap(keyExtractor, Function.identity()));
  }
}
