package dev.ratchet.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

record TestEntry(Dn dn, Map<Attr, List<byte[]>> attributes) implements FilterTarget {
  /** Values are written {@code name=value}, with " & " between them. */
  static TestEntry of(Schema schema, String dn, String values) {
    Map<Attr, List<byte[]>> attributes = new LinkedHashMap<>();
    for (String value : values.split("\\s+&\\s+", 0)) {
      String[] parts = value.split("=", 2);
      attributes
          .computeIfAbsent(schema.attr(parts[0]), _ -> new ArrayList<>())
          .add(parts[1].getBytes(UTF_8));
    }
    return new TestEntry(Dn.of(dn), attributes);
  }

  @Override
  public boolean anyValue(Attr attr, ValueTest test) {
    return attributes.entrySet().stream()
        .anyMatch(
            held -> attr.includes(held.getKey()) && held.getValue().stream().anyMatch(test::test));
  }
}
