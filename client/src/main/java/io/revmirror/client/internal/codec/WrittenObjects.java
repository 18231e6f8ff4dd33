package io.revmirror.client.internal.codec;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The beans of a value that the mapper writes, by the JSON Pointer of their counterparts in the
 * merged value. Array elements with equal encodings share a pointer.
 */
final class WrittenObjects {
  private final Map<String, List<@Nullable Object>> objectsByPointer = new LinkedHashMap<>();
  private final IdentityHashMap<Object, List<String>> pointersByObject = new IdentityHashMap<>();

  void addObject(String pointer, @Nullable Object object) {
    if (object != null && ObjectFields.isBean(object)) {
      objectsByPointer.computeIfAbsent(pointer, _ -> new ArrayList<>()).add(object);
      pointersByObject.computeIfAbsent(object, _ -> new ArrayList<>()).add(pointer);
    }
  }

  Set<String> getPointers() {
    return objectsByPointer.keySet();
  }

  List<@Nullable Object> getObjects(String pointer) {
    return objectsByPointer.getOrDefault(pointer, new ArrayList<>());
  }

  List<String> findPointers(@Nullable Object object) {
    return pointersByObject.getOrDefault(object, List.of());
  }
}
