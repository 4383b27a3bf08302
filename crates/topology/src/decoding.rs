//! Reads postcard within a bound on memory. One byte can stand for an empty item that takes dozens in a list, so a
//! limit on a message's length alone lets a neighbour take hundreds of megabytes.

use std::{cell::Cell, fmt};

use postcard::de_flavors::Flavor;
use serde::de::{
    Deserialize, DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess,
    VariantAccess, Visitor, value::SeqDeserializer,
};

use crate::tagged::{LAST, TAGGED};

/// What the items of all a value's lists and maps may take. The largest topology takes about 14 MB, and a
/// statement that fills a proof 23 MB at worst.
const MAX_ITEM_BYTES: usize = 24 << 20;

/// How deep tagged fields may lie within each other. Passing over an unknown one takes a frame of the stack for each level.
const MAX_DEPTH: usize = 32;

/// The newtype name of [`crate::Hash`].
const HASH: &str = "rankcast::Hash";

/// The value that `bytes` start with, and the bytes after it.
pub fn take_decoded<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (used, rest) = (Cell::new(0), Cell::new(bytes));
    let mut postcard = postcard::Deserializer::from_flavor(Input(&rest));
    let meter = Meter { used: &used, postcard: Some(&rest) };
    let value = T::deserialize(Metered { inner: &mut postcard, meter: &meter, is_list: false }).ok()?;
    (used.get() <= MAX_ITEM_BYTES).then_some((value, &bytes[bytes.len() - rest.get().len()..]))
}

/// The bytes that postcard has yet to read, where the [`Meter`] can see them too.
struct Input<'de>(&'de Cell<&'de [u8]>);

impl<'de> Flavor<'de> for Input<'de> {
    type Remainder = ();
    type Source = &'de [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        Ok(self.try_take_n(1)?[0])
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.0.get().len())
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'de [u8]> {
        let (taken, rest) =
            self.0.get().split_at_checked(count).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        self.0.set(rest);
        Ok(taken)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// A way past postcard to its input.
trait Rest {
    fn is_empty(&self) -> bool;
    /// Hashes are most of a trail, and serde would pass each byte through every layer.
    fn take_hash(&self) -> Option<&[u8; 32]>;
}

impl Rest for Cell<&[u8]> {
    fn is_empty(&self) -> bool {
        self.get().is_empty()
    }

    fn take_hash(&self) -> Option<&[u8; 32]> {
        let (hash, rest) = self.get().split_first_chunk()?;
        self.set(rest);
        Some(hash)
    }
}

/// How far one value has been read.
struct Meter<'a> {
    /// The memory that its items take.
    used: &'a Cell<usize>,
    /// What is left, unless this is within tagged fields.
    postcard: Option<&'a dyn Rest>,
}

/// Any of serde's parts, which counts the items that pass through it.
struct Metered<'a, T> {
    inner: T,
    meter: &'a Meter<'a>,
    /// Whether its items take memory of their own, which the fields of a struct or an array do not.
    is_list: bool,
}

impl<'a, T> Metered<'a, T> {
    #[inline]
    fn around<U>(&self, inner: U) -> Metered<'a, U> {
        Metered { inner, meter: self.meter, is_list: false }
    }

    #[inline]
    fn count<Item, E: Error>(&self) -> Result<(), E> {
        let used = self.meter.used;
        if self.is_list && used.replace(used.get() + size_of::<Item>()) > MAX_ITEM_BYTES {
            return Err(E::custom("it would take too much memory"));
        }
        Ok(())
    }
}

/// Methods for values that hold no others.
macro_rules! plain {
    ($($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
            self.inner.$method(visitor)
        }
    )*};
}

/// Methods for values that hold others, each with whether those are a list.
macro_rules! nested {
    ($($method:ident($($name:ident: $kind:ty),*) $is_list:literal)*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $kind,)* visitor: V) -> Result<V::Value, Self::Error> {
            self.inner.$method($($name,)* Metered { inner: visitor, meter: self.meter, is_list: $is_list })
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Metered<'_, D> {
    type Error = D::Error;

    plain! {
        deserialize_any deserialize_ignored_any deserialize_identifier deserialize_unit deserialize_bool
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128 deserialize_f32
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128 deserialize_f64
        deserialize_char deserialize_str deserialize_string deserialize_bytes deserialize_byte_buf
    }

    nested! {
        deserialize_seq() true
        deserialize_map() true
        deserialize_option() false
        deserialize_tuple(len: usize) false
        deserialize_tuple_struct(name: &'static str, len: usize) false
        deserialize_struct(name: &'static str, fields: &'static [&'static str]) false
        deserialize_enum(name: &'static str, variants: &'static [&'static str]) false
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        match name {
            HASH if let Some(rest) = self.meter.postcard => {
                let hash = rest.take_hash().ok_or_else(|| D::Error::custom("a hash is cut short"))?;
                visitor.visit_newtype_struct(SeqDeserializer::new(hash.iter().copied()))
            }
            LAST if self.meter.postcard.is_some_and(Rest::is_empty) => visitor.visit_none(),
            LAST => visitor.visit_some(self),
            TAGGED => {
                let mut fields = rmp_serde::Deserializer::from_read_ref(<&[u8]>::deserialize(self.inner)?);
                fields.set_max_depth(MAX_DEPTH);
                let meter = Meter { used: self.meter.used, postcard: None };
                let fields = Metered { inner: &mut fields, meter: &meter, is_list: false };
                visitor.visit_some(fields).map_err(D::Error::custom)
            }
            _ => {
                let visitor = self.around(visitor);
                self.inner.deserialize_newtype_struct(name, visitor)
            }
        }
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        self.inner.deserialize_unit_struct(name, visitor)
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Metered<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    fn visit_none<E: Error>(self) -> Result<V::Value, E> {
        self.inner.visit_none()
    }

    fn visit_some<D: Deserializer<'de>>(self, inner: D) -> Result<V::Value, D::Error> {
        let inner = self.around(inner);
        self.inner.visit_some(inner)
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, inner: D) -> Result<V::Value, D::Error> {
        let inner = self.around(inner);
        self.inner.visit_newtype_struct(inner)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, inner: A) -> Result<V::Value, A::Error> {
        self.inner.visit_seq(Metered { inner, meter: self.meter, is_list: self.is_list })
    }

    fn visit_map<A: MapAccess<'de>>(self, inner: A) -> Result<V::Value, A::Error> {
        self.inner.visit_map(Metered { inner, meter: self.meter, is_list: self.is_list })
    }

    fn visit_enum<A: EnumAccess<'de>>(self, inner: A) -> Result<V::Value, A::Error> {
        let inner = self.around(inner);
        self.inner.visit_enum(inner)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Metered<'_, S> {
    type Value = S::Value;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, inner: D) -> Result<S::Value, D::Error> {
        let inner = self.around(inner);
        self.inner.deserialize(inner)
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        let item = self.inner.next_element_seed(self.around(seed))?;
        item.map(|item| self.count::<S::Value, _>().map(|()| item)).transpose()
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        let key = self.inner.next_key_seed(self.around(seed))?;
        key.map(|key| self.count::<S::Value, _>().map(|()| key)).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.count::<S::Value, _>()?;
        self.inner.next_value_seed(self.around(seed))
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Metered<'a, A> {
    type Error = A::Error;
    type Variant = Metered<'a, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        let (tag, inner) = self.inner.variant_seed(seed)?;
        Ok((tag, Metered { inner, meter: self.meter, is_list: false }))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    nested! {
        tuple_variant(len: usize) false
        struct_variant(fields: &'static [&'static str]) false
    }

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        let seed = self.around(seed);
        self.inner.newtype_variant_seed(seed)
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, net::SocketAddr};

    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::Tagged;

    type Items = Vec<String>;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Wrapped(Items);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Holder {
        Nothing,
        One(Option<Wrapped>),
        Two(SocketAddr, [Items; 1]),
        Named { map: BTreeMap<u8, Items> },
    }

    fn holders(count: usize) -> [Holder; 3] {
        let items = || vec![String::new(); count];
        [
            Holder::One(Some(Wrapped(items()))),
            Holder::Two("127.0.0.1:7".parse().unwrap(), [items()]),
            Holder::Named { map: [(7, items())].into() },
        ]
    }

    #[test]
    fn lists_are_bounded_wherever_they_lie() {
        let most = MAX_ITEM_BYTES / size_of::<String>();
        for (count, fits) in [(most - 2, true), (most + 1, false)] {
            for holder in holders(count) {
                let bytes = postcard::to_stdvec(&holder).unwrap();
                assert!(take_decoded(&bytes) == fits.then_some((holder, &[][..])));
            }
        }
    }

    #[test]
    fn tagged_fields_share_one_bound() {
        let half = || Tagged(vec![String::new(); MAX_ITEM_BYTES / size_of::<String>() / 2 + 1]);
        let bytes = postcard::to_stdvec(&(half(), half())).unwrap();
        assert!(take_decoded::<Tagged<Items>>(&bytes).is_some());
        assert!(take_decoded::<[Tagged<Items>; 2]>(&bytes).is_none());
    }

    #[test]
    fn hashes_read_as_they_were_written() {
        let hash = crate::Hash(std::array::from_fn(|at| 8 * at as u8));
        let value = (hash, Tagged(hash), 7_u8, hash);
        let bytes = postcard::to_stdvec(&value).unwrap();
        assert_eq!(take_decoded(&bytes), Some((value, &[][..])));
        assert_eq!(take_decoded::<crate::Hash>(&bytes[..31]), None);
    }

    #[test]
    fn whatever_is_within_the_bound_reads_as_postcard_reads_it() {
        let bytes = postcard::to_stdvec(&(Holder::Nothing, holders(2))).unwrap();
        for (at, byte) in (0..bytes.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut bytes = bytes.clone();
            bytes[at] = byte;
            assert_eq!(take_decoded::<(Holder, [Holder; 3])>(&bytes), postcard::take_from_bytes(&bytes).ok());
        }
    }
}
