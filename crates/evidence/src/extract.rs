//! Extracts: the parts of a flight that a receiver gets if it takes only what is addressed to it.
//!
//! The source's header vouches for each. A relay that pushes some signs their hashes too, so that a false one convicts it.

use bytes::Bytes;
use rankcast_codec::{Decoder, Encoder, Shape, short};
use rankcast_plan::StageId;
use rankcast_topology::{Hash, SecretKey, Signable, Signature, Signed, Unverified, Verified};
use rankcast_wire::{FlightHeader, Generation, MAX_BATCH_BYTES, Seq, batch_hash, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{Cited, Mixed, Proof, Statement, Terms};

/// A generation, or one record of a bundle with its way to the header. Nothing has checked it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extract {
    /// Its generation's place in the flight.
    pub generation: u8,
    /// A record's place in its bundle.
    record: Option<u16>,
    coding: Option<Coding>,
    /// The generation or the [`rankcast_wire::Excerpt`]. If it is coded, they are in the [`short`] form.
    pub bytes: Bytes,
}

/// The code's k, and the length before coding. The header gives t.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Coding {
    k: u8,
    len: u32,
}

impl Extract {
    /// What carries these `batches` of a generation in the fewest bytes: their records, or else all of it.
    pub fn of(generation: &Generation, batches: impl IntoIterator<Item = Seq>) -> Vec<Self> {
        let extract =
            |record, bytes| Self { generation: generation.index() as u8, record, coding: None, bytes };
        let (mut records, mut bytes) = (Vec::new(), 0);
        for seq in batches {
            let record = generation.excerpt(seq).map(|excerpt| encode(&excerpt));
            bytes += record.as_ref().map_or(0, Bytes::len);
            let Some(record) = record.filter(|_| bytes < generation.payload().len()) else {
                return vec![extract(None, generation.payload().clone())];
            };
            records.push(extract(Some((seq - generation.seq()) as u16), record));
        }
        records
    }

    /// The same with parity, which corrects errors up to the header's t. A higher `k` makes that smaller.
    pub fn coded(self, k: u8, header: &FlightHeader, encoder: &mut Encoder) -> Self {
        let coded = Self { coding: Some(Coding { k, len: self.bytes.len() as u32 }), ..self.clone() };
        match coded.shape(header) {
            Some(shape) => Self { bytes: short::encode(encoder, shape, &self.bytes).into(), ..coded },
            None => self,
        }
    }

    /// Whether it has parity.
    pub fn is_coded(&self) -> bool {
        self.coding.is_some()
    }

    /// The shape of its code, if it has a valid one.
    pub fn shape(&self, header: &FlightHeader) -> Option<Shape> {
        let Coding { k, len } = self.coding.filter(|coding| coding.len as usize <= MAX_BATCH_BYTES)?;
        Shape::for_len(k.into(), header.code.t.into(), len as usize).ok()
    }

    /// The numbers of the batches that it claims to hold.
    pub fn seqs(&self, header: &FlightHeader) -> std::ops::Range<Seq> {
        let all = header.seqs_of(self.generation);
        let within = |place: u64| all.start.saturating_add(place).min(all.end);
        self.record.map(u64::from).map_or(all.clone(), |place| within(place)..within(place + 1))
    }

    /// Its batches, if it is just as an honest node sends it.
    pub fn verify(&self, header: &Verified<FlightHeader>, encoder: &mut Encoder) -> Option<Generation> {
        let Some(Coding { len, .. }) = self.coding else { return self.read(header, self.bytes.clone()) };
        let (shape, plain) = (self.shape(header)?, self.bytes.get(..len as usize)?);
        let batches = self.read(header, Bytes::copy_from_slice(plain))?;
        (short::encode(encoder, shape, plain) == self.bytes).then_some(batches)
    }

    /// Its batches, if it is coded and its errors are within t.
    pub fn correct(&self, header: &Verified<FlightHeader>, decoder: &mut Decoder) -> Option<Generation> {
        let (shape, len) = (self.shape(header)?, self.coding?.len as usize);
        // Otherwise a few bytes could ask for the decoding of a whole batch.
        if self.bytes.len() != short::len(shape, len) {
            return None;
        }
        let (packets, mut plain) = (short::restore(shape, len, &self.bytes), vec![0; shape.capacity()]);
        decoder.decode(shape, &Vec::from_iter(packets.chunks(shape.packet_len())), &mut plain).ok()?;
        self.read(header, Bytes::copy_from_slice(&plain[..len]))
    }

    fn read(&self, header: &Verified<FlightHeader>, plain: Bytes) -> Option<Generation> {
        let batches = match self.record {
            Some(_) => Generation::verify_excerpt(header, decode(&plain)?),
            None => Generation::verify(header, self.generation.into(), plain),
        };
        batches.filter(|batches| batches.seqs() == self.seqs(header))
    }

    fn hash(&self) -> Hash {
        batch_hash(&encode(self))
    }
}

/// A statement whose roots are the hashes of extracts. No signature on one passes for one on a mix or on a copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
struct ExtractStatement(Statement);

impl Signable for ExtractStatement {
    const CONTEXT: &'static str = "rankcast extracts 1";
}

impl ExtractStatement {
    fn new(header: &Signed<FlightHeader>, stage: StageId, extracts: &[Extract]) -> Self {
        let mixed =
            |it: &Extract| Mixed { generation: it.generation, inputs: Default::default(), root: it.hash() };
        let (generations, (parents, copied)) = (extracts.iter().map(mixed).collect(), Default::default());
        Self(Statement { header: header.hash(), stage, parents, generations, copied })
    }
}

/// All that one flight has for one receiver, as its parent pushes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedExtracts {
    /// The flight's header.
    pub header: Signed<FlightHeader>,
    /// The parent's stage in the flight's plan.
    pub stage: StageId,
    /// On the statement, which follows from the rest and so is not sent.
    signature: Signature,
    /// In the order of their numbers.
    pub extracts: Vec<Extract>,
}

impl SignedExtracts {
    /// Signs extracts with the key of a stage's node.
    pub fn sign(
        header: &Signed<FlightHeader>,
        stage: StageId,
        extracts: Vec<Extract>,
        key: &SecretKey,
    ) -> Self {
        let statement = Unverified::sign(ExtractStatement::new(header, stage, &extracts), key);
        Self { header: header.clone(), stage, signature: statement.signed().signature(), extracts }
    }

    /// A proof, if this one of its extracts is false and a relay has signed for it.
    pub fn proof(&self, extract: &Extract, terms: &Terms) -> Option<Proof> {
        let body = encode(&ExtractStatement::new(&self.header, self.stage, &self.extracts));
        let statement = decode(&encode(&(body, self.signature)))?;
        let replay =
            Some((extract.generation, vec![Cited { opening: Bytes::new(), packets: encode(extract) }]));
        Proof { header: self.header.clone(), statement, parents: Vec::new(), replay }.if_sound(terms)
    }
}

/// If a stage's relay has signed for the extract that a proof cites: its generation, if it is false.
pub(crate) fn judge(proof: &Proof, terms: &Terms) -> Option<Option<u8>> {
    let [cited] = &proof.replay.as_ref()?.1[..] else { return None };
    let signed: Signed<ExtractStatement> = decode(&encode(&proof.statement))?;
    let statement = signed.verify(|it| terms.key(it.0.stage)).ok()?;
    let (extract, root) = (decode::<Extract>(&cited.packets)?, batch_hash(&cited.packets));
    let is_signed = statement.0.header == terms.header().hash()
        && statement.0.generations.iter().any(|mixed| mixed.root == root);
    is_signed
        .then(|| extract.verify(terms.header(), &mut Encoder::new()).is_none().then_some(extract.generation))
}
