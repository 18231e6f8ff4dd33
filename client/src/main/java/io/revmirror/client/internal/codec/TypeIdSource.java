package io.revmirror.client.internal.codec;

/** The source of an object whose member {@code name} holds the type id of {@code value}. */
public record TypeIdSource(String name, Object value) {}
