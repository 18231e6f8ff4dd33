package io.revmirror.client.internal.codec.decoder;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.revmirror.client.internal.codec.decoder.ObjectCheck.MemberCheck;
import io.revmirror.client.internal.codec.decoder.ScalarChecks.TextWriter;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.MapType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.Member;
import io.revmirror.client.internal.codec.decoder.TypeDescription.ScalarType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.WrapperType;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fails a row that the mapper has decoded by a guess, or to a value for which a query would miss
 * the row. Thread-safe. See journal/typed-spellings.md.
 */
public final class SpellingVerifier {
  /** Encodes {@code value} with the annotations of property {@code name} of {@code owner}. */
  @FunctionalInterface
  public interface PropertyWriter {
    byte[] writeProperty(Class<?> owner, String name, Object value) throws IOException;
  }

  /** Describes its type when a row first has a value of it, because types may be recursive. */
  private final class LazyCheck implements SpellingCheck {
    private final Type type;
    private final boolean isCustom;
    private final TextWriter writer;
    private volatile @Nullable SpellingCheck check;

    LazyCheck(Type type, boolean isCustom, TextWriter writer) {
      this.type = type;
      this.isCustom = isCustom;
      this.writer = writer;
    }

    @Override
    public void checkValue(SpellingScan scan) throws IOException {
      SpellingCheck current = check;
      if (current == null) {
        current = createCheck(type, isCustom, writer);
        check = current;
      }
      current.checkValue(scan);
    }
  }

  private final MapperInspector mapper;
  private final PropertyWriter propertyWriter;
  private final SpellingCheck rootCheck;

  public SpellingVerifier(Class<?> type, MapperInspector mapper, PropertyWriter propertyWriter) {
    this.mapper = mapper;
    this.propertyWriter = propertyWriter;
    this.rootCheck = new LazyCheck(type, false, this::writeText);
  }

  /**
   * Verifies {@code json}, which the mapper has accepted.
   *
   * @param isIndexed tells whether an index reads the value at a path of member names
   * @return the paths of the members that are absent, null, or of a type with unknown spellings
   * @throws IOException naming the member
   */
  public Set<List<String>> verifyDocument(byte[] json, Predicate<List<String>> isIndexed)
      throws IOException {
    JsonInput input = new JsonInput(json, /* declinesUnusualText= */ false);
    input.skipWhitespace();
    SpellingScan scan = new SpellingScan(input, isIndexed);
    scan.checkValue(rootCheck);
    return scan.getDeferredPaths();
  }

  /** Only the application knows what its own deserializer reads, but queries use its serializer. */
  private SpellingCheck createCheck(Type type, boolean isCustomMember, TextWriter writer)
      throws IOException {
    boolean isCustom = isCustomMember || StandardBindings.hasCustomDeserializer(mapper, type);
    return switch (mapper.describeType(type)) {
      case ScalarType(Class<?> scalar) when scalar == UUID.class ->
          ScalarChecks.createUuidCheck(writer);
      case ScalarType(Class<?> scalar) when scalar.isEnum() ->
          ScalarChecks.createEnumCheck(scalar, writer, mapper);
      case ScalarType(Class<?> scalar) when !isCustom ->
          ScalarChecks.createCoercionCheck(methodType(scalar).wrap().returnType());
      case WrapperType(Type content) when !isCustom && !content.equals(type) ->
          createCheck(content, false, writer);
      case MapType map when !isCustom -> createMapCheck(map, writer);
      case BeanType bean when !isCustom -> createBeanCheck(bean);
      default -> SpellingCheck.NONE;
    };
  }

  private SpellingCheck createMapCheck(MapType map, TextWriter writer) throws IOException {
    SpellingCheck keyCheck =
        switch (mapper.describeType(map.keyType())) {
          case ScalarType(Class<?> key) when key.isEnum() ->
              ScalarChecks.createEnumCheck(key, this::writeText, mapper);
          case ScalarType(Class<?> key) when key != String.class && key != Object.class ->
              SpellingCheck.DEFERRED;
          default -> SpellingCheck.NONE;
        };
    SpellingCheck valueCheck = new LazyCheck(map.valueType(), false, writer);
    return scan -> {
      JsonInput input = scan.input;
      if (input.peekByte() != '{') {
        scan.skipValue();
        return;
      }
      for (boolean hasEntry = input.seekFirstItem('{', '}');
          hasEntry;
          hasEntry = input.seekNextItem('}')) {
        int keyStart = input.getPosition();
        keyCheck.checkValue(scan);
        input.setPosition(keyStart);
        scan.enterMember(input.readKey());
        scan.checkValue(valueCheck);
        scan.exitMember();
      }
    };
  }

  /** A polymorphic type has the members of all its subtypes. */
  private SpellingCheck createBeanCheck(BeanType bean) throws IOException {
    List<BeanType> owners = new ArrayList<>(List.of(bean));
    for (Class<?> subtype : bean.subtypes().values()) {
      if (subtype != bean.rawClass() && mapper.describeType(subtype) instanceof BeanType owner) {
        owners.add(owner);
      }
    }
    Map<String, MemberCheck> checks = new LinkedHashMap<>();
    Map<String, Type> types = new LinkedHashMap<>();
    for (BeanType owner : owners) {
      for (Member member : owner.members()) {
        boolean isAmbiguous =
            !types.computeIfAbsent(member.name(), _ -> member.type()).equals(member.type());
        SpellingCheck check =
            isAmbiguous ? SpellingCheck.DEFERRED : createMemberCheck(owner, member);
        if (isAmbiguous || !checks.containsKey(member.name())) {
          checks.put(member.name(), new MemberCheck(member.name(), member.aliases(), check));
        }
      }
    }
    JsonTypeInfo.Value typeInfo = bean.typeInfo();
    if (typeInfo != null && typeInfo.getIdType() != JsonTypeInfo.Id.NONE) {
      if (typeInfo.getInclusionType() == JsonTypeInfo.As.WRAPPER_OBJECT) {
        return SpellingCheck.DEFERRED;
      }
      String name =
          Objects.requireNonNullElse(typeInfo.getPropertyName(), "").isEmpty()
              ? typeInfo.getIdType().getDefaultPropertyName()
              : typeInfo.getPropertyName();
      if (name != null) {
        SpellingCheck check = ScalarChecks.createTypeIdCheck(bean.subtypes().keySet());
        checks.put(name, new MemberCheck(name, List.of(), check));
      }
    }
    return new ObjectCheck(List.copyOf(checks.values()), bean.ignoresCase());
  }

  private SpellingCheck createMemberCheck(BeanType owner, Member member) {
    return new LazyCheck(
        member.type(),
        member.isCustom(),
        value -> {
          try {
            return toText(propertyWriter.writeProperty(owner.rawClass(), member.name(), value));
          } catch (IOException | ClassCastException _) {
            // The owner does not write this member, or its serializer takes a wrapper of value.
            return writeText(value);
          }
        });
  }

  private String writeText(Object value) throws IOException {
    return toText(mapper.writeValue(value).getBytes(UTF_8));
  }

  private static String toText(byte[] json) {
    return new SpellingScan(new JsonInput(json, /* declinesUnusualText= */ false), _ -> false)
        .readText();
  }
}
