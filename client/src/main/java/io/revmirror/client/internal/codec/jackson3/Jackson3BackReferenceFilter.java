package io.revmirror.client.internal.codec.jackson3;

import io.revmirror.client.internal.codec.BackReferences;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/** Makes a Jackson 3 mapper omit {@link BackReferences}. */
final class Jackson3BackReferenceFilter extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config,
      BeanDescription.Supplier bean,
      List<BeanPropertyWriter> properties) {
    List<BeanPropertyWriter> writers = new ArrayList<>(properties);
    writers.replaceAll(
        writer ->
            writer.getClass() == BeanPropertyWriter.class
                    && BackReferences.isPossible(writer.getType().getRawClass())
                ? new FilteringWriter(writer)
                : writer);
    return writers;
  }

  private static final class FilteringWriter extends BeanPropertyWriter {
    FilteringWriter(BeanPropertyWriter base) {
      super(base);
    }

    FilteringWriter(BeanPropertyWriter base, PropertyName name) {
      super(base, name);
    }

    @Override
    protected BeanPropertyWriter _new(PropertyName name) {
      return new FilteringWriter(this, name);
    }

    @Override
    public void serializeAsProperty(
        Object bean, JsonGenerator generator, SerializationContext provider) throws Exception {
      List<@Nullable Object> ancestors = new ArrayList<>();
      for (TokenStreamContext context = generator.streamWriteContext();
          context != null;
          context = context.getParent()) {
        if (context.inObject()) {
          ancestors.add(context.currentValue());
        }
      }
      if (!BackReferences.isBackReference(bean, get(bean), ancestors)) {
        super.serializeAsProperty(bean, generator, provider);
      }
    }
  }
}
