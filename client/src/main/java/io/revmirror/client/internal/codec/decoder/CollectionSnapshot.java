package io.revmirror.client.internal.codec.decoder;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The elements that a collection had when it was decoded, as a node of a linked list. */
final class CollectionSnapshot {
  private final Collection<? extends @Nullable Object> collection;
  private final @Nullable Object[] elements;
  private final @Nullable CollectionSnapshot previous;

  CollectionSnapshot(
      Collection<? extends @Nullable Object> collection, @Nullable CollectionSnapshot previous) {
    this.collection = collection;
    this.elements = collection.toArray();
    this.previous = previous;
  }

  /**
   * Returns false if the constructors and accessors of {@code record} call no method, as the
   * implicit ones do not. Its collections then need no snapshots.
   */
  static boolean mayEditCollections(Class<?> record) throws IOException {
    Set<String> methodNames = new HashSet<>(Set.of(ConstantDescs.INIT_NAME));
    Stream.of(record.getRecordComponents()).map(RecordComponent::getName).forEach(methodNames::add);
    try (InputStream classFile =
        record.getResourceAsStream("/" + record.getName().replace('.', '/') + ".class")) {
      return classFile == null
          || ClassFile.of().parse(classFile.readAllBytes()).methods().stream()
              .filter(method -> methodNames.contains(method.methodName().stringValue()))
              .flatMap(method -> method.code().stream())
              .flatMap(CodeModel::elementStream)
              .anyMatch(
                  element ->
                      element instanceof InvokeDynamicInstruction
                          || (element instanceof InvokeInstruction call
                              && !call.owner().name().equalsString("java/lang/Record")));
    }
  }

  /** Returns whether each collection up to {@code last} still holds the same instances. */
  @SuppressWarnings("ReferenceEquality") // Each nested collection has its own snapshot.
  static boolean areUnchanged(@Nullable CollectionSnapshot last) {
    for (CollectionSnapshot snapshot = last; snapshot != null; snapshot = snapshot.previous) {
      if (snapshot.collection.size() != snapshot.elements.length) {
        return false;
      }
      int index = 0;
      for (Object element : snapshot.collection) {
        if (element != snapshot.elements[index++]) {
          return false;
        }
      }
    }
    return true;
  }
}
