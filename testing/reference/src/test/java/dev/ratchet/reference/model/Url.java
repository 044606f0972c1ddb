package dev.ratchet.reference.model;

import java.util.List;

/** A memberURL, which a history writes as {@code u1?description=x} or {@code base?manager=p1}. */
record Url(String base, Attribute attribute, String value) {
  static Url parse(String text) {
    String[] parts = text.split("[?=]", 3);
    return new Url(parts[0], Attribute.named(parts[1]), parts[2]);
  }

  /**
   * Otherwise another entry may have taken the place of one that it names, or the URL may show a
   * name in another letter case.
   */
  boolean isSound(View view) {
    List<String> named =
        attribute.syntax == Attribute.Syntax.ENTRY ? List.of(base, value) : List.of(base);
    return named.stream()
        .allMatch(it ->
            view.tree.isInPlace(it) && !view.tree.wasDeleted(it) && !view.tree.mayBeRespelt(it));
  }

  Truth finds(View view, String entry) {
    if (!isSound(view)) {
      return Truth.MAYBE;
    }
    return Truth.of(view.tree.subtree(base).contains(entry)).and(view.has(entry, attribute, value));
  }

  String text(Tree tree) {
    return "ldap:///%s??sub?(%s=%s)"
        .formatted(tree.dn(base), attribute, Texts.shown(tree, attribute, value));
  }
}
