# Format 5 has tagged fields

Postcard knows a field only by its place. By 0.4.0 each addition to a topology needed a nested struct of its own, six functions took any parse error for an absent field,
heads carried numbers disguised as clock stops, and a nonce hid a position. Every later feature adds fields.

| option | why, or why not |
| --- | --- |
| protobuf by `prost`, which the API has already | Ids, hashes, durations and `Signed<T>` are serde types. Each would need a second definition and a conversion. |
| CBOR by `minicbor`, with numbers for tags | The smallest, but it too needs a second derive on every nested type. |
| CBOR by `ciborium` | It hides its deserializer, so the bound on a message's memory cannot wrap it. |
| **MessagePack by `rmp-serde`, with names for tags** | Any serde type works as it is, under the same bound. Names cost a few bytes each. |

None was timed: these are control messages, and flights and frames stay as they were.

A whole message could have changed its encoding with the format. But format 4's bytes must stay until a mesh is upgraded, which would have meant two encodings of each type.
So `Tail<T>` follows the old bytes, and takes none while it has its default. `Tagged<T>` is for what only this release reads.

Serde cannot ask whether the input has ended, which is why errors had passed for absence. The decoder now shares its input with the wrapper that meters memory, and a field asks that by a newtype's name.
A thread-local was the other way. It would have counted for ever under any decoder that did not reset it.

One trap remains: bare `postcard::from_bytes` cannot read these types, and fails on them every time.
