//! Fields that a later release can add to, without an earlier one misreading them.
//!
//! Postcard knows a field only by its place. Inside a [`Tagged`], a struct is a MessagePack map from the fields' names:
//! an unknown field is passed over, and an absent one takes its `#[serde(default)]`. Only [`take_decoded`](crate::take_decoded)
//! reads the types here.

use std::{
    fmt,
    marker::PhantomData,
    ops::{Deref, DerefMut},
};

use rmp_serde::config::BytesMode;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, Visitor},
    ser::Error as _,
};

/// The newtype names by which the decoder is asked for tagged fields, and for a field that may be absent.
pub(crate) const TAGGED: &str = "rankcast::Tagged";
pub(crate) const LAST: &str = "rankcast::Last";

/// A value whose structs have named fields. The names travel, so never rename or reuse one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tagged<T>(pub T);

/// Tagged fields at the very end of a message or a signed value. They take no byte while all have their defaults,
/// which leaves what topology format 4 sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tail<T>(pub T);

/// For `deserialize_with`: reads a field that has its default if the bytes end before it. Any other fault is an error.
pub fn or_default_at_end<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(rest.deserialize_newtype_struct(LAST, Found(PhantomData))?.unwrap_or_default())
}

impl<T: Serialize> Serialize for Tagged<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut fields =
            rmp_serde::Serializer::new(Vec::new()).with_struct_map().with_bytes(BytesMode::ForceAll);
        self.0.serialize(&mut fields).map_err(S::Error::custom)?;
        to.serialize_bytes(&fields.into_inner())
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Tagged<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let found = from.deserialize_newtype_struct(TAGGED, Found(PhantomData))?;
        found.map(Self).ok_or_else(|| D::Error::custom("tagged fields are missing"))
    }
}

impl<T: Serialize + Default + PartialEq> Serialize for Tail<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if self.0 == T::default() { to.serialize_unit() } else { Tagged(&self.0).serialize(to) }
    }
}

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for Tail<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        or_default_at_end(from).map(|Tagged(fields)| Self(fields))
    }
}

macro_rules! wraps {
    ($($wrapper:ident)*) => {$(
        impl<T> Deref for $wrapper<T> {
            type Target = T;

            fn deref(&self) -> &T {
                &self.0
            }
        }

        impl<T> DerefMut for $wrapper<T> {
            fn deref_mut(&mut self) -> &mut T {
                &mut self.0
            }
        }
    )*};
}

wraps!(Tagged Tail);

/// Takes the decoder's answer to one of the two names.
struct Found<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Found<T> {
    type Value = Option<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a field that `take_decoded` reads")
    }

    fn visit_none<E: Error>(self) -> Result<Option<T>, E> {
        Ok(None)
    }

    fn visit_some<D: Deserializer<'de>>(self, value: D) -> Result<Option<T>, D::Error> {
        T::deserialize(value).map(Some)
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

    use bytes::Bytes;
    use serde::de::DeserializeOwned;

    use super::*;
    use crate::{Hash, NodeId, Signature, take_decoded};

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    #[serde(default)]
    struct Earlier {
        count: u64,
    }

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    #[serde(default)]
    struct Later {
        kinds: Vec<Kind>,
        count: u64,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Kind {
        Unit,
        Small((u8, u8), Vec<u8>, Vec<u16>),
        Named { nodes: BTreeMap<NodeId, Option<Duration>>, address: SocketAddr },
        Signed(Hash, Signature, Bytes),
        Nested(Tagged<Earlier>),
    }

    fn later() -> Later {
        let kinds = vec![
            Kind::Unit,
            Kind::Small((1, 200), vec![3, 250], vec![]),
            Kind::Named {
                nodes: [(NodeId(7), Some(Duration::from_millis(1500))), (NodeId(8), None)].into(),
                address: "[::1]:7".parse().unwrap(),
            },
            Kind::Signed(Hash([200; 32]), Signature([[201; 32]; 2]), Bytes::from_static(b"body")),
            Kind::Nested(Tagged(Earlier { count: 1 })),
        ];
        Later { kinds, count: u64::MAX }
    }

    fn read<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
        take_decoded(bytes).filter(|(_, rest)| rest.is_empty()).map(|(value, _)| value)
    }

    fn bytes(value: &impl Serialize) -> Vec<u8> {
        postcard::to_stdvec(value).unwrap()
    }

    #[test]
    fn each_release_reads_the_fields_that_it_knows() {
        let new = bytes(&(Tagged(later()), 9u8));
        assert_eq!(read(&new), Some((Tagged(later()), 9u8)));
        assert_eq!(read(&new), Some((Tagged(Earlier { count: u64::MAX }), 9u8)));
        assert_eq!(
            read(&bytes(&Tagged(Earlier { count: 3 }))),
            Some(Tagged(Later { kinds: vec![], count: 3 }))
        );
    }

    #[test]
    fn a_tail_is_absent_only_where_the_bytes_end() {
        assert_eq!(bytes(&(9u8, Tail(Later::default()))), [9]);
        assert_eq!(read(&[9]), Some((9u8, Tail(Later::default()))));
        let whole = bytes(&(9u8, Tail(later())));
        assert_eq!(read(&whole), Some((9u8, Tail(later()))));
        for cut in 2..whole.len() {
            assert_eq!(take_decoded::<(u8, Tail<Later>)>(&whole[..cut]), None);
        }
    }

    #[test]
    fn no_changed_byte_or_deep_nesting_panics_the_decoder() {
        let whole = bytes(&Tagged(later()));
        let changed = (0..whole.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte)));
        let read_still = changed.filter(|&(at, byte)| {
            let mut bytes = whole.clone();
            bytes[at] = byte;
            read::<Tagged<Later>>(&bytes).is_some()
        });
        assert!(read_still.count() < 256 * whole.len());
        // A map with one unknown field, which holds lists within lists.
        let deep = [&[0x81, 0xA1, b'x'][..], &[0x91; 100_000], &[0]].concat();
        assert_eq!(read::<Tagged<Later>>(&bytes(&deep)), None);
    }
}
