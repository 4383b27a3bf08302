//! Which requests a flight's batches were. A keeper holds this for every unexpired flight, so a batch takes 12 to 20 B of it.

use std::{collections::BTreeMap, fmt};

use rankcast_wire::{
    Addressees, Content, FlightHeader, MAX_BUNDLE_BATCHES, MAX_FLIGHT_GENERATIONS, Record, RequestTerms, Seq,
    api::{Fingerprint, fingerprint},
    batch_hash,
};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::address_index::FlightAddresses;

/// How many of a stream's latest batches a writer knows one by one, whether or not it wrote them.
pub const REMEMBERED: usize = 16_384;
const MAX_BATCHES: usize = MAX_FLIGHT_GENERATIONS * MAX_BUNDLE_BATCHES;
const _: () = assert!(MAX_BATCHES <= u16::MAX as usize);

/// Which request a batch was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt<P = String> {
    pub publisher: P,
    pub request: u64,
    pub fingerprint: Fingerprint,
    /// Whatever holds receipts lists these last, where release 0.5.0 neither looks nor writes.
    #[serde(skip)]
    pub terms: RequestTerms,
}

impl Receipt {
    pub fn borrowed(&self) -> Receipt<&str> {
        Receipt {
            publisher: &self.publisher,
            request: self.request,
            fingerprint: self.fingerprint,
            terms: self.terms,
        }
    }
}

impl Receipt<&str> {
    pub fn owned(self) -> Receipt {
        Receipt {
            publisher: self.publisher.into(),
            request: self.request,
            fingerprint: self.fingerprint,
            terms: self.terms,
        }
    }
}

/// A flight's receipts, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipts {
    /// Each with one of its request numbers.
    publishers: Box<[(String, u64)]>,
    /// A place in `publishers`, how far the request is past that one, and the fingerprint.
    batches: Box<[(u16, u16, Fingerprint)]>,
    /// Each batch's terms. The last stands for all the rest.
    pub terms: Box<[RequestTerms]>,
    /// Whom the batches are for. Only a checkpoint stores this, after all the terms.
    pub addresses: FlightAddresses,
}

impl Receipts {
    /// Those of a flight whose generations lie end to end in `payloads`, if it is well formed.
    pub fn of(header: &FlightHeader, mut payloads: &[u8]) -> Option<Self> {
        let count =
            Some((header.seqs().end - header.first) as usize).filter(|&count| count <= MAX_BATCHES)?;
        let (mut receipts, mut addressed) = (Vec::with_capacity(count), Vec::new());
        let mut terms = |place: usize, valid_for_ms, to: &Addressees| {
            addressed.extend((!to.is_everyone()).then(|| (place as u16, to.clone())));
            RequestTerms::signed(valid_for_ms, to)
        };
        for generation in &header.generations {
            let payload = payloads.split_off(..generation.len as usize);
            let first = receipts.len();
            match &generation.content {
                Content::Batch(info) => receipts.push(Receipt {
                    publisher: &info.publisher[..],
                    request: info.request,
                    terms: terms(first, info.valid_for_ms, &info.to),
                    fingerprint: info
                        .seal
                        .map_or_else(|| fingerprint(&generation.hash), |seal| seal.fingerprint),
                }),
                &Content::Bundle { count, .. } => {
                    receipts.extend(Record::all(payload?, count).zip(first..).map(|(it, place)| {
                        Receipt {
                            publisher: it.publisher,
                            request: it.request,
                            terms: terms(place, it.valid_for_ms, &it.addressees()),
                            fingerprint: it.seal.map_or_else(
                                || fingerprint(&batch_hash(it.payload)),
                                |seal| seal.fingerprint,
                            ),
                        }
                    }))
                }
            }
        }
        let branch = header.lineage.map(|lineage| rankcast_wire::branch(lineage.after));
        (receipts.len() == count)
            .then(|| Self { addresses: FlightAddresses::new(addressed, branch), ..Self::new(&receipts) })
    }

    /// Takes at most a flight's.
    pub fn new(receipts: &[Receipt<&str>]) -> Self {
        let (mut publishers, mut latest) = (Vec::new(), BTreeMap::new());
        let batches = receipts.iter().map(|&Receipt { publisher, request, fingerprint, .. }| {
            let near = |&(at, base): &(u16, u64)| Some((at, u16::try_from(request.wrapping_sub(base)).ok()?));
            let (at, past) = latest.get(publisher).and_then(near).unwrap_or_else(|| {
                let at = publishers.len() as u16;
                latest.insert(publisher, (at, request));
                publishers.push((publisher.to_owned(), request));
                (at, 0)
            });
            (at, past, fingerprint)
        });
        let last_run =
            receipts.chunk_by(|a, b| a.terms == b.terms).next_back().map_or(0, |run| run.len() - 1);
        let terms = receipts[..receipts.len() - last_run].iter().map(|receipt| receipt.terms).collect();
        Self { batches: batches.collect(), publishers: publishers.into(), terms, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.batches.len()
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Receipt<&str>> + ExactSizeIterator {
        self.batches.iter().enumerate().map(|(nth, &(at, past, fingerprint))| {
            let terms = self.terms.get(nth).or(self.terms.last()).copied().unwrap_or_default();
            let (publisher, base) = &self.publishers[usize::from(at)];
            Receipt { publisher: &publisher[..], request: base.wrapping_add(past.into()), fingerprint, terms }
        })
    }
}

/// Runs of consecutive batches, newest first. Each has its last number, its receipts and their terms.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Packed(Vec<(Seq, Receipts, Box<[RequestTerms]>)>);

impl Packed {
    /// Takes batches, newest first.
    pub fn new<'a>(batches: impl Iterator<Item = (Seq, Receipt<&'a str>)>) -> Self {
        let batches = Vec::from_iter(batches);
        let runs = batches
            .chunk_by(|later, earlier| later.0 == earlier.0 + 1)
            .flat_map(|run| run.chunks(MAX_BATCHES));
        let pack = |run: &[(Seq, Receipt<&str>)]| {
            let mut receipts = Receipts::new(&Vec::from_iter(run.iter().rev().map(|&(_, receipt)| receipt)));
            let terms = std::mem::take(&mut receipts.terms);
            (run[0].0, receipts, terms)
        };
        Self(runs.map(pack).collect())
    }

    /// Its batches, newest first.
    pub fn unpack(self) -> impl Iterator<Item = (Seq, Receipt)> {
        self.0.into_iter().flat_map(|(last, receipts, terms)| {
            Vec::from_iter(
                (0..=last).rev().zip(Receipts { terms, ..receipts }.iter().rev().map(Receipt::owned)),
            )
        })
    }
}

/// Release 0.4.0 stored a list of receipts. This list says that the two fields follow instead. No publisher has its id.
const FIELDS_FOLLOW: &[Receipt<&str>] =
    &[Receipt { publisher: "", request: 0, fingerprint: [0; 8], terms: RequestTerms::UNKNOWN }];

impl Serialize for Receipts {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if self.len() == self.publishers.len() {
            return to.collect_seq(self.iter());
        }
        (FIELDS_FOLLOW, (&self.publishers, &self.batches)).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Receipts {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, Stored)
    }
}

struct Stored;

impl<'de> Visitor<'de> for Stored {
    type Value = Receipts;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a flight's receipts")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Receipts, A::Error> {
        let malformed = || A::Error::custom("a flight's receipts are malformed");
        let list: Vec<Receipt<&str>> = parts.next_element()?.ok_or_else(malformed)?;
        if list != FIELDS_FOLLOW {
            return (list.len() <= MAX_BATCHES).then(|| Receipts::new(&list)).ok_or_else(malformed);
        }
        let (publishers, batches) = parts.next_element()?.ok_or_else(malformed)?;
        let receipts = Receipts { publishers, batches, ..Receipts::default() };
        let is_sound = receipts.batches.iter().all(|&(at, ..)| usize::from(at) < receipts.publishers.len());
        is_sound.then_some(receipts).ok_or_else(malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipts_come_back_from_either_stored_form() {
        let receipt = |(publisher, request): (_, u64)| Receipt {
            publisher,
            request,
            fingerprint: request.to_be_bytes(),
            terms: RequestTerms::UNKNOWN,
        };
        let all = [("a", 7), ("b", u64::MAX), ("a", 8), ("a", 900_000), ("b", 3), ("a", 2)].map(receipt);
        for list in (0..=all.len()).map(|len| &all[..len]) {
            for stored in [postcard::to_stdvec(&(Receipts::new(list), 9)), postcard::to_stdvec(&(list, 9))] {
                let (receipts, next): (Receipts, i32) = postcard::from_bytes(&stored.unwrap()).unwrap();
                assert_eq!((&Vec::from_iter(receipts.iter())[..], next), (list, 9));
            }
        }
    }
}
