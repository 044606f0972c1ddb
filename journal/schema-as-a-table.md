# The built-in schema is a table in code, and names ignore added schema

**Status:** partly replaced by [Names that one rule tells apart and another does not](names-and-rules.md).

## The problem
Every start is on the path of the main number, the seconds from a revert to a saved write, and nothing
can be decoded before the schema is loaded. We allowed it 30 ms. Every request also parses a DN or two.

## Loading
Cold JVM, no ahead-of-time cache, three runs each, on the shared 32-core machine while it was quiet:

| Option | Time |
|---|---|
| The SDK's `Schema.getDefaultStandardSchema()`: RFC 4512 text from a resource, and without RFC 2307 | 100, 109, 111 ms |
| A table in a text block, split on spaces (chosen) | 29, 32, 31 ms |
| The table, then the first added definitions through the SDK's parser | another 28 to 30 ms |

The RFC 4512 text is generated when a client asks for it. A test parses that text with the SDK and
compares OIDs and required attributes with the SDK's copy of the RFCs, which catches typing errors in
the table. Added definitions do go through the SDK: they are rare, and the grammar is its job.

A type's position in the table is its ID on disk, and a test pins the order.

## Names
| Parsing and normalising `uid=u123,ou=people,ou=site-3,dc=fernwood,dc=example`, 100,000 distinct names, warm | Per name |
|---|---|
| The SDK's `DN` and `toNormalizedString` | 2,358 ns |
| Our `Dn` | 103 ns; 183 ns with the normal form as one string |

At 240,000 searches a second on four cores a search has 17 µs, so the SDK's figure would be a seventh
of it for each name. `Dn` is a linked list that shares its parent, and parents come from a small cache,
so only the first RDN is really parsed. Anything with an escape, a quote, a plus sign or stray spaces
goes to the SDK, and a fuzz test holds the two paths together.

One surprise: the SDK drops a trailing space written `\20` but keeps one written `\ `. We write the second.

**A name's normal form depends only on the built-in schema.** The obvious design uses each attribute's
own rule. But schema changes replicate like any others, so two servers would disagree for a while on
whether two names are equal, and every stored key would have to be rebuilt when a definition arrived.
An added attribute therefore ignores case in a DN's key. At first a case-exact custom naming attribute
could not tell `Ab` from `ab`; [now the reader does](names-and-rules.md).

## One normal form for each rule
Equality, ordering and substrings share one normal form whose byte order is the rule's order (integers
get a length prefix, and times become seconds). One index then serves all three, and a filter leaf is
already an index key.

## Stand-ins for unknown names
The first idea was to let a filter on any unknown attribute look at the data, because imports keep such
attributes. But clients send filters like `(|(uid=x)(sAMAccountName=x))`, and that term would turn each
sign-in into a scan. Instead the import writes a stand-in definition for each unknown name that it meets.
What is still unknown compiles to UNDEFINED, as in OpenLDAP, and costs nothing. Stand-ins are published
too, which ldap3 needs before it will ask for an attribute.
