//! Encodes a message as a list of parts, so that the batches in it need not be copied.

use bytes::{BufMut, Bytes, BytesMut};
use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// The parts of [`rankcast_wire::encode`]. Each of `payloads` that the message holds is a part of its own.
pub(super) fn gather<'a>(message: &impl Serialize, payloads: impl Iterator<Item = &'a Bytes>) -> Vec<Bytes> {
    let gather =
        Gather { payloads: payloads.collect(), parts: Vec::new(), last: BytesMut::with_capacity(1024) };
    postcard::serialize_with_flavor(message, gather).expect("messages always encode")
}

struct Gather<'a> {
    payloads: Vec<&'a Bytes>,
    parts: Vec<Bytes>,
    last: BytesMut,
}

impl Flavor for Gather<'_> {
    type Output = Vec<Bytes>;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.last.put_u8(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match self.payloads.iter().find(|payload| std::ptr::eq(&payload[..], bytes)) {
            Some(&payload) => self.parts.extend([self.last.split().freeze(), payload.clone()]),
            None => self.last.put_slice(bytes),
        }
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Vec<Bytes>> {
        self.parts.push(self.last.freeze());
        Ok(self.parts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_are_the_message_and_share_its_payloads() {
        let payloads = [vec![1; 300], vec![2; 5], vec![3; 200]].map(Bytes::from);
        let message = ("head", payloads.to_vec(), 7_u8);
        let parts = gather(&message, payloads[..2].iter());
        assert_eq!(parts.concat(), rankcast_wire::encode(&message));
        assert_eq!([parts[1].as_ptr(), parts[3].as_ptr()], [payloads[0].as_ptr(), payloads[1].as_ptr()]);
    }
}
