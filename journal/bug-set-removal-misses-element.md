# `removeFromSet` succeeded and the element stayed

Found by a model testing set updates.

**Symptom.** Removing `{"user":"bob"}` kept `{"user":"bob","scope":null}`, and the reverse. It also kept `{"user":"bob","admin":false}`, which a partial mirror
had stored for the record that a full mirror stores as `{"user":"bob"}`. `addToSet` and `requireValue` compared in the same way.

**Cause.** The leader compared objects as maps, so only the member at the pointer treated null as missing. The stored form of an object depended on the writer's catalog.

**Fix.** `JsonEquality` treats missing, null and [implied](implied-members.md) members as equal at every depth. All clients store one form, and a typed table completes the
argument, so that it matches both forms of 0.6.0. Without a class, a removal that may mean such an element is refused.

**Tests.** `JsonUpdatesTest`, `ImpliedMembersTest` and `OmittedMemberTest`.
