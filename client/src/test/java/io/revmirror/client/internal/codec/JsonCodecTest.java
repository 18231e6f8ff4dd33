package io.revmirror.client.internal.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class JsonCodecTest {
  record Position(double latitude) {}

  record Grant(String user, String role) {}

  record Device(String owner, Position position, List<Grant> grants) {}

  private static final Grant ANN = new Grant("ann", "reader");
  private static final Grant BOB = new Grant("bob", "reader");
  private static final String GRANTS =
      "{'grants':[{'user':'ann','role':'reader','x':1},{'user':'bob','role':'reader','x':2}]}";

  private final JsonCodec<Device> codec = new JsonCodec<>(Device.class);

  @Test
  void keepsNestedUnknownMembersAndExactNumbers() throws IOException {
    String stored =
        "{'big':123456789012345678901234567890,'owner':'acme','position':{'latitude':0.12345678901234567890123,'height':1.50e+3},'grants':[],'zero':-0.0}";

    assertThat(
            updateDevice(
                stored, device -> new Device("globex", device.position(), device.grants())))
        .isEqualTo(stored.replace("acme", "globex"));
  }

  @Test
  void unknownMembersFollowReorderedAndRemainingElements() throws IOException {
    assertThat(updateGrants(BOB, ANN))
        .contains("[{'user':'bob','role':'reader','x':2},{'user':'ann','role':'reader','x':1}]");
    assertThat(updateGrants(BOB)).contains("[{'user':'bob','role':'reader','x':2}]");
  }

  @Test
  void editedElementKeepsUnknownMembersAndInsertedElementGetsNone() throws IOException {
    assertThat(updateGrants(new Grant("eve", "reader"), ANN, new Grant("bob", "admin")))
        .contains("{'user':'eve','role':'reader'}", "{'user':'bob','role':'admin','x':2}");
  }

  @Test
  void refusesToGuessWhetherAnElementWasEditedOrReplaced() throws IOException {
    Grant eve = new Grant("eve", "reader");
    assertThatThrownBy(() -> updateGrants(ANN, eve)).hasMessageContaining("array element 1");
    UnaryOperator<Device> grantOnlyEve = _ -> new Device(null, null, List.of(eve));
    assertThatThrownBy(
            () ->
                updateDevice(
                    "{'grants':[{'user':'ann','role':'reader','admin':true}]}", grantOnlyEve))
        .hasMessageContaining("edited or replaced");
    assertThat(updateDevice("{'grants':[{'user':'ann','role':'reader'}],'x':1}", grantOnlyEve))
        .contains("[{'user':'eve','role':'reader'}],'x':1");
  }

  @Test
  void idDecidesWhetherAnElementWasEditedOrReplaced() throws IOException {
    record Stop(String region, int id) {}
    byte[] stored =
        "[{'id':1,'region':'eu','x':1},{'id':2,'region':'us','x':2}]"
            .replace('\'', '"')
            .getBytes(UTF_8);
    Stop[] stops = {new Stop("eu", 3), new Stop("asia", 2)};
    assertThat(
            new String(new JsonCodec<>(Stop[].class).encodeUpdate(stored, stops), UTF_8)
                .replace('"', '\''))
        .isEqualTo("[{'region':'eu','id':3},{'id':2,'region':'asia','x':2}]");
  }

  @Test
  void removesTheRightElementFromASetWhoseClassAddsAMember() throws IOException {
    record Member(String role, String user, int level) {}
    record Group(Set<Member> members) {}
    JsonCodec<Group> groupCodec = new JsonCodec<>(Group.class);
    Group onlyAnn = new Group(Set.of(new Member("reader", "ann", 0)));
    String ann = "{'role':'reader','user':'ann','x':1}";
    String bob = "{'role':'reader','user':'bob','x':2}";

    for (List<String> members :
        List.of(List.of(ann, bob), List.of(bob, ann), List.of(bob, bob, ann))) {
      assertThat(groupCodec.encodeUpdate(toJson("{'members':" + members + "}"), onlyAnn))
          .isEqualTo(toJson("{'members':[{'role':'reader','user':'ann','x':1,'level':0}]}"));
    }
  }

  @Test
  void refusesAMergeThatWouldNotDecodeToTheNewValue() {
    record Renamed(@JsonAlias("tenant") String owner, int year) {}
    JsonCodec<Renamed> renamedCodec = new JsonCodec<>(Renamed.class);
    for (String stored :
        List.of("{'tenant':'a','year':1}", "{'owner':'a','tenant':'a','year':1}")) {
      assertThatThrownBy(() -> renamedCodec.encodeUpdate(toJson(stored), new Renamed("b", 1)))
          .hasMessageContaining("would change the new value");
    }
  }

  @Test
  void mergesAClassWhoseEncodingVaries() throws IOException {
    record Traced(String owner) {
      @JsonProperty
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      UUID getTraceId() {
        return UUID.randomUUID();
      }
    }
    assertThat(
            new JsonCodec<>(Traced.class)
                .encodeUpdate(toJson("{'owner':'a','x':1}"), new Traced("b")))
        .startsWith(toJson("{'owner':'b','x':1,'traceId':"));
  }

  @Test
  void replacedObjectLosesItsMembers() throws IOException {
    assertThat(
            updateDevice("{'position':{'latitude':1,'x':2}}", _ -> new Device("acme", null, null)))
        .contains("'position':null");
  }

  @Test
  void rejectsLossyOrMalformedValues() {
    record Counter(long count) {}
    for (String json : List.of("", "null", "{\"count\":1.5}", "{\"count\":1} {}", "{")) {
      assertThatThrownBy(() -> new JsonCodec<>(Counter.class).decode(json.getBytes(UTF_8)))
          .as(json)
          .isInstanceOf(IOException.class);
    }
  }

  private static byte[] toJson(String singleQuoted) {
    return singleQuoted.replace('\'', '"').getBytes(UTF_8);
  }

  private String updateGrants(Grant... grants) throws IOException {
    return updateDevice(GRANTS, _ -> new Device(null, null, List.of(grants)));
  }

  private String updateDevice(String stored, UnaryOperator<Device> update) throws IOException {
    byte[] bytes = toJson(stored);
    return new String(codec.encodeUpdate(bytes, update.apply(codec.decode(bytes))), UTF_8)
        .replace('"', '\'');
  }
}
