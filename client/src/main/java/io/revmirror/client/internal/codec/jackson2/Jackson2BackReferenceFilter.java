package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import io.revmirror.client.internal.codec.BackReferences;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a Jackson 2 mapper omit {@link BackReferences}. */
final class Jackson2BackReferenceFilter extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config, BeanDescription bean, List<BeanPropertyWriter> properties) {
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
    private static final long serialVersionUID = 1;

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
    public void serializeAsField(Object bean, JsonGenerator generator, SerializerProvider provider)
        throws Exception {
      List<@Nullable Object> ancestors = new ArrayList<>();
      for (JsonStreamContext context = generator.getOutputContext();
          context != null;
          context = context.getParent()) {
        if (context.inObject()) {
          ancestors.add(context.getCurrentValue());
        }
      }
      if (!BackReferences.isBackReference(bean, get(bean), ancestors)) {
        super.serializeAsField(bean, generator, provider);
      }
    }
  }
}
