package io.revmirror.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads and writes of classes whose constructors, getters and setters contain logic. */
@ParameterizedClass
@EnumSource(JacksonVersion.class)
@SuppressWarnings({"UnusedMethod", "UnusedVariable", "EffectivelyPrivate"}) // Jackson uses them.
class ApplicationCodeTest {
  private static final byte[] KEY = {'k'};

  private final JacksonVersion version;

  ApplicationCodeTest(JacksonVersion version) {
    this.version = version;
  }

  @Test
  void refusesACollectionThatAConstructorEditsInPlace() throws IOException {
    record Emails(List<String> emails) {
      Emails {
        emails.replaceAll(email -> email.toLowerCase(Locale.ROOT));
      }
    }
    record Roles(Set<String> roles) {}
    record User(Roles inner) {
      User {
        inner.roles().add("viewer");
      }
    }
    record Labels(Map<String, String> labels) {
      Labels {
        labels.put("tier", "free");
      }
    }
    assertRefusedIfIndexed(Emails.class, "{'emails':['Ann']}", "{'emails':['ann']}", "/emails");
    assertRefusedIfIndexed(
        User.class, "{'inner':{'roles':[]}}", "{'inner':{'roles':['viewer']}}", "/inner/roles");
    assertRefusedIfIndexed(
        Labels.class, "{'labels':{'tier':'paid'}}", "{'labels':{'tier':'free'}}", "/labels/tier");
  }

  record Address(String email) {
    public String getDomain() {
      return email.substring(email.indexOf('@') + 1);
    }
  }

  @Test
  void refusesARowWithoutAComputedMember() throws IOException {
    record Book(List<Address> items) {}
    assertRefusedIfIndexed(
        Address.class, "{'email':'a@x'}", "{'email':'a@x','domain':'x'}", "/domain");
    assertRefusedIfIndexed(
        Book.class,
        "{'items':[{'email':'a@x'}]}",
        "{'items':[{'email':'a@x','domain':'x'}]}",
        "/items/domain");
  }

  @Test
  void refusesAnOutdatedComputedMember() {
    Throwable failure =
        catchThrowable(() -> decodeRow(Address.class, "{'email':'a@x','domain':'y'}", "/domain"));
    assertThat(failure).hasMessageStartingWith("member /domain ");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Lease(long expiresAt) {
    public String getState() {
      return expiresAt <= CLOCK_SECONDS.get() ? "expired" : null;
    }
  }

  @Test
  void refusesAndRepairsARowWhoseOmittedComputedMemberHasAValueNow() throws IOException {
    Lease lease = new Lease(CLOCK_SECONDS.get() + 1000);
    String stored = encodeRow(lease);
    assertThat(stored).doesNotContain("state");
    CLOCK_SECONDS.addAndGet(1000);

    assertThatThrownBy(() -> decodeRow(Lease.class, stored, "/state"))
        .hasMessageContainingAll("member /state ", "replace the row", "table of JsonNode");
    String repaired = encodeRow(lease);
    assertThat(repaired).contains("'state':'expired'");
    assertThat(decodeRow(Lease.class, repaired, "/state")).isEqualTo(lease);
  }

  @Test
  void refusesAComponentThatASeparateGetterConverts() throws IOException {
    record Contact(String email) {
      public String getEmail() {
        return email.toLowerCase(Locale.ROOT);
      }
    }
    record Book(List<Contact> items) {}
    assertThatThrownBy(() -> encodeRow(new Contact("Ann"))).hasMessageStartingWith("field /email ");
    assertRefusedIfIndexed(Contact.class, "{'email':'Ann'}", "{'email':'ann'}", "/email");
    assertRefusedIfIndexed(
        Book.class, "{'items':[{'email':'Ann'}]}", "{'items':[{'email':'ann'}]}", "/items/email");
  }

  @JsonPropertyOrder({"expiresAt", "expired"})
  static final class Grant {
    public long expiresAt;

    public boolean isExpired() {
      return expiresAt < 100;
    }
  }

  record Account(List<Grant> grants) {}

  @Test
  void memberComputedAtAnEarlierTimeIsReadAndEdited() throws IOException {
    String stored = "{'grants':[{'expiresAt':5,'expired':false}]}";
    assertThat(decodeRow(Account.class, stored, "/grants/expiresAt")).isNotNull();
    assertThat(updateRow(Account.class, stored, value -> value.grants().getFirst().expiresAt = 500))
        .isEqualTo(stored.replace("5", "500"));
  }

  private static final AtomicLong CLOCK_SECONDS = new AtomicLong(1_800_000_000L);

  private void assertRefusedIfIndexed(Class<?> type, String json, String exactJson, String pointer)
      throws IOException {
    assertThat(decodeRow(type, json, "/other")).isNotNull();
    assertThat(decodeRow(type, exactJson, pointer)).isNotNull();
    assertThatThrownBy(() -> decodeRow(type, json, pointer))
        .hasMessageStartingWith("member " + pointer + " ");
  }

  private <T> T decodeRow(Class<T> type, String json, String pointer) throws IOException {
    return TestCodecs.createCodec(version, type)
        .decodeRow(KEY, TestCodecs.toJson(json), createIndex(pointer));
  }

  private <T> String updateRow(Class<T> type, String stored, Consumer<T> edit) throws IOException {
    return TestCodecs.updateRow(TestCodecs.createCodec(version, type), stored, edit);
  }

  @SuppressWarnings("unchecked") // The codec is used only for value.
  private String encodeRow(Object value) throws IOException {
    JsonCodec<Object> codec = TestCodecs.createCodec(version, (Class<Object>) value.getClass());
    return TestCodecs.toSingleQuoted(codec.encode(value));
  }

  private static CatalogSource createIndex(String pointer) {
    IndexSpec spec =
        IndexSpec.of(
            "index",
            "k",
            IndexField.ofJson(
                pointer, pointer.matches(".*/active") ? FieldType.BOOLEAN : FieldType.STRING));
    return () -> IndexCatalog.EMPTY.withIndex(IndexDefinition.ofReady(1, spec));
  }
}
