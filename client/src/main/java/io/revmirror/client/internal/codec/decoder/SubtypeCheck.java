package io.revmirror.client.internal.codec.decoder;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeInfo.As;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.Member;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks a polymorphic value as the class that the mapper has chosen for it. If that class cannot
 * be found, the value must pass as every listed subtype, and is refused if there is none.
 */
final class SubtypeCheck implements EncodingCheck {
  @FunctionalInterface
  interface CheckFactory {
    /** {@code typeIdMember} checks the type id, if that is a member of the value. */
    EncodingCheck createCheck(Class<?> subtype, ObjectCheck.@Nullable MemberCheck typeIdMember)
        throws IOException;
  }

  /** A resolver of the application may accept any id. */
  private static final int MAX_RESOLVED_ID_COUNT = 1024;

  private final Type type;
  private final @Nullable Member parent;
  private final Class<?> baseClass;
  private final MapperInspector mapper;
  private final CheckFactory factory;

  /** Null under the mapper's default typing. */
  private final JsonTypeInfo.@Nullable Value typeInfo;

  /** Whether the annotations of the enclosing member are needed to decode the value. */
  private final boolean isTypedByMember;

  private final @Nullable As inclusion;
  private final @Nullable String idName;
  private final Map<String, Class<?>> subtypesById = new LinkedHashMap<>();
  private final Map<String, Class<?>> resolvedSubtypes = new ConcurrentHashMap<>();
  private final Map<Class<?>, EncodingCheck> checks = new ConcurrentHashMap<>();

  SubtypeCheck(
      Type type,
      BeanType bean,
      @Nullable Member parent,
      MapperInspector mapper,
      CheckFactory factory) {
    this.type = type;
    this.parent = parent;
    this.baseClass = bean.rawClass();
    this.mapper = mapper;
    this.factory = factory;
    this.typeInfo = bean.findTypeInfo(parent);
    this.isTypedByMember = parent != null && parent.typeInfo() != null;
    subtypesById.putAll(bean.subtypes());
    if (parent != null) {
      subtypesById.putAll(parent.subtypes());
    }
    if (typeInfo == null || typeInfo.getIdType() == JsonTypeInfo.Id.DEDUCTION) {
      inclusion = null;
      idName = null;
    } else {
      // Jackson reads an external id that a class declares as a member of the value itself.
      As declared = typeInfo.getInclusionType();
      boolean isInternal =
          declared == As.EXISTING_PROPERTY
              || (declared == As.EXTERNAL_PROPERTY && !isTypedByMember);
      inclusion = isInternal ? As.PROPERTY : declared;
      idName =
          Objects.requireNonNullElse(typeInfo.getPropertyName(), "").isEmpty()
              ? typeInfo.getIdType().getDefaultPropertyName()
              : typeInfo.getPropertyName();
    }
  }

  @Override
  public void checkValue(EncodingScan scan) throws IOException {
    JsonInput input = scan.input;
    int start = input.getPosition();
    if (inclusion == As.EXTERNAL_PROPERTY) {
      checkSubtype(scan, findTypeId(scan, scan.ownerStart), start);
    } else if (input.peekByte() != '{') {
      scan.skipValue(); // A string, number or boolean has no type id.
    } else if (inclusion != As.WRAPPER_OBJECT) {
      checkSubtype(scan, inclusion == As.PROPERTY ? findTypeId(scan, start) : null, start);
    } else {
      for (boolean hasMember = input.seekFirstItem('{', '}');
          hasMember;
          hasMember = input.seekNextItem('}')) {
        String typeId = input.readKey();
        scan.enterMember(typeId);
        checkSubtype(scan, typeId, start);
        scan.exitMember();
      }
    }
  }

  /** Whatever the inclusion, Jackson wraps a value that is no object in an array with its id. */
  @Override
  public void checkArray(EncodingScan scan) throws IOException {
    int start = scan.input.getPosition();
    if (inclusion == As.EXTERNAL_PROPERTY) {
      checkSubtype(scan, findTypeId(scan, scan.ownerStart), start);
      return;
    }
    String typeId = scan.tryEnterTypeWrapper();
    if (typeId == null) {
      scan.checkElements(this);
    } else {
      checkSubtype(scan, typeId, start);
      scan.input.seekNextItem(']');
    }
  }

  private @Nullable String findTypeId(EncodingScan scan, int objectStart) {
    return idName == null ? null : scan.findMemberText(objectStart, idName);
  }

  /** Consumes the next value. With its type id, if that is not external, it is at {@code start}. */
  private void checkSubtype(EncodingScan scan, @Nullable String typeId, int start)
      throws IOException {
    if (typeId != null && inclusion != As.PROPERTY) {
      ScalarChecks.checkTypeId(scan, typeId, subtypesById.keySet());
    }
    Set<Class<?>> subtypes = findSubtypes(scan, typeId, start);
    if (subtypes.isEmpty()) {
      scan.reject(
          "has a subtype of %s that cannot be checked; list it in @JsonSubTypes, or store the row exactly as the mapper writes it"
              .formatted(baseClass.getName()));
    }
    int valueStart = scan.input.getPosition();
    for (Class<?> subtype : subtypes) {
      scan.input.setPosition(valueStart);
      scan.checkValue(getCheck(subtype));
    }
  }

  /** Returns {@code Void} for a value that the application has told its mapper to skip. */
  private Set<Class<?>> findSubtypes(EncodingScan scan, @Nullable String typeId, int start) {
    JsonTypeInfo.Id idType = typeInfo == null ? null : typeInfo.getIdType();
    Class<?> subtype = typeId == null || idType == null ? null : findById(idType, typeId);
    if (subtype == null && isTypedByMember && typeId != null) {
      subtype = resolveSubtype(requireNonNull(parent), typeId);
    }
    if (subtype != null) {
      return Set.of(subtype);
    }
    if (!isTypedByMember) {
      try {
        Object value = mapper.readRowPart(type, scan.copyValue(start));
        return Set.of(
            value instanceof Enum<?> constant
                ? constant.getDeclaringClass()
                : value == null ? Void.class : value.getClass());
      } catch (IOException | RuntimeException _) {
        // The value needs its context, such as an object id, a root name or a date pattern.
        Class<?> named = typeInfo == null && typeId != null ? mapper.findClass(typeId) : null;
        if (named != null && TimeChecks.isTime(named)) {
          return Set.of(named);
        }
      }
    }
    Class<?> defaultClass = typeInfo == null ? null : typeInfo.getDefaultImpl();
    boolean hasDefault = defaultClass != null && !defaultClass.isAnnotation();
    if (hasDefault && idType != JsonTypeInfo.Id.CUSTOM && idType != JsonTypeInfo.Id.DEDUCTION) {
      return Set.of(defaultClass);
    }
    Set<Class<?>> subtypes = new LinkedHashSet<>(subtypesById.values());
    subtypes.removeIf(listed -> Modifier.isAbstract(listed.getModifiers()));
    if (hasDefault) {
      subtypes.add(defaultClass);
    }
    return subtypes;
  }

  /** Asks the mapper's resolver of {@code member}, which may be the application's own. */
  private @Nullable Class<?> resolveSubtype(Member member, String typeId) {
    Class<?> subtype = resolvedSubtypes.get(typeId);
    try {
      if (subtype == null
          && mapper.describeType(mapper.resolveTypeId(member.owner(), member.name(), type, typeId))
              instanceof BeanType bean
          && bean.rawClass() != baseClass) {
        subtype = bean.rawClass();
        if (resolvedSubtypes.size() < MAX_RESOLVED_ID_COUNT) {
          resolvedSubtypes.put(typeId, subtype);
        }
      }
    } catch (IOException | RuntimeException _) {
      // The id selects no class.
    }
    return subtype;
  }

  private @Nullable Class<?> findById(JsonTypeInfo.Id idType, String typeId) {
    return switch (idType) {
      case NAME, SIMPLE_NAME -> {
        Class<?> listed = subtypesById.get(typeId);
        yield listed != null
            ? listed
            : subtypesById.values().stream()
                .filter(subtype -> getDefaultName(subtype).equals(typeId))
                .findFirst()
                .orElse(null);
      }
      case CLASS -> mapper.findClass(typeId);
      case MINIMAL_CLASS ->
          mapper.findClass(typeId.startsWith(".") ? baseClass.getPackageName() + typeId : typeId);
      default -> null;
    };
  }

  private static String getDefaultName(Class<?> subtype) {
    return subtype.getName().substring(subtype.getName().lastIndexOf('.') + 1);
  }

  private EncodingCheck getCheck(Class<?> subtype) throws IOException {
    EncodingCheck check = checks.get(subtype);
    if (check == null) {
      EncodingCheck idCheck =
          scan -> ScalarChecks.checkTypeId(scan, scan.readText(), subtypesById.keySet());
      check =
          factory.createCheck(
              subtype,
              inclusion == As.PROPERTY && idName != null
                  ? new ObjectCheck.MemberCheck(idName, List.of(), idCheck)
                  : null);
      checks.put(subtype, check);
    }
    return check;
  }
}
