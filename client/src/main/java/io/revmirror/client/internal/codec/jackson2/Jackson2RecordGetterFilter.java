package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.DeserializerFactory;
import com.fasterxml.jackson.databind.deser.impl.SetterlessProperty;

/**
 * Skips the stored result of a record's computed collection or map, which Jackson 2 would add to
 * the getter's result. Other classes keep that behavior, because their getter may be a view of a
 * field that nothing else decodes.
 */
final class Jackson2RecordGetterFilter extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1L;

  /** Returns a copy of {@code reader}, which {@code mapper} created, with this filter. */
  static ObjectReader createReader(ObjectMapper mapper, ObjectReader reader) {
    DeserializerFactory factory =
        mapper
            .getDeserializationContext()
            .getFactory()
            .withDeserializerModifier(new Jackson2RecordGetterFilter());
    // Unlike ObjectMapper.copy, this works for any subclass of the mapper.
    return new ObjectMapper(
            mapper.getFactory(), null, new DefaultDeserializationContext.Impl(factory))
        .setConfig(reader.getConfig())
        .setInjectableValues(reader.getInjectableValues())
        .readerFor(reader.getValueType());
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription bean, BeanDeserializerBuilder builder) {
    if (bean.isRecordType()) {
      for (var properties = builder.getProperties(); properties.hasNext(); ) {
        if (properties.next() instanceof SetterlessProperty property) {
          properties.remove();
          builder.addIgnorable(property.getName());
        }
      }
    }
    return builder;
  }
}
