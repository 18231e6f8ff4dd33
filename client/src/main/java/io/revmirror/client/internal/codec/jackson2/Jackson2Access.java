package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BuilderBasedDeserializer;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.ser.impl.UnknownSerializer;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import io.revmirror.client.internal.codec.MemberAccess;
import io.revmirror.client.internal.codec.MemberAccess.ReadMember;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports the members that a Jackson 2 mapper writes and reads. */
record Jackson2Access(ObjectMapper mapper, DeserializationConfig config) {
  MemberAccess describeAccess(Class<?> rawClass) {
    JavaType type = mapper.constructType(rawClass);
    BeanDescription bean = config.introspect(type);
    bean.findProperties(); // Collects the ignored names.
    Set<String> ignoredJavaNames = new HashSet<>();
    Consumer<AnnotatedMember> collector =
        member -> {
          if (config.getAnnotationIntrospector().hasIgnoreMarker(member)
              || member.hasAnnotation(JsonBackReference.class)) {
            ignoredJavaNames.add(member.getName());
          }
        };
    bean.getClassInfo().fields().forEach(collector);
    bean.getClassInfo().memberMethods().forEach(collector);
    BeanDeserializerBase deserializer = findDeserializer(type);
    return MemberAccess.of(
        deserializer == null || deserializer instanceof BuilderBasedDeserializer
            ? rawClass
            : deserializer.handledType(),
        deserializer == null ? null : findReadMembers(deserializer),
        type.isAbstract() ? null : findWrittenNames(type),
        bean.getIgnoredPropertyNames(),
        config.getDefaultPropertyIgnorals(rawClass, bean.getClassInfo()),
        ignoredJavaNames,
        bean.findAnySetterAccessor() != null
            && mapper.getSerializationConfig().introspect(type).findAnyGetter() == null);
  }

  /** Returns null unless the mapper creates {@code type} from the members of an object. */
  private @Nullable BeanDeserializerBase findDeserializer(JavaType type) {
    JsonDeserializer<?> deserializer;
    try {
      deserializer =
          ((DefaultDeserializationContext) mapper.getDeserializationContext())
              .createDummyInstance(config)
              .findNonContextualValueDeserializer(type);
    } catch (JsonMappingException _) {
      return null; // Each decoding of the class reports the error.
    }
    while (deserializer instanceof DelegatingDeserializer) {
      deserializer = deserializer.getDelegatee();
    }
    if (!(deserializer instanceof BeanDeserializerBase bean)) {
      return null;
    }
    ValueInstantiator creator = bean.getValueInstantiator();
    boolean isCreatedFromMembers =
        !creator.canCreateUsingDelegate()
            && (creator.canCreateUsingDefault() || creator.canCreateFromObjectWith());
    return isCreatedFromMembers ? bean : null;
  }

  private static List<ReadMember> findReadMembers(BeanDeserializerBase bean) {
    List<ReadMember> members = new ArrayList<>();
    Consumer<SettableBeanProperty> collector =
        property -> {
          AnnotatedMember member = property.getMember();
          if (member != null
              && !member.hasAnnotation(JsonBackReference.class)
              && !property.isIgnorable()
              && property.getInjectableValueId() == null) {
            members.add(
                ReadMember.of(
                    property.getName(),
                    property.getType(),
                    member.getMember(),
                    bean instanceof BuilderBasedDeserializer));
          }
        };
    bean.properties().forEachRemaining(collector);
    bean.creatorProperties().forEachRemaining(collector);
    return members;
  }

  private @Nullable Set<String> findWrittenNames(JavaType type) {
    JsonSerializer<?> serializer;
    try {
      serializer = mapper.getSerializerProviderInstance().findValueSerializer(type);
    } catch (JsonMappingException _) {
      return null; // Each encoding of the class reports the error.
    }
    Set<String> names = new HashSet<>();
    serializer.properties().forEachRemaining(property -> names.add(property.getName()));
    return serializer instanceof BeanSerializerBase || serializer instanceof UnknownSerializer
        ? names
        : null;
  }
}
