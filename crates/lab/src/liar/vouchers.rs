//! Ways to send wrong packets and leave an auditor no statement to replay.

use bytes::Bytes;
use rand::Rng;
use rankcast_carry::{Framing, Parcel};
use rankcast_evidence::craft::Rewrite;

use crate::{scenario::LieKind, seeded};

/// Alters what the liar is about to sign for a generation that it lies in.
pub fn before_signing(kind: LieKind, generation: u8, rewrite: &mut Rewrite) {
    match kind {
        LieKind::IncompleteTrail => rewrite.omit_source(),
        LieKind::OtherGenerations => rewrite.omit_generation(generation),
        _ => {}
    }
}

/// Alters the signed voucher. `earlier` is a true one of another emission.
pub fn after_signing(kind: LieKind, parcel: &mut Parcel, earlier: &Bytes) {
    match kind {
        LieKind::GarbageStatement => {
            let mut garbage = parcel.voucher.to_vec();
            seeded::rng(parcel.serial.into(), "garbage", "").fill_bytes(&mut garbage);
            parcel.voucher = garbage.into();
        }
        LieKind::TruncatedStatement => parcel.voucher.truncate(parcel.voucher.len() / 2),
        LieKind::OtherStatement => parcel.voucher = earlier.clone(),
        _ => {}
    }
}

/// The frames with the label but no voucher, just as if the rest of the manifest had been lost.
pub fn withheld(mut parcel: Parcel, framing: Framing) -> Vec<Bytes> {
    parcel.voucher = vec![0; 2 * usize::from(framing.max_frame())].into();
    let label_frames = parcel.label.header.size() / 600 + 1;
    let mut manifest_frames = 0;
    let mut frames = parcel.frames(framing);
    frames.retain(|frame| {
        manifest_frames += usize::from(Parcel::is_manifest(frame));
        !Parcel::is_manifest(frame) || manifest_frames <= label_frames
    });
    frames
}
